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
| `TestALogSwapsToStripesAndOutlivesItsNodes` | With eight clusters on one core, 3 swaps of 160 left a node out, and one of them used only three | The test's mistake: each node left out was on probation, for a silence of 100 ms | The simulator checks the spread, over all five nodes |

## Fourteen that failed now and then

A review of `66ff66f` traced these. No bound was loosened, and someone who had not written a replacement read it against the old test.

| Test | Cause | Now |
|---|---|---|
| `TestAReaderOfOneLogCannotStopAnother…`, `TestAFrozenClusterWakes…` | They timed their own thousands of clients under the race detector | They run without it, and alone. The first also counts the calls that the gate let through |
| `TestMetricsCountWhatHappened`, `TestAFailoverIsShownAsItWas`, `TestArchivedHistoryOutlivesItsDisks…`, the documents' `TestHTTP` | They count segments, and a false failover adds one | Their nodes get the hidden `--least-silence`. No assertion changed. Its first form missed overdue heartbeats, and the first test failed once more |
| `TestAnAccessTokenForEachService` | Its meter counted the heartbeats, and so the wall time | It subtracts as long a time without polls, and allows 6 ms a poll where it allowed 10 with them |
| `TestACursorStormHoldsUpNoHandover`, `TestABadDiskIsAFailedMachine` | Their neighbours took the processor, or slowed the sound disks. The second is inferred | They run beside no other test of their package, which lessens the cause and does not remove it |
| `TestTheLockAndElectionServices` | A call that was given up left its key | The services are [the database's own](../bugs/lock-deadlock.md), and the test waits for the key |
| `TestNewMachinesTakeInTheLogsOfAnArchive` | [The system's fault](../bugs/expired-after-loss.md) | The test is unchanged |
| `TestAccess` | It archived into a directory that was removed before the nodes had stopped | The directory outlives them |
| `TestTutorial`, `TestProductionAndRunbooks` | They sampled `status` once | They wait for the same answer |

`verify` no longer says "ok" of a promise that nothing in the run tested, fails if porcupine gives up or a backup or a rehearsal fails, and reads under a held fault. A data race in the documents' nodes fails their test.
`TestEveryKindOfFaultHasATurn` gives each of `verify`'s kinds of fault a round, where `make test` drew seven. The three older tests of memory now also run with the heap policy that ships, which [found a bug](../bugs/modest-client-evicted.md).

`TestReadsThatAreNeverTaken…` failed once when a node closed one of its greedy HTTP connections, whose handshake had taken 5 s under the race detector.
**That stall is not explained**, and may be the node's. Under the race detector alone, the greedy client may now connect again once, and all 200 reads must still begin. `TestEveryCallPassesTheAdmissionGate` met the same limit once, on a swamped machine, and is unchanged.

Two more failed once each. `TestAMemberOfTheEtcdProtocolIsSafeToRemove…` counts segments, and met a false failover, so it gets `--least-silence`.
So does `TestTheOpenSegmentServesWhileTheMetadataStoreTakesNoWrites`, whose full segment a false failover replaced.

## The stages in turn

Each of five runs in a row lost a test of `test/e2e`, whose stage shared the machine with the packages' tests and the simulator, at a load of 90. The tests from outside now run first, and alone.
The next runs were made beside other work, at a load of 100 to 160, and these failed.

| Test | Cause | Now |
|---|---|---|
| `TestALogFailsOverWhileEveryDiskIsSlow` | [The system's fault](../bugs/store-on-slow-disks.md) | The test is unchanged |
| `TestABadDiskIsAFailedMachine` | [The system's fault](../bugs/new-member-meets-laggard.md) | The test is unchanged |
| `TestReadsAndTailChecksOutlastDisksThatRefuseEveryWrite` | [The system's fault](../bugs/no-space-stops-reads.md) | It is no longer marked, and is unchanged |
| `TestSmallFramesSurviveAFullSocket` | It kept a socket full for longer than the new limit on deaf peers | It lifts that limit |
| `TestCapacityInMiniature` | The rig took a snapshot that its own fill had trimmed past for the one that it waits for | It waits for a later one |
| `TestAReadIsNotKeptAtANode…` | After a false failover it swapped the log back to n1, but the new sequencer was the node that cannot reach n1 | It goes by way of n2, as does its twin |
| `TestWritersThatAreReplacedAtEachTimeout…` | Starved clients time out more often, and it counts their connections. [That has been traced](#the-writers-connections) | It runs alone, like the test that it was made from |
| `TestLargeRequestsAreAtomicOnEveryReplica` | Twice it was still making progress when its minute ended. Alone it takes 14 s | It runs beside no other test of its package |
| `TestAcceptLossKeepsWhatASurvivingMember…` | Inferred: the log failed over between its two kills | It freezes both nodes first |
| `TestReplicasSaveWhatTheLogHasLost` | It counted the corrections that one replica applied, and that one had restored a later snapshot instead | It counts those of all three |
| Seeds 739 and 1504, at `f50b3131` | The audit allowed no move of a recovering log's segment, and `accept-loss` now [copies what is left of one](../bugs/loss-drops-intact-entries.md) | It allows that move alone |
| Seed 1612, at `a97ec8b3` | `accept-loss` kept the end of a segment whose start was missing, behind a hole that began before that start. The audit demanded the old start | It allows an earlier one that the hole covers |
| Seed 500797, with restores | A disk went back, by less than anyone had heard, to before its member of the `etcd` protocol was founded. The simulator's model of those members forgot that at the founding, and blamed the witnesses. The floor held | It remembers. Its check of elections is unchanged |
| `TestADamagedFirstBlockInTheArchive…` | [The system's fault](../bugs/rebuild-takes-salvaged-copies.md). And it waited for the nodes' copies to go by looking for more bytes in a row than a sector holds, so it did not wait | It looks for fewer. 24 of 24 runs passed, where 3 of 18 had failed |
| `TestUnfinishedHandshakesKeepANodeWithinItsMemory` | [The system's fault](../bugs/strangers-at-peer-ports.md) | The test is unchanged |
| `TestAnAccessTokenForEachService` | Inferred: it planted its tokens without checksums, as 0.1.0 would, and a late scrub had them rewritten while it measured a poll | They have checksums |

**Not explained.** `TestReadsThatAreNeverTaken…` failed once with the plain binary too, and the node logged nothing. It is silent if it closes a connection that has sent no byte in 5 s, so the test's own process may be what stalled.
Three other causes were tried, and none made it fail: twenty pauses of the node for 600 ms, a handler that stalls for 900 ms before its first response, and so might be evicted, and the kernel's limit on the memory of sockets, of which the test uses a fortieth.
It has not failed since the stages ran in turn.
Forty pauses of 900 ms, of the node or of the test's process, did not make it fail either, in two runs each. Pauses of 5.2 s did, in three runs of three, whichever was paused: a handshake passed its 5 s, and the test got `EOF`.
But each time the node logged that, so the silent failure is still not reproduced. By reading, it is silent too if its own pause falls before it reads the first byte, so the silence does not show which process stalled. Either way it refused one connection, which may be made again.

`TestATailCheckIsNotKeptAtANode…` failed once, when its node said that it was not in touch. A pause of two other nodes for 400 ms brings that answer about, and all their links go through a proxy in the test's process, which a busy machine may stall.
The node has then lost three of five, and is right. But nothing shows that this is what happened, so a second reader rejected `--least-silence` for it. It was made to print the node's answer, and failed once more.
The node had lost all four others at once, three of them over links that were not cut. After the test's process was stopped for 400 ms, the node said that it was not in touch five times of five, and gave the identical answer in four. No stall was measured in the failed run itself.
So the test now measures stalls of its own process, and asks again only if there was one and the node has lost a majority. Its nodes keep the default timeouts.

`TestChaos`, in `replica`, for a time vouched for any replica that waited at a gap. Its second reader found that less strict, since a wrong wait passed. It now vouches only for the furthest, and only if a restart has cost that the commands which the next lacks.
Three scenarios of `restore_loss_test.go` turn the chain's audit off, and count the entries behind a hole without comparing them. The recorder's slow disks no longer have a mode that slows only `fsync`.
`verify` always runs with `--repair-after 1s`, so only `make promises` checks promise 6 at the default.
`TestWhatAHandoverAddsToTheWorstLatency`, in the simulator, passes with its own seeds and fails with 2 of 20 others, by 2 ms at most. In such a failover the seal's repair seems to queue behind an fsync that is under way.

## The writers' connections

`TestWritersThatAreReplacedAtEachTimeout…` failed in both of two runs on four saturated cores, with 4.2 and 5.0 new connections for each client, where it allows 3. The second counted what each was for.
Before any fault, 1 append of 6,668 was answered within the test's 250 ms. In the 10 s after the freeze there were 3,140 connections, and 2,940 append streams were opened.
A direct connection carries one append stream, so each writer that is replaced costs one. That was one for each client in 3.4 s, which is the pace that [the fix](../bugs/impatient-writers.md) sets, and no storm.
On the same cores, idle, every append was answered in time before the fault, 1,187 streams followed it, and the test passed with 2.2.
So the test's limit holds only on a machine that can answer in 250 ms, and it rightly runs alone.

## The tests that were removed

Of the 1,146 Go tests and 63 Python tests at `66ff66f`, four no longer exist by name. None has been marked as expected to fail, and `spec/checks.txt` has all its old lines. Someone who had written neither read each against its replacement.
Each of the four demanded a behaviour that lost entries.

| Test | It demanded | Its replacement | Verdict |
|---|---|---|---|
| `TestAfterAPowerCutTwoOfThreeResume` | That two of three go on by themselves, though [one may have an older disk](../bugs/older-disk-decides.md) | `TestAfterAPowerCutWithOneMachineLost` has the same two power cuts, load and comparison of entries, on three, four and five nodes. Five must resume by themselves. Fewer must decide nothing, and then resume by the command that `status` names | As strict, and wider |
| `TestAReplicaThatWasBornSealedIsAWitness` | The same, on the word of a replica that had been down | `TestAReplicaThatWasBornSealedCannotVouchForAWriter` has the same script. The log must wait, go on once an operator vouches, and keep its last entry, which was not checked there before | Stricter |
| `TestPowerCutWhileOneMachineIsAway` | That a node is vouched for while one that may have heard more is absent | A case of `TestPowerCutWithOneMachineLost`, in which both must wait | As strict. But that test had lost its check that one node alone waits, which is back |
| `TestTwoBusyReplicasThatAreCutOffStopWithinTwoTicks` | That busy replicas acknowledge [before their witnesses have heard](../bugs/disk-loses-last-writes.md), for up to two ticks | `TestTwoBusyReplicasThatAreCutOffAcknowledgeNothing` | Stricter on safety. The speed was given up on purpose |

## Tests that could pass without checking

Four skips depended on speed or on a race. None was there at `66ff66f`. All are gone, and each test was seen to fail with its bug put back.

| Test | It skipped | How often | Now |
|---|---|---|---|
| `TestBusyWritersThatCannotReach…` | If no writer had 512 answers a second | In two of five runs of the suite | Each writer has 12 MiB queued before the client may connect, which makes it heavy at any speed. It fails with the code of `66ff66f`, but not if only the separate slot for dialling is taken out |
| The four with a `lateMachine` | If the client had moved to another node | Once in those runs | The client can reach no other until the pause. The pause is at bytes that only the change has, so a repeated `Identify` cannot set it off |
| `TestNoMemberIsRemovedInTheMoment…` | If a member had been removed during the start. It also passed in silence if its round took over 3 s | Not in six runs on loaded cores, whose rounds took up to 1.3 s | It counts removals within a round, and repeats a round that was too slow to judge. It fails if ten are |
| `TestAReplicaThatCatchesUpInUnderFiveSeconds…` | If the start took 5 s | Not in five runs | It starts replicas until one has taken less, and judges that one |

The skips that remain are for a system that lacks something, such as `/proc` or `/dev/fuse`, or for a case that does not apply.
`TestReadersThatAreBehindTakeOnlyWhatTheAppendsLeave` passes only by its seed, and that is [a bug of the system](../bugs/catch-up-slows-appends.md).
