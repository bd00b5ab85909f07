# After a long outage of its own, a client waits up to 10 s for each frozen node

Found by a tester, a hang. **Open.**

- **How it showed.** On five nodes, the clients' ports were cut for 15 s with an append pending, while one or two nodes were frozen and stayed so. The log served throughout, and the waits count from the end of the cut.
  With one frozen, up to 4 of 30 Python clients waited 12.4 s. With two, up to 12 of 100 Go clients waited 14.5 s, and in one run all 30 Python clients waited about 12 s.
  With none frozen the longest wait was 4.6 s, and with two dead it was 5.8 s. Nothing was lost, and no answer was wrong.
- **Cause.** An attempt to connect has as long as the client's outage has lasted, up to 10 s, and a client makes one at a time. A frozen node's kernel accepts the connection,
  so [the shorter wait for that](silent-endpoints.md) does not help. Each frozen node that the client tries takes a whole attempt: in the Go test, two take 19 s.
  The outage lasts until a call is answered, or the client has made no attempt for 10 s, so a caller that gives up and soon calls again meets it too.
- **Why it is open.** No fix has been tried, for lack of time. Attempts grow on purpose: a node that is only busy, as when 60,000 clients reconnect, looks the same as a frozen one, and shorter attempts would add to its load.
  Left to try: once an accepted connection has been silent for about 2 s, keep it open and try the next node beside it. The fleet tests forbid two attempts at once, so that needs measuring.
- **Meanwhile.** Kill a frozen node, so that its machine refuses connections. A new client begins with attempts of half a second.
- **Tests.** `TestAClientGetsPastTwoFrozenNodesSoonAfterALongCut`, in `client`, is marked. So is its twin in `python/tests/test_outage.py`.
