# After a lost end, a deposed leader appends again

Found in a review, a wrong answer. **Fixed.**

- **How it showed.** Fence 7 was raised in the open segment, and that segment's loss was accepted. A leader with fence 3 then appended.
- **Cause.** The log went on with the last fence that had survived. Nothing can tell which fences the lost positions had.
- **Fix.** A lost end [begins a new generation](../given-up.md#shutting-the-old-leaders-out), which no leader can have had.
- **Tests.** `TestALostEndShutsEveryOldLeaderOut` in `test/sim`, and `TestALostEndShutsOutEveryLeaderAndNoPlainWriter` in `internal/log/dedup`.
- **Cost.** The rightful leader is shut out too, and must be elected again with the new generation.
