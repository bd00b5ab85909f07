# Entries on machines that come late to a restore stay missing, or are given up

Found by a model testing the operator's tools, a loss. **Fixed.**

- **How it showed.** Three machines of seven missed a restore, and with them the middle of a log. The operator gave up only the log's end, so that it went on. When the machines were restored too, their entries did not return.
  `accept-loss` then gave them up unsaved, and `node retire` called the machines safe to remove. If two segments were missing, the late nodes moved the first under `given-up/`, where no later restore looks. An archive that was mounted late fared the same.
- **Cause.** Only a recovering log was rebuilt. One that had gone on kept its stand-in for ever, and nothing else knew that a stand-in means "not found yet".
- **Fix.** The rounds go on while any chain *seeks* a segment: a stand-in, the segment before it, or one that a backup names and that was not found whole. They walk just those segments, and replace the live chain by compare-and-swap.
  Until then nothing is swept, no node retires, and repair, the balancer and trims leave those segments where they are. `accept-loss` first searches again, and is refused until every node that is up has listed its copies.
- **The same mistake elsewhere.**
  - A migration or a trim deleted the batches beyond the commit point of the segment before a stand-in.
  - A late holder took its ring's batches of a stand-in for part of the log, and forgot them.
  - The cluster of the `etcd` protocol could retire with a stand-in's segments in it. No test shows that one.
  - The sweep could run before the manifest had marked a late disk's copies, and then moved them only at the next start.
- **A bug of the first draft.** A segment that had been given up before the restore came back with its machines, if its successor was still missing. The manifests had dropped its relink once the log went on, and `walk.standIn` never looked at relinks. A recovering log had the second half too.
- **What a second model found in the fix.**
  - That look at the relinks doubted too much, and left an intact segment out if any earlier relink's segment was missing. The manifests now [record the positions that were given up](old-backup-undoes-loss.md).
  - A late archive's segments that no link leads to may be a clone's, and were given up in silence. They now count as unproven, so `accept-loss` reports, saves and keeps them. Only a restore with `--from detached` puts them back.
  - `accept-loss` did not wait for an archive that is slow to list, nor notice a late node that came up just before its write. Nor was it refused while a late member of the `etcd` protocol was held back.
  - While another old node was absent, a late node retired before it had set aside what was given up. It now does that first.
  - A dead node that had missed the restore could retire, and then never bring its entries back.
- **What a third model found in those fixes.** It wrote the tests that three refusals lacked, and ran the others without their fixes.
  - `accept-loss` still missed a late node that came up during it, if the log was recovering, or while the `etcd` protocol's members were being asked.
  - A late node that joined, and died before its copies were listed, could retire. Now no node retires while a log seeks anything.
  - The test of the unlinked archive passed without its fix, since a segment on the nodes linked to the archived ones.
    Once mended, it failed with the fix too. A search did not count such segments as news, so the first request for the loss, within 30 s of the mount, knew nothing of them. On real processes a second request saved them.
- **The gap in `given-up list`.** A late node set nothing aside until every old node had answered and no log sought anything. Each round now tells its node which copies no log can still need, and those move at once.
  Only a copy whose segment nothing describes waits while a log seeks something, since it may hold those entries.
  The test for that showed one more case. A node that came after a stand-in was given up, but before its log went on, never set its copies aside. The rebuild now records them as kept.
- **Not tried.** In a recovering log, a copy with fillers that is under way goes on though a late node comes that its segment does not name. A search does not list the `etcd` protocol again once that has answered.
- **Rejected.** Refusing to give up a log's end while it has a stand-in is a few lines. But the operator would have to give up entries that were about to return, only to get the log going.
  An ordinary change to the chain cannot add segments before its first, nor thousands at once.
- **Tests.** `latecomers_test.go` and `unsearched_test.go` in `internal/control/repair`, and `TestWhatALateHolderHasOfAMissingSegmentStaysInTheLog` in `test/sim`.
- **Cost.** While a log seeks something, a sought segment's dead replica is not replaced, and no node retires. Each node lists that log's archives every 30 s.
  A late disk's copies go under `given-up/` when they are trimmed, since it had to mark them before the search could say whether they were wanted. A segment has one more field, which earlier releases drop harmlessly.
