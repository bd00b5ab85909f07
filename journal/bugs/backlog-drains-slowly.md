# On a nearly saturated machine with many followers, a backlog of appends takes over a minute to go

Found by a benchmark, a slowdown. **Open.** Nothing is lost. No fix has been tried.

- **How it showed.** [With 60,000 clients, TLS and twelve readers](../../docs/performance.md#what-the-fixes-cost) on one machine, the backlog after a kill or a pause of 5 s had not gone within a minute in two runs of three.
  After the pause, 0.1.0 took 12 to 46 s, and its readers fell 44 to 90 s behind.
- **Cause, in the simulator.** Since the fix of [reader-never-catches-up](reader-never-catches-up.md), a follower that is far behind has a claim to 1.5 times the log's rate.
  It no longer yields to the backlog, so each append of that must be sent to every follower too, from the little that is spare.
- **Tests.** `TestABacklogDrainsBesideFollowersOnANearlySaturatedMachine`, in `test/sim`, is marked as expected to fail. Nine nodes share one link, which eight writers and twelve followers fill to about 95%.
  All the nodes are paused for 5 s, which leaves a backlog of 1,250 appends. It should be gone in 30 s. The test has the first of these five seeds.

  | | The backlog | The slowest follower is then behind by |
  |---|---|---|
  | Now | 671 to 1,055 are left after 30 s | 520 to 760 entries |
  | Now, with no claims (`catchUpFactor = 0`) | Gone in 5 to 16 s | 1,815 to 2,503 |
  | At `66ff66f` | Gone in 3 to 6 s | 1,944 to 2,584 |

- **What the test does not show.** That the claims caused the benchmark's failures: it has not been run without them. The simulator has no processors or TLS, the log has 4 MB/s with the stripes and shares scaled to it,
  and a node takes all its followers for one client. The test kills no node, and does not wait for the whole minute.
  Its load was chosen to show the difference, and that depends on the number of writers. In one seed, all three builds failed with 16 writers, and all passed with 32.
  So the claims are enough to keep a backlog, but 0.1.0 could keep one too.
- **Left to try.** Suspend the claims while writers have a backlog. Simply dropping them brings the old bug back, as did [suspending them at shorter queues](catch-up-slows-appends.md).
