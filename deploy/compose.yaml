# Five nodes on one machine, for trying things out: no TLS, and reachable only from this machine.
# The ports are those of `switchyard dev`, so the command line finds the nodes by itself.
x-node: &node
  image: switchyard
  restart: unless-stopped
  stop_grace_period: 30s
  environment:
    SWITCHYARD_DIR: /var/lib/switchyard/data
    SWITCHYARD_RUN_DIR: /run/switchyard
    SWITCHYARD_LISTEN: 0.0.0.0:7400
    SWITCHYARD_INITIAL_MEMBERS: n1=n1:7400,n2=n2:7400,n3=n3:7400,n4=n4:7400,n5=n5:7400
    SWITCHYARD_INSECURE: "true"

services:
  n1:
    <<: *node
    command: [node, --name=n1, "--advertise=n1:7400"]
    ports: ["127.0.0.1:7400:7400", "127.0.0.1:7401:7401"]
    volumes: ["n1:/var/lib/switchyard", "memos:/run/switchyard"]
  n2:
    <<: *node
    command: [node, --name=n2, "--advertise=n2:7400"]
    ports: ["127.0.0.1:7410:7400", "127.0.0.1:7411:7401"]
    volumes: ["n2:/var/lib/switchyard", "memos:/run/switchyard"]
  n3:
    <<: *node
    command: [node, --name=n3, "--advertise=n3:7400"]
    ports: ["127.0.0.1:7420:7400", "127.0.0.1:7421:7401"]
    volumes: ["n3:/var/lib/switchyard", "memos:/run/switchyard"]
  n4:
    <<: *node
    command: [node, --name=n4, "--advertise=n4:7400"]
    ports: ["127.0.0.1:7430:7400", "127.0.0.1:7431:7401"]
    volumes: ["n4:/var/lib/switchyard", "memos:/run/switchyard"]
  n5:
    <<: *node
    command: [node, --name=n5, "--advertise=n5:7400"]
    ports: ["127.0.0.1:7440:7400", "127.0.0.1:7441:7401"]
    volumes: ["n5:/var/lib/switchyard", "memos:/run/switchyard"]

volumes:
  n1: {}
  n2: {}
  n3: {}
  n4: {}
  n5: {}
  # A container's own tmpfs would be emptied at each restart. This one lasts while any node runs.
  memos:
    driver_opts: {type: tmpfs, device: tmpfs, o: "size=16m,uid=65532,mode=0700"}
