# After a restore without one machine, logs go on seconds later than promised

Found later, a broken promise. **Fixed.**

- **How it showed.** In the recorder's `restores`, logs went on 8 to 9 s after the nodes were ready, where the runbook says five, and clients waited for 11 s.
- **Cause.** Nothing woke the rebuilder when its wait for the last node ended, so it slept out a backoff of up to 5 s.
- **Fix.** Its pause ends with that wait.
- **Tests.** `TestALogGoesOnFiveSecondsAfterAllButOneNodeHaveAnswered`, in `test/sim`.
- **Cost.** None.
