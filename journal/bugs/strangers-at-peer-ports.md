# Strangers at the ports between nodes stop the metadata store, or hold 1.7 GiB

SEC7, a hang and a crash. **Fixed.**

- **How it showed.** Silent connections to the mesh's port took every descriptor, and within 30 s every member of the store had stopped. 14,000
  unfinished handshakes took a node with `--memory 1GiB` to 1,760 MiB.
- **Cause.** The mesh's port and both ports of each etcd accepted without a limit, and the memory guard did not know their connections.
- **Fix.** All those ports together keep at most 256 connections whose handshake has not ended, or a sixteenth of the limit on open files if that is
  less. A newcomer closes one of the host that has most: the oldest silent one, or else the oldest (`internal/transport/lobby`). A database replica
  keeps at most 1,024 connections that have shown no credential.
- **Tests.** `TestSilentStrangersAtThePeersPortLeaveANodeItsOwnDescriptors`, `TestUnfinishedHandshakesAtThePeersPortKeepANodeWithinItsMemory`,
  `TestUnfinishedHandshakesKeepANodeWithinItsMemory` (at four more ports) and
  `TestUnfinishedHandshakesDoNotFillAReplicasMemory`, in `test/e2e`. `TestWhoMakesWay`, in `internal/transport/lobby`.
- **Cost.** A flood from a node's own address can make its new connections to its peers try again. Those that are open are not touched.
- **Attack.** A padded ClientHello [got round it](strangers-large-frames.md) at a replica.
- **Found by the suite.** On a fast machine, unfinished handshakes at a client's port outran the memory guard, which reckons 32 KiB for a connection: 1,071 MiB once. A caller's part of a handshake may now take 16 KiB
  at most, which refuses a chain of certificates that is longer. `TestALongHandshakeIsRefusedAtOnce`, in `internal/transport/certs`.
