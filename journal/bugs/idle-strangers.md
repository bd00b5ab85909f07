# Idle strangers lock out new clients and `/livez`

SEC8, a hang. **Fixed.**

- **How it showed.** A caller with no token opened TLS connections up to a node's limit on open files, and sat there. Every new client was turned
  away, and so was the probe on which Kubernetes kills the pod.
- **Cause.** A gRPC connection needed no call to stay, and a node that was out of descriptors closed only spare connections.
- **Fix.** With access control, a connection is a stranger until it shows a valid credential. A node or a database replica that has no room closes the
  oldest stranger of the host that has most, and closes any stranger after a minute.
- **Tests.** `TestIdleStrangersKeepNoClientWithATokenOut`, in `test/e2e`. `TestWhoMakesWay`, in `internal/transport/lobby`.
- **Cost.** A client that connects and makes no call for a minute must connect again, which gRPC does by itself.
- **Attack.** Any valid token [got round it](principal-takes-every-connection.md).
