# Keeping the suite green

- **Question.** Why did eleven tests fail on a busy machine?
- **Answer.** Some were faults of the tests and their rigs, and the rest were starved. So the suite runs few clusters at once.
- **Status.** The Makefile says how many run at once now.
- **Commits.** `d6228e5`; the proxy was fixed in `df27c75`.

By default `go test` runs as many packages at once as there are cores, and as many tests in each. On 32 cores that is dozens of
race-built clusters. On a machine that also ran benchmarks (a load average of 150, a saturated disk) eleven tests failed.

| Failure | Cause | Change |
|---|---|---|
| Two tests of lesser disks: a node never reconnected | The proxy that cuts links. Each new connection queued for a search of `/proc` of its own, and with many sockets on the machine the queue grew without bound | Connections share a search, which parses only the lines it needs |
| An etcd member did not restart | Its port, picked at random, had gone to another test's cluster | It reserves a range like the others |
| A rolling restart ended with other metadata members | A node was away for 17 s, and lost its membership after 15 as designed | The test sets `--repair-after` |
| A click in the dashboard had no effect | Probably a redraw between aiming and clicking | One step does both |
| A TLS handshake, an HTTP follower and the etcd loglet gave up | Stalls of over 5 s, which is their timeout | Fewer clusters at once |
| An overloaded node answered nothing in a minute | Too little processor to deliver the flood | Fewer clusters at once |

The first looked like a bug in vouching. With 114,000 idle sockets in the network namespace, both tests failed with the same
messages on the old proxy, and passed in 10 and 16 s on the new one, run side by side.

The overload test also fails on a ninth of one core. A flood of 128 MiB in place of 1,024 got its refusal there, and then ran out of time
while draining, so the test was left as it was.

`make unit` now runs a package for every eight cores, and a test in each for every four.
On two cores the whole of `.ci/run` passed in 56 minutes, shortly before `6732ecb`, with other work on the same disk.

## Three tests that failed on an overloaded machine

| Test | Cause | |
|---|---|---|
| `TestAGreedyNeighbourStopsNobody` | Its 2,000 stalled reads began one at a time, each after a tail check of 60 ms, which used up the reader's two minutes | They begin a hundred at a time, and the reader must also finish while they do |
| `TestNoMemberIsPromotedBehindTheBackOfAWitness` | With five clusters on one core, 2 of 15 runs stopped a node before a dead voter had been removed. The node gave up after 4 s and said nothing | It waits 20 s, and warns if that is not enough. That did not cure the test at this load: 2 of 15 runs failed again, one after that warning and one with no learner added in a minute |
| `TestHTTP` | Not reproduced in 24 runs, with seven clusters on two cores. With six on one core the metadata store stopped answering for up to a minute | Not fixed. Reads that time out are asked of every member, which may keep a starved store starved |

## Four more, under the race detector on two cores

| Test | Runs | Cause | Now |
|---|---|---|---|
| `TestTheWritersOfAStuckLogStopNoOtherLog` | 6 of 6 failed, even alone: its 30 appends took 11 to 14 s | The detector checked every megabyte of the flood, in the process that timed the appends. Without it they took 0.7 s | The body of a request is built once, and the test runs alone. They took 1.4 to 3.9 s in 8 runs. Two copies at once still fail, and with nodes that have the detector too the test needs nearly all of its minute |
| `TestHTTP`, of the documents | 1 of 31 failed, three at a time | The example waited for a retirement to be `done`, and then asked again. That answer includes a live check of the metadata store's voters, and one of them missed it | The example prints the answer that ended its wait |
| `TestALogThatMayHaveBeenDeletedStaysDisabled` | 57 passed, three at a time | Not reproduced | |
| `TestALogSwapsToStripesAndOutlivesItsNodes` | 98 passed, four at a time, ten of them on one core | Not reproduced | |
