# A batch is said to be `OUT_OF_SEQUENCE`, though an earlier attempt can still land

Found in a review, a wrong answer. **Fixed.**

- **How it showed.** By reading. A named writer skips a number, and its batch lies in a frozen node. The client sends it elsewhere, and reports `OUT_OF_SEQUENCE`, which means that it is not in the log.
  Once the program has used the numbers before it, the frozen node can wake and append it.
- **Cause.** That answer uses up no token, so it says nothing of other attempts.
- **Fix.** After an attempt that had no answer, both clients report `UNKNOWN`, with the next number in the message. A caller that retries by itself must count so too, as for `REFUSED`, and the API's table now says it.
- **Tests.** `TestOutOfSequenceSpeaksOnlyForTheLastAttempt`, in `client`, and its twin in `python/tests/test_expiry.py`.
- **Cost.** None.
