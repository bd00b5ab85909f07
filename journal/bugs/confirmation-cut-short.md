# After a confirmation that was cut short, `status` still offers the way back

Found by a tester, a wrong status. **Fixed.**

- **How it showed.** A node of the older build joined during `upgrade confirm`. The command failed with "cannot rise to 2 yet: start or retire the nodes that are down", and `status` gave cluster version 1.
  That node was running, but the others refused it, and none of them could go back any more.
- **Cause.** The nodes shut older builds out before the version rises. Only the error of the attempt that failed between those steps said so, and the client's retry replaced that error.
- **Fix.** A node that has shut older builds out while the version has not risen [says so](../../internal/engine/upgrade.go), in `status` and in the command's error. A node that the confirmation never reached does not know.
- **Tests.** `TestAConfirmationThatIsCutShortSaysThatThereIsNoWayBack`, in `test/e2e`.
- **Cost.** None.
