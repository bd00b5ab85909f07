# `accept-loss` does not say that an archive is only out of reach

Found by a tester, a wrong answer. **Fixed.**

- **How it showed.** With expired credentials for a bucket, the command said that the archived positions would be lost, and how to give them up.
- **Cause.** A location that fails altogether counts as holding nothing, like a node that is down, since it may be gone for good. Its error was dropped.
- **Fix.** Without `--yes`, the command names each location that fails or has no record of the log, gives the error, and says to mend that instead. It does not refuse, since only the operator knows whether a bucket will return.
- **Tests.** `TestAskingWhatIsLostNamesTheArchivesThatAreOutOfReach` in `internal/control/repair`, and `TestAcceptLossSaysWhatIsNotCertainlyLost` in `cli`.
