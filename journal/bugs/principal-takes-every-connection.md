# One principal's connections lock out the others and `/livez`

Found by attacking SEC8, a hang. **Fixed.**

- **How it showed.** A token with `read:nothing` opened connections up to a node's limit on open files, and made one health check on each. No other principal could connect.
- **Cause.** Only [strangers](idle-strangers.md) and spares made way, and any valid token ended being a stranger. The documents listed this as a limit.
- **Fix.** The last 16 places are kept for connections that have shown nothing yet, so a newcomer can say whose it is. A full node then closes a spare, or else a connection of a principal
  that has over twice as many in a sample of 64, or else the newcomer. A database replica does the same.
- **Tests.** `TestOnePrincipalsConnectionsKeepNoOtherOut`, in `test/e2e`.
- **Cost.** With access control, a node takes 16 fewer clients, and one that is full makes a handshake before it turns a client away.
