# At cluster version 2, a restored log keeps its generation through an accepted loss

Found by a model testing the copies, a wrong answer. **Fixed.**

- **How it showed.** A log was restored from a backup whose source had lost its end. When the restored log lost its own end, a deposed leader's append landed. 0.2.0 does the same, and cluster version 3 does not.
- **Cause.** A lost end raises the generation to the position at which the log goes on. The restored log had its source's generation, which was that high already.
- **Fix.** If a promoted log's lost end leaves its generation as it was, or takes its promotion too, the sequencer [adds a step](../../internal/log/dedup/generation.go).
  The part of the source's generation that comes from gaps is now [kept in the metadata](lost-promotion-lowers-generation.md) at version 2 as well. A node of 0.2.0 does neither, so upgrade the nodes first.
- **Also.** The copier took such a generation for [a branch](old-cluster-keeps-branched-generation.md), and refused to restore a fork from before a gap, which 0.2.0 allowed. Branches now avoid the generations that gaps give, so it can tell them apart.
- **Attack.** A model that read the fix saw that the kept part hid the count of earlier promotions, which lowered the epoch. A promotion that is made again now keeps that count.
- **Rejected.** To give the log a branch, as cluster version 3 does. A node of 0.2.0 would then raise the generation at no later loss either.
- **Tests.** `TestALogThatIsRestoredAcrossAGapBeginsAGenerationAtItsOwnLoss` in `test/e2e`, and the last two of `branch_test.go` in `internal/log/dedup`.
- **Cost.** One write to the metadata when such a source is copied.
