# A connection that holds nothing is charged for bytes that it has sent

Found by a test that failed now and then, a wrong estimate. **Fixed.**

- **How it showed.** `TestPingsThatHaveBeenAnsweredHoldNothing` failed in CI with 61,440 bytes held, and in 6,041 of 48,000 runs when eight ran at once.
- **Cause.** What a socket has been given is its acknowledged bytes plus its queue, and those come from two system calls. Bytes that were acknowledged in between counted twice. A connection remembers the highest sum, and took the excess for a backlog until it wrote more.
- **Fix.** The queue is read before and after, until the two agree. The test then passed 48,000 times of 48,000.
- **Rejected on paper.** One `TCP_INFO` has the bytes sent, but needs Linux 4.19, and counts a packet twice if the local queue has dropped it.
