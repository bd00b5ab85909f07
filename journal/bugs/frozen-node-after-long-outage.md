# After a long outage of its own, a client waits up to 10 s for each frozen node

Found by a tester, a hang. **Fixed.**

- **How it showed.** On five nodes, the clients' ports were cut for 15 s with an append pending, while one or two nodes were frozen and stayed so. The log served throughout, and the waits count from the end of the cut.
  With one frozen, up to 4 of 30 Python clients waited 12.4 s. With two, up to 12 of 100 Go clients waited 14.5 s, and in one run all 30 Python clients waited about 12 s.
  With none frozen the longest wait was 4.6 s, and with two dead it was 5.8 s. Nothing was lost, and no answer was wrong.
- **Cause.** An attempt to connect has as long as the client's outage has lasted, up to 10 s, and a client makes one at a time. A frozen node's kernel accepts the connection,
  so [the shorter wait for that](silent-endpoints.md) does not help. Each frozen node that the client tries takes a whole attempt: in the Go test, two take 19 s.
  The outage lasts until a call is answered, or the client has made no attempt for 10 s, so a caller that gives up and soon calls again meets it too.
- **Fix.** Attempts grow on purpose: a node that is only busy, as when 60,000 clients reconnect, looks the same as a frozen one. So one attempt still has all its time. But once an attempt of over 5 s has been silent for 2.5 s,
  the client tries the next node beside it, and gives each of those 2.5 s. The first to answer wins. In virtual time, two frozen nodes now cost at most 6 s, in place of 19.
  Counting only the time spent at nodes that had accepted would have passed the test too. It was not built, since it does nothing after a pause of all nodes, of which some stay frozen.
- **Cost.** After an outage of over 5 s a client may have two connections waiting for an answer, and makes one every 2.5 s at silent nodes, in place of one in up to 10 s. It still dials one at a time.
- **Tests.** `TestAClientGetsPastTwoFrozenNodesSoonAfterALongCut`, `...AfterALongPauseOfAll` and `TestAClientReachesNodesThatAllTakeLongToGreetIt`, in `client`; the first's twin in `python/tests/test_outage.py`.
