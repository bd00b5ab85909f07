# The scheduler and the moved tests, checked

A model that wrote neither compared the checks of 0.2.1 with those of [the scheduler](../../test/suite), and judged the tests that got [a simulated clock](../simulated-clock.md) or [a fixed seed](../seeds.md).

## No test has left

The first list was made from 0.2.1's Makefile and sources, and the second by `-list test test-all`.

| | 0.2.1 | Now |
|---|--:|--:|
| Go tests, examples and fuzz targets with the race detector | 1,991 | 2,097 |
| Without it | 605 | 2,386 |
| Sweeps of 2,000 seeds | 2 | 2 |
| Spin's checks | 167 | 210 |
| Python files | 23 | 24 |

Each test still runs in its old mode, and the linters and Rust's checks are all there. The plain nodes are now built without cgo, as a release is. Fifteen names are gone, each with a fix of the product:

| Gone | In its place |
|---|---|
| Five of `test/e2e`, on admitting a late disk | The same five stories with a restore's ID, and three new tests. In one, late disks now join where they used to wait |
| Three of `replica`, on who is waited for at a gap | `TestAReplicaThatHasSeenACheckSinceItsSnapshotStillWaits`, `TestAReplicaWaitsThoughAllOthersHaveLeftForGood` and `TestACommandThatLandsBehindALostEndIsNotListed` |
| Four of `replica`, on enrolments and their cursors | That code is deleted. `TestWhatAnEarlierReleaseLeftOfItsReplicasHindersNothing` covers what it left |
| Two of `chain`, on dropped IDs | That code is deleted. Two tests of `MayHideFork` cover its successor |
| The marked test of a header that format 4 loses | `TestWhatFormat4CannotProveBeforeItsFirstScrubIsNeverServedAndIsSaved`. It asks less: two intact entries are saved, and not served |

## The moved tests

No assertion changed. Each of the 168 was run before and after the move, and the blocks that it reached were compared. Most differences are background work, such as pruning, for which a test is now too short.

- **`TestALockCallThatBorrowsAWithdrawnPutQueuesAgain` had become weaker.** Its retry had not queued again when the test looked at it. A simulated pause restored every block of the queue.
- **Two tests of `replica` could wait on a `sync.Once`,** which stops the clock. One hung under a planted bug. It now fails.

Nine bugs were planted. The moved tests caught six: a command's or a correction's time from the replica's own clock, no wait for a replica that is behind, a lease's wrong remainder, no grace, and no history by age.
Every claim winning was caught only on real nodes, by a test that has gone back there. Two were missed by these tests on either clock: a fork's time from the replica's own clock, and a doubted correction that is obeyed. The packages' other tests were not tried on them.

## The seeds

- Fixing the seeds changed no limit, count or workload.
- 25 busy seeds reached the branches on `Busy` in the sequencer and in `quorum`, and all four of their rare events.
- Every simulated seed that the journal names as a failure is pinned. [Five that sweeps had just found](../bugs/older-disk-passes-unnoticed.md) were not, and now are. The seeds of `verify` and the recorder are not.

## The scheduler, as a user

| Tried | Outcome |
|---|---|
| A test that the table lacks | It ran |
| A failed subtest, example or fuzz seed; an exit with 0 or 77 in mid-test; a failed build | Each failed the run |
| A Go test that sleeps or is stopped, a hung pytest, and a hung `cargo test` in a small stand-in crate | Ended and named, with no process left |
| Ctrl-C | The run failed, and left no process and no temporary file |
| `make test RUN=...` as an ordinary user of a user namespace | It passed with Go, make, a shell and a few of its usual tools, such as `nice` and `sed` |

Beside `test-all`, as in `.ci/run`, the light tests have every tool. So only `make test` by itself shows that they need nothing but Go.
`make check` and `make test-load` were only listed. In part of a whole run, no test skipped for the way that it is now run. As in 0.2.1, those that need an earlier build skip, and only `make upgrade-check` runs them.
