# On a nearly saturated machine with many followers, a backlog of appends takes over a minute to go

Found by a benchmark, a slowdown. **Fixed.** Nothing was lost. The first two fixes were each worse in another way.

- **How it showed.** [With 60,000 clients, TLS and twelve readers](../runs/cost-of-the-fixes.md) on one machine, the backlog after a kill or a pause of 5 s had not gone within a minute in two runs of three.
  After the pause, 0.1.0 took 12 to 46 s, and its readers fell 44 to 90 s behind.
- **Cause, in the simulator.** Since the fix of [reader-never-catches-up](reader-never-catches-up.md), a follower that is far behind has a claim to 1.5 times the log's rate.
  It no longer yields to the backlog, so each append of that must be sent to every follower too, from the little that is spare.
- **Tests.** `TestABacklogDrainsBesideFollowersOnANearlySaturatedMachine`, in `test/sim`, was marked as expected to fail. Nine nodes share one link, which eight writers and twelve followers fill to about 95%.
  All the nodes are paused for 5 s, which leaves a backlog of 1,250 appends. It should be gone in 30 s. The test has the first of these five seeds.

  | | The backlog | The slowest follower is then behind by |
  |---|---|---|
  | With the bug | 671 to 1,055 are left after 30 s | 520 to 760 entries |
  | The same, with no claims (`catchUpFactor = 0`) | Gone in 5 to 16 s | 1,815 to 2,503 |
  | At `66ff66f` | Gone in 3 to 6 s | 1,944 to 2,584 |

- **What the test does not show.** That the claims caused the benchmark's failures: it has not been run without them. The simulator has no processors or TLS, the log has 4 MB/s with the stripes and shares scaled to it,
  and a node takes all its followers for one client. The test kills no node, and does not wait for the whole minute.
  Its load was chosen to show the difference, and that depends on the number of writers. In one seed, all three builds failed with 16 writers, and all passed with 32.
  So the claims are enough to keep a backlog, but 0.1.0 could keep one too.
- **Tried.** No node sees the writers' backlog, so each inferred it from the commit points, in `virtuallog/growth.go`. A gap of over a second was a stall, and left the log *in arrears* by what it usually gains in that time.
  One fix suspended the claims for 20 s after a stall. The other suspended them whenever the log was in arrears, for up to three minutes, and forgave the arrears after 2 s at the usual rate.
  **Both pass the test, and neither is a fix**: the test ends when the backlog first goes. These runs went on for 90 s after the pause, with four seeds and a sample every 5 s.

  | The link is full to | Claims | The backlog | It is, at 90 s | The slowest follower is then behind by |
  |---|---|---|---|---|
  | 95% | As they were | Never goes | 607 to 1,215 | 403 to 827 |
  | | Suspended for 20 s | Goes in 10 s, and returns to a peak of 1,748 to 3,773 | 129 to 3,559 | 22 to 10,144 |
  | | Suspended in arrears | Comes and goes | 6 to 1,439 | 9,664 to 12,509, and growing |
  | 80% | As they were | Goes in 20 to 30 s, for good | 2 to 5 | 1 to 313 |
  | | Suspended for 20 s | Goes in 5 s, and returns to a peak of 724 to 1,017 | 2 to 118 | 1 to 5,428 |
  | | Suspended in arrears | Comes and goes | 2 to 167 | 439 to 9,552, and growing in three seeds |

  So the first only puts the backlog off, and at 95% makes it larger. The second brings the old bug back for as long as it applies, even at 80%, where the cluster recovered by itself.
  Variants of the second had one seed each: a claim of 1 or 1.2 times the usual rate, a claim that shrinks as the arrears grow, and arrears that are never forgiven. At 95% the slowest follower fell ever further behind in each, as it does with no claims.
  A rule that forgave sooner had three seeds, and the backlog was back within 20 s. None was run with real processes, or with writers that saturate the log for good.
- **Why it is hard.** A suspension saves no work. The followers must still be sent the backlog, and with a twentieth of the link spare, 5 s of it take 100 s under any schedule.
  Writers can be served sooner only if the followers stay behind meanwhile, and then catch up on no more than what is spare. A claim takes more than that, and history gets too little.
- **Fix.** None was aimed at it. The test still failed with [one scheme of credit](../credit.md), and passed after a series of changes that included pushing batches to the followers (`a6cefcd0`). The series was not bisected.
  Since the test ends too soon to judge a fix, these runs went on for 75 s after the pause, at 95%, with a seed each and a sample every 5 s.

  | Writers | The backlog is under 40 after | Its peak from then on | The slowest follower is behind by, at worst | And at 75 s |
  |--:|--:|--:|--:|--:|
  | 8 | 20 s | 98 | 917 | 0 |
  | 8 | 25 s | 32 | 1,548 | 467 |
  | 16 | 5 s | 19 | 1,629 | 0 |
  | 32 | 5 s | 39 | 2,097 | 1,104 |

  So the backlog does not return, and the followers do not fall ever further behind. In two runs they had yet to catch up, which with a twentieth to spare may take 100 s.
  Those runs were before [claims yielded to the appends](catch-up-slows-appends.md). Since then some followers [have fallen further behind](../push.md#limits) in one seed of four.
- **What was left.** The backlog then went at the followers' expense. They were promised 1.5 times the log's rate even if that slowed the appends, and now get it only while the appends do not queue.
  With 32 writers, a pause worth 1,252 entries left the slowest 2,579 behind after 10 s, and 2,127 after 25 s. On a later build it was 3,181 behind after 10 s. `TestNoFollowerFallsFurtherBehindThanAPauseLeftIt`, in `test/sim`, was marked.
  They do then gain. In four seeds the slowest was at most 3,310 behind, 10 s after the pause. After 18 s it was 221 to 2,070 behind.
- **A floor was tried, and failed.** The claims' limit was kept above a part of their sum, unless the appends starved. Each row has four seeds of the pause, and eight of twelve followers that begin behind on full links, where an append may take 200 ms.

  | The floor for each follower | The slowest is behind by, 9 s after the pause | The backlog is, 21 s after it | The worst append on full links |
  |---|--:|--:|--:|
  | None | 16 to 3,245 | Gone | Under 200 ms |
  | 0.6 of the log's rate | 8 to 1,824 | 2 to 391 | 279 to 384 ms |
  | The log's rate | 16 to 1,839 | 2 to 376 | 331 to 430 ms |

  So a floor brings back both earlier bugs, and a follower still falls further behind than the pause left it. A floor only for those that were once at the tail was not tried: a read by stripes begins anew at each segment, and a replica does not know whom a node fetches for.
  [Readers also fall behind under large loads](../readers-fall-behind.md), perhaps for another reason.
- **The last fix.** Followers keep their servers through a backlog, yield to it for a time in proportion to the pause, and then catch up faster. [Writers are no longer refused](../waiting.md) meanwhile.
  The marked test's check passes in seven seeds of seven. The test now goes on until the followers are level, which took 15 to 22 s from the end of the pause, and checks that the backlog does not return.
  In one of those seeds it did return, to 378 of the first 1,252, as the followers caught up. That seed was not followed further.
