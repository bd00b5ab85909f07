# A token over bare gRPC landed twice if its writer had once given an epoch

Found by a tester of the core, a wrong answer. **Fixed.**

- **How it showed.** A writer began with an epoch and without `replays`, and the log forgot it. A retry then landed again if it had no epoch, even if its first attempt had had none either.
  So did one with an epoch that the writer had renewed before its first attempt, on an open stream. The Go and Python clients and HTTP send none of those.
- **Cause.** A writer's first record decided whether it would leave a fingerprint. One that left none expired only the epochs that the node had passed on, and a stream keeps its first.
- **Fix.** Every caller's name leaves a fingerprint, unless it begins with `random/`, and such a name is refused without an epoch. The clients make theirs so.
  A fingerprint for those too would soon use up a principal's million. Any forgotten writer expires every epoch from before its last append, and any named record makes its writer named.
- **Tests.** `TestALateRetryThatLeavesOutItsEpochDoesNotLandAgain`, in `test/e2e`. `TestAWriterThatBeganWithAnEpochIsKnownByItsFingerprintOnceItGoesWithout`
  and `TestATokenIsNotRepeatedWithALaterEpochThanItsFirstAttemptHad`, in `internal/log/dedup`.
- **Attack.** The tester's three forms hold, with the prefix and without.
- **Cost.** A named writer may no longer be called `random/...` unless it gives an epoch. The unnamed writers of clients of 0.1.0, and of others without the prefix, count as named:
  towards the million, and when the table chooses which idle writers to keep beyond the window. A writer that only nodes of 0.1.0 have heard from is not covered.
