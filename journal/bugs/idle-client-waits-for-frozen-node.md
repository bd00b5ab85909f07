# A client that has been idle since a failure waits 10 s for a frozen node

Found by the recorder, a hang. **Fixed.**

- **How it showed.** In `lasting`, seed 905, an append took 10.3 s while one node was frozen. Of 200 clients that had been idle since two nodes restarted, up to 11 waited as long.
- **Cause.** An attempt to connect has as long as the outage has lasted. A broken connection began an outage, and with nothing to send no answer ever ended it.
- **Fix.** Both clients forget an outage in which they have made no attempt for 5 s.
- **Tests.** `TestAFailureThatAnIdleClientNeverActedOnLengthensNoAttemptMuch`, in `client`, and its twin in `python/tests/test_outage.py`.
- **Cost.** None. A client that has been idle for less may still give a frozen node that long.
