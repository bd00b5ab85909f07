# A restore with no backup stalls if the first node to join is lost

Found by the simulator, a stall. **Fixed.**

- **How it showed.** A scenario that loses a machine early in a restore failed after an unrelated change had shifted its timing. The log was rebuilt, and every handover failed with `only 0 of the 2 nodes that a majority needs can take writes`.
- **Cause.** A node takes no copy until a majority of the admitted nodes has recorded it. The first node to join the empty store admitted itself, and was then the only one who could admit the others.
- **Fix.** While fewer than three are admitted, and all of those are of the old cluster, [a node of the old cluster](../../internal/recovery/admit.go) needs only a majority of the nodes that have joined. The old manifests name it already, and a node that a backup lists needs no admission at all. A new machine is admitted as before.
- **Cost.** None.
- **Test.** `TestTheOldNodesAreAdmittedThoughTheFirstToJoinARestoreIsLost` in `internal/control/repair`.
