# `log delete` loses its race with the sequencer again and again

Found by a model recording requests under faults, a stall. **Fixed.**

- **How it showed.** On starved cores, one call sealed its log over and over for 62 s. With every fsync at 400 ms, two deletions of four gave up after 30 s.
- **Cause.** A deletion seals the open segment, reads its fence, and commits. A sequencer that finds itself sealed waits 250 ms, takes that for a handover left half done, and opens another segment. The deletion then began again, no faster than before.
- **Fix.** A deletion that has lost once [asks every node to leave the next segment alone](../../internal/control/controller/deleting.go) for 5 s, or longer while the disks are slow. No promise rests on that.
- **Rejected.** To record the deletion in the chain before the seal: a restore, and every reader of a chain, would have one more state to get right. To wait longer for every handover: each one that is abandoned would cost as much.
- **Cost.** A message, from cluster version 5. If such a second attempt is abandoned, the log may take no appends until the 5 s are over.
- **Test.** `TestALogIsDeletedThoughItsFenceIsSlowToRead`, in `test/sim`. Without the fix the log is handed over 74 times in 30 s. The runs on real processes were not repeated.
