# Followers that are far behind delay the appends on a full link by a third of a second

Found in a review of a test, a slowdown. **Open.** It came with the fix of [reader-never-catches-up](reader-never-catches-up.md). Nothing is lost, and the log was not handed over.

- **How it showed.** `TestReadersThatAreBehindTakeOnlyWhatTheAppendsLeave` allows an append 200 ms beside twelve such followers, on links that carry the log three times. It passes with its own seed, and by luck.
  The table has the worst append from 2 s to 5 s after the followers began, over eight seeds. The test is not too tight: `66ff66f` met it every time, with room to spare.

  | The followers read | At `66ff66f` | Now | Seeds over 200 ms now |
  |---|---|---|---|
  | By one stream | 30 to 52 ms | 168 to 332 ms | 5 of 8 |
  | By stripes | 28 to 76 ms | 21 to 215 ms | 1 of 8 |

- **Cause.** Each such follower has a claim to 1.5 times the log's rate, and so has each node that fetches for one. A replica may then owe more than its link carries. Up to eight claims at a node are met until the appends queue for 400 ms,
  since a node cannot tell a shorter queue from the delays of a busy machine.
- **Tried.** Suspending the claims at 100 ms met the limit with six seeds, though a later append took 332 ms. Passing over a claim only while the appends queue for over 30 ms left appends of 252 ms.
  Both brought the old bug back in the simulator, the first with delays of about 50 ms and the second with 100: a lone follower fell further behind. That is worse, so neither was kept.
- **Left to try.** Suspend the claims briefly, and keep them suspended only if the queue then shrinks.
- **Tests.** `TestReadersThatAreBehindTakeOnlyWhatTheAppendsLeaveWithOtherSeeds`, in `test/sim`, is marked as expected to fail. The test on the lucky seed is unchanged, and any change of timing may make it fail too.
