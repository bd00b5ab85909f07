# A failed read of etcd's mapped database ends the whole node

A3.1, a crash. **Open.** No entry is lost and no answer is wrong: the others take over, as from any machine that dies.

- **How it showed.** A node on a dead disk ends with exit status 74, where it should keep serving as a gateway. `verify` excuses that.
- **Cause.** bbolt reads its file through a memory map, so a read that the disk fails is a SIGBUS in whichever of etcd's goroutines touched the page. Go can recover from that only in a goroutine that asked beforehand, and etcd starts its own.
- **Fix.** None has been built. Three ways were rejected on paper. A handler that parks the thread stops the garbage collector for good. One that maps zeros over the page has etcd answer from them.
  Locking the file in memory needs a privilege, and cannot hold 31 GiB. So was a fourth, to recover in [the wrapper that checks each record](member-bit-rot.md): bbolt's commits, defragmentation and snapshots read the map without it. What is left to try is to run each member in a child process.
  [The members' scrub](member-bit-rot.md) reads the whole file, so it now meets such a page sooner than a client would.
  A page that reads back damaged can end the node too, by a panic, and so can a database that a leader sends with one. Pages are [checked at a start](damaged-page-crashes-node.md), so the node then runs again.
- **Tests.** `TestANodeOutlivesAFailedReadOfEtcdsMemoryMap`, in `test/e2e`, is marked as expected to fail. `TestANodeWhoseDiskFailsUnderEtcdsMemoryMapStopsAndSaysWhy` holds what happens today.
- **Cost.** None.
