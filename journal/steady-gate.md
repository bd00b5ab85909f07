# A gate that does not fail by chance

**The problem.** CI refused three submissions in a row, each for another test that had passed before. About 1,100 jobs start clusters, so if each fails once in 1,000 runs, two runs in three fail.
A run on idle cores reached a load average of 371, since builds and simulations filled every core beside the timed tests. [The scheduler](test-tiers.md) had counted on niceness to give the cores back.

**The choice.** All computing jobs run first. The two tests of `verify` then run alone, and every other job reserves more cores than it uses. No test left CI, and none is retried.
Two tests now starve a cluster on purpose, with one core for five nodes and with syncs of 60 ms. They judge only the answers and the recovery.

| Option | Result |
|---|---|
| Twice the cores of the old table | 34 minutes, with a load average of 40 to 95 among the clusters. The table had been measured on a crowded machine, and showed 56% of what they use |
| Twice the cores of a table from that run | 44 minutes by the table's sums. It was not run |
| 1.5 times those for ordinary jobs, and twice for bounded ones | **Chosen.** 38 minutes by the sums |
| A long `--least-silence` for every test's nodes | Rejected. It would end most false failovers, but make the tests of failover milder |

The aim of 25 minutes is missed. Nodes under the race detector take most of the time.

## Failures, and their causes

| Test | Failures in runs | Cause | Whose fault |
|---|---|---|---|
| `TestACrowdEndsWithItsLastWriter`, which refused a submission | 7 in 300 on busy cores | A writer joins the crowd only at an answer that finds it not sending. Five appends could all miss that, and two to four more always did | The test's |
| `TestStories`, which refused the same one | 0 in 29 runs of its seven stories | **Not found.** The runs were on starved cores, all but two without the race detector and in memory, and seven with nodes paused for up to 0.6 s | Unknown |
| `TestAModestClientKeepsItsConnectionWithTheShippedHeap` | One run of CI, and 2 in 42 | [A bug](bugs/ended-calls-keep-memory.md), since fixed | The system's |
| `TestEmptyDisksThatHaveJoinedAnOlderEtcdStillCountAsLostInARestore` | One run of CI | The one disk that it keeps had no copy yet. Removing that copy gives the same failure | The test's |
| `TestTutorial`, `TestARetryAfterAnAcceptedLossDoesNotRepeatAnEntryThatWasKept` | Once each, on busy cores | A false failover moved the log before a step that names its segment | The tests' |
| `TestArchivesThatWereTakenBackAreNotTakenAgainByARetry` | 2 in 85 | The client ended its first attempt half way, when its node was taken for lost | The test's |
| 392 tests of `test/e2e`, on five busy cores, with one node of all paused for 40 or 80 ms about six times a second | 0 in one run each | | |

## Runs of `.ci/run`

Each is from a new clone, on 32 otherwise idle cores, with only the dependencies compiled.

| Commit | Took | Result |
|---|---|---|
| `15f37286`, measuring its costs | 34 minutes | Two jobs of 5,288 failed, as above |
| `378d6628` | 35 minutes, and 33 when it was submitted | Both passed |
| `844aa67e` | 36 minutes | A new test of the Go client failed by gRPC, in both builds. It had been run only by the direct transport, and now allows for [the two responses of a new stream](../client/backlog_test.go) |

## Wrong guesses

- That the modest client was lost to a reader that waited for the guard. The next repeats failed again.
- That the crowd had not ended. The test had failed one line earlier, before it began.
- That many tests would fail under short pauses. Those above were found by other work on the same cores, and none by the pauses.

## Not done

`make test` has not been timed on four cores since these changes. Most cluster tests have not been repeated.
