# The `append` grant is refused the fence that a tail check gives

Found by a model testing access, a refusal. **Fixed.**

- **How it showed.** In a log that had been made again, a tail check gave the fence 8, and an append with it got `FORBIDDEN`.
- **Cause.** Clients are shown the inherited fence, and the sequencer compared with the log's own, which was 0.
- **Fix.** A caller that may not raise the fence may name the one that is shown. Its record takes the log's own, since to raise it would shut out the appends without a fence.
- **Tests.** `TestACallerThatMayNotRaiseTheFenceMayNameTheInheritedOne`, in `internal/log/dedup`.
- **Cost.** Such an entry is read with fence 0.
