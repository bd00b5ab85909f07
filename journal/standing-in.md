# Standing in for etcd

- **Question.** What does the config database need before Kubernetes or Patroni can move onto it, and off it again?
- **Answer.** Mostly etcd's own code on top of the same store. What does not fit one entry of the log goes through it in parts.
- **Status.** It stands.
- **Commits.** `01eb44d`, `74e93c4`.

## The problem

A real kube-apiserver ran on the database only with a node's certificate, which can do anything to the cluster. A Secret of 1 MiB was refused, a page of a large range held up
all writes, nothing bounded memory, and there was no way to move data in or out. None of the choices below was settled by measurement.

## Requests larger than an entry

- **Raising the log's limit** to 1.5 MiB would change every budget in the nodes for the sake of one database.
- **Parts in package `replica`** would serve any database, but a snapshot or an applied position can fall between two parts, so the library would have to keep state of its own in both.
- **Parts as commands of the database** need nothing new: they are state like any other. This was chosen. A proposer that dies leaves its parts behind, so the store keeps those of at most 64 requests.
  One that is pushed out fails without having run.

An import is the same thing at a larger size. Writing it into the snapshot store would be quicker, but would put there a state that no replica has confirmed.

## The quota is checked before the log

etcd raises an alarm through Raft, which stays until an operator clears it. Here the replica that takes a request compares the live data with its own setting. Replicas then need not agree on the
quota, and a full database mends itself once keys are deleted. The data can go over by what arrives in 50 ms and what is in flight.

## Members

Listing only the replica that answers would be simplest, but a client that syncs its endpoints would then keep just that one. Leases would take crashed replicas off the list, but an idle log would never be idle.
So the list is ordinary state, which a replica joins at its start and leaves when it is stopped, and a crashed one stays listed as it does in etcd.

## One port

Patroni takes its endpoints from the list of members, so HTTP has to be on the port that gRPC is on. Serving gRPC through `net/http` would put every call on a slower transport. The port is split by the first bytes instead,
and under TLS by the protocols that the ClientHello offers: only gRPC offers h2 alone.

## Kubernetes' own tests

`make kubernetes-tests` gives the tests under `pkg/storage` and `pkg/registry` of `k8s.io/apiserver` v0.37.3 this database in place of their embedded etcd. Of 392, one failed at first, on a difference that
the documents listed as harmless: an event at the compacted revision still had its previous value. Kubernetes takes the lack of that value as the sign that a watch is too old. With that changed, all 392 passed.

In one run by hand, a kube-apiserver v1.37.3 with a client certificate became ready on three replicas, stored a Secret of 1 MiB, and created 30 objects through a swap and a killed replica. Its watch saw all 30.
It has not been run beside etcd under the same faults.
