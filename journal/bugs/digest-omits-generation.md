# A raise of the fence is acknowledged and not made

Found in a review, a wrong answer. **Fixed.**

- **How it showed.** After `reset-fence`, a token that had been used with `--fence 5` was sent again with `--fence 5 --generation 1`. It was acknowledged, but raised nothing, and fence 2 then appended.
- **Cause.** A token's digest left the generation out, so the second append passed for a retry of the first.
- **Fix.** From cluster version 2, a fenced append's digest has its generation, and the second append gets `TOKEN_REUSED`.
  An older digest matches a landed append only if the log's fence has come as far as that append would have taken it. At version 1, where an old sequencer may answer, `reset-fence` is refused.
- **Tests.** `generation_test.go` in `internal/log/dedup`. `TestEveryFieldOfARecordIsInItsDigestOrMayDifferInARetry`, in `internal/storage/batch`, catches the next field that is left out.
  The refusal is in [the tests of a loss during an upgrade](loss-during-upgrade.md).
