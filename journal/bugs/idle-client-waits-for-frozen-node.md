# A client that has been idle since a failure waits 10 s for a frozen node

Found by the recorder, a hang. **Fixed.**

- **How it showed.** In `lasting`, seed 905, an append took 10.3 s while one node was frozen. Of 200 clients that had been idle since two nodes restarted, up to 11 waited as long.
- **Cause.** An attempt to connect has as long as the outage has lasted. A broken connection began an outage, and with nothing to send no answer ever ended it.
- **Fix.** Both clients forget an outage in which they have made no attempt for 5 s.
- **Second fix.** That was not enough. A tester froze two of five nodes 3 s after two others had restarted, and up to 5 of 100 Go clients and 2 of 30 Python clients waited 12 to 13.6 s.
  Idle time under 5 s still counted, so one attempt had 4.5 s and the next had 9 s. A failed call now begins no outage. Only a call that needs a connection does, or one that suspects its node.
  In three runs of the same case the longest wait was 2.6 s.
- **Tests.** `TestAFailureThatAnIdleClientNeverActedOnLengthensNoAttemptMuch` and `TestAClientThatWasIdleSinceAFailureGetsPastTwoFrozenNodes`, in `client`, and their twins in `python/tests/test_outage.py`.
- **Cost.** If the spare fails a call too, the first attempt that follows may be shorter than it was. Attempts grow from there as before,
  so [a client that has really been without a node for long](frozen-node-after-long-outage.md) still gave each frozen one up to 10 s, until that was fixed too.
