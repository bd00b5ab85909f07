# Five secured nodes. deploy/README.md says how to make the secret that they need.
apiVersion: v1
kind: Service
metadata:
  name: switchyard
spec:
  clusterIP: None
  # The initial members must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: switchyard}
  ports:
    - {name: grpc, port: 7400}
    - {name: https, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: switchyard
spec:
  # A segment has three copies, however many nodes there are.
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: switchyard}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: switchyard
spec:
  serviceName: switchyard
  replicas: 5
  # A cluster is founded only when all its initial members are up.
  podManagementPolicy: Parallel
  # A node that has returned needs a moment to fill in what it missed.
  minReadySeconds: 30
  selector:
    matchLabels: {app.kubernetes.io/name: switchyard}
  template:
    metadata:
      labels: {app.kubernetes.io/name: switchyard}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: switchyard}
      containers:
        - name: node
          image: switchyard
          args:
            # A node takes its name from its certificate. A pod's name comes back, and a retired node's must not.
            - node
            - --certs=/etc/switchyard/certs
            - --listen=0.0.0.0:7400
            - --advertise=$(POD).switchyard:7400
            - --initial-members=switchyard-0=switchyard-0.switchyard:7400,switchyard-1=switchyard-1.switchyard:7400,switchyard-2=switchyard-2.switchyard:7400,switchyard-3=switchyard-3.switchyard:7400,switchyard-4=switchyard-4.switchyard:7400
            - --http-hosts=$(POD).switchyard.$(NAMESPACE).svc
            - --log-format=json
          env:
            - {name: SWITCHYARD_DIR, value: /var/lib/switchyard/data}
            - {name: SWITCHYARD_RUN_DIR, value: /run/switchyard}
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: NAMESPACE
              valueFrom:
                fieldRef: {fieldPath: metadata.namespace}
          ports:
            - {name: grpc, containerPort: 7400}
            - {name: https, containerPort: 7401}
          startupProbe:
            httpGet: {path: /livez, port: https, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /livez, port: https, scheme: HTTPS}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            # The probe waits until the other nodes reach the pod's new address. This waits for the clients' caches of names too.
            initialDelaySeconds: 30
            periodSeconds: 2
            timeoutSeconds: 5
          resources:
            # No limit on the processor: a throttled node looks frozen, and loses its logs.
            requests: {cpu: "2", memory: 4Gi}
            # A node sizes itself by this. Without it, it would count on three quarters of the machine.
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/switchyard}
            - {name: memo, mountPath: /run/switchyard}
            # Each pod sees only its own key, so that retiring a node shuts out whoever has read that. A renewal takes a restart.
            # The files are mounted one by one, since a mounted directory is emptied when the secret changes.
            - {name: certs, mountPath: /etc/switchyard/certs/ca.crt, subPath: ca.crt, readOnly: true}
            - {name: certs, mountPath: /etc/switchyard/certs/tls.crt, subPathExpr: $(POD).crt, readOnly: true}
            - {name: certs, mountPath: /etc/switchyard/certs/tls.key, subPathExpr: $(POD).key, readOnly: true}
      volumes:
        # The node's memo outlives a container, and goes with the pod. Never make this a hostPath, which outlives the pod's move to another machine.
        - name: memo
          emptyDir: {medium: Memory, sizeLimit: 16Mi}
        - name: certs
          secret:
            secretName: switchyard-certs
            defaultMode: 0440
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
