# A test suite that is shorter, and fails less by chance

**The problem.** `.ci/run` took 44 minutes on 32 cores, and twice in a row one test failed by chance. The process of `test/e2e` reached 71 GB. On four cores, one test at a time could not end within the timeout of 45 minutes.

Except for the two full runs, the figures are single runs on a busy machine.

## Where the time and the memory went

| Cause | Change | Its own gain |
|---|---|---|
| One test unpacked 2.3 GB with a decompressor in Go, under the race detector. Its nodes never had the detector | The test runs in `make test-load`, without the detector | One of its three parts had taken 279 s, and now all take 167 s. The process had passed 31 GB and was growing; the suite now stays near 3.5 GB |
| 372 of the simulator's 419 tests ran in turn, and two loops of seeds did too | They are parallel | 712 s with every core to choose from became 282 s on eight |
| The simulator, the models, lint and four packages on simulated clocks all competed with the packages that start clusters | They run beside all the clusters, on a quarter of the cores and at the lowest priority | Not measured alone. The packages' stage went from 984 s, with some results cached, to 664 s with none |
| A test of repair read a megabyte at every simulated 10 ms, only to count the files | It lists them | That was 63% of the profile of the two cases that were profiled, of eleven |

Two changes are for steadiness alone. The stories of restores no longer run beside the tests that must run alone, which costs 84 s. `TestEveryKindOfFaultHasATurn`, which needs seven cores and bounds each outage, now starts before the floods of memory.

The full run went from 2,669 s to 2,005 s, both with a warm build cache. **The target of 30 minutes is missed.** Of that time, compiling took 125 s, `e2e` 566, the rigs 84, conformance 21, the packages 664, the floods 114 and `e2e-plain` 423.
The host withheld up to a fifth of the cores, and about a fifth were idle in the busy stages. Starting package `replica` earlier would save an estimated 110 s. It stays last, because its tests fail when they are starved.

## Failures by chance

| Test | Cause | Whose fault |
|---|---|---|
| `TestNothingIsLostIfAReplacedMachineMeetsOnlyAPeerThatMissedTheMove` | If the power failed within 250 ms of a swap, and all three replicas had synced every batch, two of them had no record of the copies that the test removed. The log then rightly ended at the third's copy and lost nothing, while the test waited for a loss | The test's. It now reads the records, requires every entry unless a loss is reported, and has a case in which one must be |
| `TestADatabaseCrossesAGapAfterARestoreHasBeenRehearsed` | [A snapshot that nobody confirmed was never claimed again](bugs/snapshot-after-correction-dropped.md) | The system's |
| `TestALogThatMayHaveBeenDeletedStaysDisabled` | After a false failover it put an older file in the place of a copy that had grown, on every node. That cause is read from one run's output, and was not reproduced | The test's |

The first needs a *fast* machine. It never showed on busy cores, where a late follower makes the nodes save their records. It showed in one run of eight with the disks in memory and the power cut moved closer to the swap.

**Not fixed.** `TestEveryKindOfFaultHasATurn` and two tests of `replica` failed while they shared eight cores with each other and with floods. The first reported a healthy `status` while a probe waited six seconds, and the others ran out of their minute. All passed unchanged with the cores that they need.
With the race detector on four cores of a busy machine, `replica` passed two tests at a time, and had timeouts at six. That run also showed [a real race between two vouches](bugs/two-vouches-succeed.md).
Four tests of `configdb` and the property tests draw new seeds in each run. Most of the property tests passed 5,000 checks each.

## Wrong guesses

- That the 71 GB were half a million contexts that one test kept. The memory went on growing after that test had ended.
- That the first failure above came from a failover between the kills of the nodes. Thirteen runs with staggered kills passed.

The race detector of Go 1.26 does lose 5 KB for each coroutine that ends, and each task of a loop is one. That was not the cause in `test/e2e`. Whether it is why package `repair` takes 12 GB was not tested.

## Four cores

From a fresh clone with warm caches, `make demo` passed. `make test` was stopped after 67 minutes with no failure, when it had finished `e2e` (53 minutes), the stories, the rigs and conformance, in at most 9 GB.
The packages, the Python and Rust clients' own tests, lint, the simulator and the models have not run on four cores. Under the race detector on eight, `configdb` took 14 GB, `quorum` 11 and `client` 9.
