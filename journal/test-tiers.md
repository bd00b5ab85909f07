# One scheduler for the tests

**The problem.** `.ci/run` took 2,005 s on 32 cores, and `make test` had never finished on four. The Makefile ran stages in turn, and gave each test that starts a cluster three or four cores.
A review by a model measured 15 such tests at 0.3 cores each, or 0.6 with the race detector.

**The choice.** [One program](../test/suite) compiles everything once, and runs each test in its own process, longest first, within a budget of cores, memory and disk. [The manual](../test/README.md#running-the-tests) describes it.
`go test -p`, `gotestsum` and GNU parallel count slots, and know neither what a test takes nor how to end all its processes, so none of them was tried.

One thing is lost. Two top-level tests no longer share a process, so the race detector cannot see them race on a package's variable. Parallel subtests still do.

## What the tests take

Every figure is from one machine of 32 cores, on which other work took a third to a half of the cores.

| Jobs | Processor seconds |
|---|--:|
| `test/e2e` with the race detector | 5,600 |
| The simulator's scenarios, and its sweep | 1,800 and 900 |
| `replica`, `configdb`, `repair` and `verify` with the race detector | 700 to 830 each |
| The models | 470 |
| The 2,100 light tests | 720 |

All of `.ci/run` is about 21,000 processor seconds. On four cores, as an ordinary user with only Go and make and with empty caches, `make test` took 371 s, of which 140 went to downloads and compiling.

## What was tried

| Step | What happened |
|---|---|
| A budget of cores and memory only | The disk filled. Each member of etcd sets 128 MB aside, so a cluster takes 0.4 to 1.5 GB and the conformance suite 7. Disk is now a third resource |
| The first job that does not fit stops all later ones | Four large clusters held the disk, and jobs that only compute waited behind the fifth: 14 jobs ran. Now a job that waits keeps only the resource that it lacks |
| The table alone decides | It had been measured on a saturated machine, where Linux gives each session an equal share. So tests that want five cores showed 1.1, and the next run packed them tighter. One took 288 s instead of 173, and broke its bound on an outage. Now a job also waits for idle cores, and such tests have cores of their own |
| Pinning a bounded test to its cores | Not built. It would show a flood fewer cores, and so make it milder, and a pinned test cannot move away from another program's load. Such a test has reserved cores and the highest priority instead |
| Temporary files in memory | Not built. A sync would cost nothing, which makes the tests milder, and some count the disk's reads |
| The light tier at 1, 2 and 3 processor seconds a test | By the table these hold 98, 206 and 276 tests of `test/e2e`, and would reserve four cores for 160, 290 and 440 s. Two was chosen, since a cold compilation takes 140 s more |

A test that hangs is ended after a fixed time, and not after a multiple of its row, so that a stale row cannot fail it.
As root, each test gets a network namespace. The ports have room for only 113 clusters, and a test may start eight.

## Failures by chance

| Test | Cause |
|---|---|
| `TestAClusterKeepsItsPromisesThroughFaults` and `TestChaos` | Starved, on about one core and two. They are now bounded jobs |
| `TestCopiesThatHaveRegisteredSealNothingWithoutAnOperator` | A false failover moved its log before the cut. The test now checks where the log is |
| `TestTheCommandsThroughALogsLife` | The trim that it waited for overtook one of its reads, which is then rightly refused |
| `TestAReaderThatVanishesIsGivenUp` | It failed for every user but root, on a kernel that lets no other filter a TCP socket. It now skips there |
| `TestEntriesThatReturnAfterAnAcceptedLossCanBeSavedUntilTheyArePurged` | **Not settled.** On `etcd`, `accept-loss` was refused for a minute, once. The protocol's members had just changed. The test now prints the refusal |

## Room for bursts

Tags, compression, Java and Kafka took the run from 13 minutes to 23, and `TestEveryKindOfFaultHasATurn` then failed a run of CI, whose last message is lost.
[It fails on six cores and passes on nine](runs/slow-settling.md), and one of its three clusters takes nearly seven if it can. The table had 7.8 for all three, since that is what they had got.

| Step | What happened |
|---|---|
| That test and `verify`'s own run only beside simulations, and no cluster starts during a build | It passed in 140 s, where it had taken about 250. In a model of the schedule this costs six minutes |
| Nothing else | **Two other tests failed.** The simulations used to hold half of the budget at the lowest priority, which had been everyone's spare room. Now they had ended, the longest tests under the race detector began together, and other work took nine cores. A read of one key took two seconds. `TestLinearizableThroughFaults` made too little progress, and in `trim/repeated` a client probably sent a request twice where the test expects one |
| A cluster gets twice its cores, and not a quarter more. The table counts nodes that a shell leaves in the background | The manual's runbooks had a row of 0.1 cores, and use 1.8. Four other long tests, measured beside only each other, took 2.2 to 4.7 times the cores of their rows. The rest of the table is from a crowded run, so an old row was replaced only if its cores rose |

No test's limits, faults or load changed. **The aim of 15 minutes is given up for a run that does not fail by chance.** What would win it back is cheaper nodes under the race detector, which take most of the time.

Running the newest tests again and again on three busy cores found three failures by chance within an hour.

| Test | Cause |
|---|---|
| `TestBesideADeadDiskARestartServesAndARebootNeedsOneCommand` | The node on the dead disk gave up its vote first, so nobody had to wait. The disk now dies while that is impossible |
| `TestASlowAppendIsLoggedWithTheTimeOfEachStage` | A gateway did not log an append that it gave up. It now does |
| `TestAProducerFromBeforeAnAcceptedLossIsNotToldToNumberAnew` | Its swap passed over the slow node that it then killed |

A false failover in the tutorial's first second once changed the chain that it prints, while six clusters started at once. Two more tests failed once each on busy cores, and were not traced: `TestAnOlderDiskUnderAMemoDecidesNothingHoweverOftenItStarts` never saw its new cluster healthy, and the manual's restore [waited over 30 s for a retirement](runs/retirements-attacked.md).

## Before the scheduler: shorter stages

**The problem.** `.ci/run` took 44 minutes on 32 cores, and twice in a row one test failed by chance. The process of `test/e2e` reached 71 GB. On four cores, one test at a time could not end within the timeout of 45 minutes.

Except for the two full runs, the figures are single runs on a busy machine.

### Where the time and the memory went

| Cause | Change | Its own gain |
|---|---|---|
| One test unpacked 2.3 GB with a decompressor in Go, under the race detector. Its nodes never had the detector | The test runs in `make test-load`, without the detector | One of its three parts had taken 279 s, and now all take 167 s. The process had passed 31 GB and was growing; the suite now stays near 3.5 GB |
| 372 of the simulator's 419 tests ran in turn, and two loops of seeds did too | They are parallel | 712 s with every core to choose from became 282 s on eight |
| The simulator, the models, lint and four packages on simulated clocks all competed with the packages that start clusters | They run beside all the clusters, on a quarter of the cores and at the lowest priority | Not measured alone. The packages' stage went from 984 s, with some results cached, to 664 s with none |
| A test of repair read a megabyte at every simulated 10 ms, only to count the files | It lists them | That was 63% of the profile of the two cases that were profiled, of eleven |

Two changes are for steadiness alone. The stories of restores no longer run beside the tests that must run alone, which costs 84 s. `TestEveryKindOfFaultHasATurn`, which needs seven cores and bounds each outage, now starts before the floods of memory.

The full run went from 2,669 s to 2,005 s, both with a warm build cache. **The target of 30 minutes is missed.** Of that time, compiling took 125 s, `e2e` 566, the rigs 84, conformance 21, the packages 664, the floods 114 and `e2e-plain` 423.
The host withheld up to a fifth of the cores, and about a fifth were idle in the busy stages. Starting package `replica` earlier would save an estimated 110 s. It stays last, because its tests fail when they are starved.

### Failures by chance

| Test | Cause | Whose fault |
|---|---|---|
| `TestNothingIsLostIfAReplacedMachineMeetsOnlyAPeerThatMissedTheMove` | If the power failed within 250 ms of a swap, and all three replicas had synced every batch, two of them had no record of the copies that the test removed. The log then rightly ended at the third's copy and lost nothing, while the test waited for a loss | The test's. It now reads the records, requires every entry unless a loss is reported, and has a case in which one must be |
| `TestADatabaseCrossesAGapAfterARestoreHasBeenRehearsed` | [A snapshot that nobody confirmed was never claimed again](bugs/snapshot-after-correction-dropped.md) | The system's |
| `TestALogThatMayHaveBeenDeletedStaysDisabled` | After a false failover it put an older file in the place of a copy that had grown, on every node. That cause is read from one run's output, and was not reproduced | The test's |

The first needs a *fast* machine. It never showed on busy cores, where a late follower makes the nodes save their records. It showed in one run of eight with the disks in memory and the power cut moved closer to the swap.

**Not fixed.** `TestEveryKindOfFaultHasATurn` and two tests of `replica` failed while they shared eight cores with each other and with floods. The first reported a healthy `status` while a probe waited six seconds, and the others ran out of their minute. All passed unchanged with the cores that they need.
With the race detector on four cores of a busy machine, `replica` passed two tests at a time, and had timeouts at six. That run also showed [a real race between two vouches](bugs/two-vouches-succeed.md).
Four tests of `configdb` and the property tests draw new seeds in each run. Most of the property tests passed 5,000 checks each.

### Wrong guesses

- That the 71 GB were half a million contexts that one test kept. The memory went on growing after that test had ended.
- That the first failure above came from a failover between the kills of the nodes. Thirteen runs with staggered kills passed.

The race detector of Go 1.26 does lose 5 KB for each coroutine that ends, and each task of a loop is one. That was not the cause in `test/e2e`. Whether it is why package `repair` takes 12 GB was not tested.

### Four cores

From a fresh clone with warm caches, `make demo` passed. `make test` was stopped after 67 minutes with no failure, when it had finished `e2e` (53 minutes), the stories, the rigs and conformance, in at most 9 GB.
The packages, the Python and Rust clients' own tests, lint, the simulator and the models have not run on four cores. Under the race detector on eight, `configdb` took 14 GB, `quorum` 11 and `client` 9.
