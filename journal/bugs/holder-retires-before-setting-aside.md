# A holder retires before it has set aside what was given up

Found by a tester, a loss. **Fixed.**

- **How it showed.** A holder missed an accepted loss, returned, and was retired half a second later. It was called safe to remove while its ring had the last copy of entries that had been given up.
  An operator who then copied `given-up/` away and wiped the disk would not have had them.
- **Cause.** A ring [sets such entries aside](ring-forgets-given-up-entries.md) on a beat of five seconds, and a retirement did not wait for that.
- **Fix.** Once a cluster may have given anything up, a retiring node that is up finishes its retirement itself, when its ring has no batch. A node that is down, or whose disk has failed, retires as before.
- **A bug of the fix.** A model testing the operator's tools paused a replica for under a second. A listener saved a notice in its ring, which stays while the segment is open, and so could never retire. Only batches count now, as `TestASavedNoticeHoldsUpNoRetirement` shows.
- **Cost.** Such a retirement may take five seconds longer. If the node has no room for the entries, it waits until the operator makes room or stops the node, and says so.
- **Test.** `TestAHolderThatReturnsRetiresOnlyOnceItHasSetItsEntriesAside`, in `test/sim`.
