# A restore admits a node that only one other had recorded

Found by reading the code, a loss. **Fixed.**

- **How it showed.** A third node joined while the first was down, so it took no copies. After a restore it took them at once, though the first had still not saved its name, and a log was made on the second and third.
  In the next restore the second was wiped and the third was late. The first took two nodes for the whole cluster, and the restore ended without the log.
- **Cause.** A restore took every node that some manifest names for one that [had been admitted](restore-forgets-first-log.md).
- **Fix.** A manifest says which nodes it has not yet seen admitted. Such a node is still joining after a restore, and needs the same majority as a newcomer.
- **Tests.** `TestARestoreDoesNotAdmitAThirdNodeThatOnlyTheSecondHadRecorded`, in `test/sim`.
- **Cost.** An optional field in the manifest.
