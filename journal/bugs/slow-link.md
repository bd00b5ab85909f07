# On a slow link, a large append was never acknowledged and a read never ended

CLT3, a hang. **Fixed.**

- **How it showed.** At 2 Mbit/s curl read an entry of 1 MB in 4.2 s, while both clients and the command line hung up after 2 s and began again at the next node, for ever.
- **Cause.** Only a whole message counts as hearing from a node, and the wait for one never grew. Python did not lengthen any call after a silence.
- **Fix.** In both clients a stream's wait doubles whenever a large message may have been cut off, up to 96 s, and halves whenever one comes in half of the time.
  Python counts a silent node as a timeout, as Go does. Counting bytes would waste nothing, but a sender cannot see how many have left its kernel through TLS, gRPC or a proxy.
- **Tests.** `TestALargeEntryCrossesASlowLink`, in `test/e2e`, and `python/tests/test_slow_link.py`.
- **Cost.** The first large message is sent two or three times. A stream that has just left a silent node waits twice as long at the next, until its first prompt answer.
