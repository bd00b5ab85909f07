# Why a restore cannot go on comes and goes in status

Found by a test that failed now and then, a misleading status. **Fixed.**

- **How it showed.** `TestAMachineThatMissedARestoreMakesTheNextWaitForItsParent` saw the restore's question in one `status`, and only "wait for that" in the next. Asked 150 times on busy cores, it did so in 7 of 12 processes.
- **Cause.** Each node forgot why its last round of the rebuild had failed as soon as it began the next.
- **Fix.** The reason stands until the next round has ended.
- **Test.** The same test, which now asks a hundred times.
