# Many followers that are far behind stall the appends on a full link

Found by a tester of the fixes, an outage. **Fixed.**

- **How it showed.** Three nodes had uplinks of 100 Mbit/s, and a log used 64% of the sequencer's. When 48 followers began 240 MB behind, appends took up to 16 s, and the log was handed over four times. Nothing was lost.
- **Cause.** The fix of [reader-never-catches-up](reader-never-catches-up.md). Claims were met from the followers' share of 32 MiB/s, which is sent however long appends queue.
- **Fix.** A node that has more than eight claims suspends them for 5 s whenever frames queue for over 100 ms (`headroom/claim.go`). Those followers then read as any reader of history does.
  Suspending even a few claims, for 1 s, was tried first. It brought the old bug back in the recorder's `catch-up`, since busy machines have such queues too.
- **Tests.** `TestFollowersThatAreFarBehindYieldToAppendsOnAFullLink` and `TestALoneFollowerKeepsItsClaimHoweverLongFramesQueue`, in `headroom`. The recorder's `catch-up` was not run to its end with this fix.
  The tester's case was run again, once for each row. With the fix there was no handover while the followers read.

  | Link | Followers | Worst append before | After |
  |---|---|---|---|
  | 100 Mbit/s | 48 | 16.0 s | 1.5 s |
  | 100 Mbit/s | 24 | 9.7 s | 2.7 s |
  | 100 Mbit/s | 12 | 1.5 s | 0.7 s |
  | 250 Mbit/s | 48 | 6.7 s | 0.5 s |

- **Cost.** The worst appends come as the followers begin. Later ones took up to 0.7 s, where the worst had taken 0.3 to 0.5 s before there were claims.
  A node cannot tell a full link from a machine so busy that frames queue for 100 ms. At first, more than eight followers that were far behind then shared what history gets, and might never catch up.
  So if frames still queue 10 s after the suspension began, the eight oldest claims are met, and the others take their places as those catch up: `TestManyFollowersCatchUpInTurnOnAMachineThatIsVeryBusy`.
  Until its turn a follower may fall further behind. On a link that stays full without them, the appends yield to eight again. The table's runs were not repeated.
- **Attack.** A tester of the clients found that on links of 50 Mbit/s, 24 followers still stalled the appends for 21 to 34 s, through 5 to 8 handovers: eight claims at each node were never suspended.
  Now every claim is, for 5 s, once the appends themselves queue for 400 ms: `TestEvenAFewClaimsYieldToAppendsThatStarve`. With that and [windows that are bounded in time](overload-collapse.md), the worst append took 4.4, 5.6 and 8.6 s in three runs, with one handover. At 500 ms it took 10 to 12 s. At 300 ms it took 4 to 6, but an append of `TestReadersThatAreBehindTakeOnlyWhatTheAppendsLeave` took 202 ms, where 200 are allowed; that test [exceeds its limit under other seeds](catch-up-slows-appends.md) with or without this fix.
  So a follower may not gain on a log whose appends are that slow on the network, for whatever reason.
