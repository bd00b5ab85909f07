# Checks that had been relaxed

- **Question.** Which checks were weaker than they looked, and which relaxations were right?
- **Answer.** Most relaxations corrected a check that accused the system wrongly. But memory was never checked in `make test`, `verify` allowed a minute where the promise says seconds, and two tests passed with their old bugs put back.
- **Status.** It stands.
- **Commits.** `9bbb86c`.

## Bounds

| Check | It was | It is |
|---|---|---|
| A node stays under 1 GiB | Skipped under the race detector, which is how `make test` runs | The tests start their nodes from a build without the detector. Those that can afford it run again with it, without the bound. The worst hog reached 912 MiB |
| `verify`'s probes | Could wait a minute, or two in its own test, which had four nodes | 10 s, on five nodes and all three protocols. Repairs and reading back keep a minute |
| Tests of bad disks | Skipped on any failure to mount | Fail in CI if `/dev/fuse` can be opened |
| The rolling upgrade | Always skipped | Always runs. There is no release to come from, so **it goes from this tree to this tree, and tests only the procedure** |

A second `go test` in the Makefile, with a list of names, was the other way to check memory. A renamed test would have dropped out of that list unnoticed.

Each old bug was then put back, on a machine with a load average of 60 to 130.

| Bug | Without it | With it |
|---|---|---|
| One budget serves all logs | 30 appends beside a stuck log took 4.2 s. The new bound is 10 s | An append was refused, which the test had always checked |
| Each poll copies and sorts all 60,000 access tokens | 600 polls took 2.5 s of the nodes' processor time. The new bound is 6 s | 34 s. The old test bounded only the size of the answer |
| A disk counts as hung only while a segment's write waits | | **The test of a hung sequencer still passed.** A new test hangs a disk that holds no log, and fails |
| A hung disk is noticed after 30 s | Replaced in 3 to 9 s. The new bounds are 10 s to notice and 20 s to replace | Fails at 30 s. The old test allowed a minute |

At first `verify` also gave 10 s to the whole of its flood beside a stuck log. That failed under the race detector at 13.5 s, and it timed the flood's build-up and eight appends together. It now bounds each append.

## The second reading

Someone who had written none of these commits read each diff beside the check as it now is.

| Commit | What it relaxed | Verdict |
|---|---|---|
| `16206d3` | A batch may cross the highest known tail, if only reads that asked to stop there reached it | Right. A tail check or a full read ends the exemption. Its other half was replaced by `b2ceac3` |
| `b2ceac3` | A log that a restore has not found is not deleted; a zone may not be lost if two of five nodes remain | The first is stricter than what it replaced. The second excused a real outage, and `9ef6bcd` had already taken it back |
| `c0ace97` | With an operator's own etcd, five nodes need three to serve | It narrowed the promise and not only the check. It stands, since the guarantees list it |
| `7e49bd8` | A writer that was silent for a whole window may get `EXPIRED` for earlier appends | Right. Only sequence numbers from before the silence are exempt |
| `83e45ce` | A segment's age counts from when a node shows its end | Right. The store may record a handover seconds later |
| `398b072` | A corrupt copy that a rebuild left out still counts towards a batch's majority | Right for one copy, but with enough of them no copy at all was required. **One is now always required** |
| `a9bb21d` | A restored log may believe an uncommitted begin at or below its trim point | Right. Nothing can read it, and the check applies again once the end is decided |
| `72588d3` | `verify` deletes a log that a restore brings back disabled | Right. Any other state of that log still fails |
| `1571405` | No read was required in a seed with greedy readers | It excused a real unfairness, and `91f0c69` had already taken it back |
| `2edb150` | `verify` waits 3 s for a status, not 0.2 | Right. A status waits for the nodes that are down. The same commit made the check of stalled reads stricter |
| `1aa73ca` | A node that is cut off may answer an append in place of telling the writer to leave | Right, and stricter as a whole: it catches a planted bug that the old check missed |
| `fd283e4` | After an accepted loss, an append that nobody read may have raised the fence | Sound but wide: it also covers appends that began after the loss. It stands, because it affects only the cross-check by porcupine |
| `a35c222` | The simulator's spy ignores a seal of a placement that a segment has moved to | Right. Such a placement takes no appends, and any other unknown one still stops the run |
| `eb7ef7f` | A test of allocations takes the fewest of 100 calls | Right. An allocation for each entry or span would show in every call |
| `186af8d` | `penalty_test.go` lost its cases of stale dropouts and a stale choke | **Coverage was lost.** `TestDropoutsThatAreFarApartAreNotTheSequencersFault` restores it for dropouts, and fails if they count for ever. Nothing pins it for a choke |
| The test of a promotion behind a witness's back | It waits for a node's clean stop, where it used to kill the node after 5 s | Right. A kill would leave another state than the one that the test is about |
| `df72fa5`, `781390f`, `7ca9803`, `f4e8f4b`, `b67b978`, `7cf623f`, `394a8dd` | They set the stage again, or in another order | Right: each repeats only what comes before the fault, and asserts what it did before. A needless handover there goes unnoticed, so those must be counted elsewhere |

## The second reading of the changes since `969ebed`

Someone who had written none of them read the tests and allowances that changed with the fixes of the known faults and the new handover.

| Check | What changed | Verdict |
|---|---|---|
| The argument of `recovery/missing.go` | A restore goes on without one machine | **Refuted once, and narrowed** (`7932124`): [a second restore could drop an entry that the first had shown](../one-missing-machine.md). Two weaker points stand, and are below |
| The argument of `vouch/sealed.go` | A run's own record vouches for the copies that it had sealed | It holds. The seal comes before the record, the record measures the segments afterwards, and the former witnesses stay in force until two keep a later count |
| `awaitConfession` in `verify` | A warning of a node that is down excused a healthy status | **Too wide**, since any such warning would do. The node must now be no member, and in no segment (`654ae29`) |
| Healing restarts a node that started on a full disk | Seed 8100003137 was put down to the check | **It was the product's fault**, which `a7d96a0` fixed. The allowance is gone (`3705316`). A write that the file system does fail still spoils its copy until a restart |
| The cursor storms | 936 cursors and not 1,000, which with the greedy ones is the new limit | Right. The simulator's swap still has 100 ms. Those of the real one had a minute each, and **now have 10 s** |
| `canRestoreWithout` | It asks the product whether a disk is vouched for | Tolerable. It can only excuse a wait, and the auditor judges what a restore shows from the disks. A verdict that was always no would fail the scenarios, which have no such excuse |
| One older disk as the missing machine | A log may go on although one disk is older | Right. Only if a seal is to end the last segment, and `checkNoLater` still forbids a missed one |
| The audit of a loss skips retired nodes | | Right, though it also skips one that had answered before it retired |
| A restore ends when its logs have gone on | The history learns of it sooner | Stricter, since chains count as promises from then on |
| A successor that has lost its majority and its writer | It excuses an outage | Right, and the guarantees say so. A node that is up cannot excuse itself, since it would be the writer |
| A full deduplication table | A refused probe counts as served | Right. Other appends must have landed since its tail check |
| `requireUnhealthy` accepts a warning | | Right. It looks at the true chains, and at the faults in force |
| `awaitThirdVoter` | A second loss waits for three voters | It narrows the promise, as the guarantees now do. It fails if none comes in a minute. A status that kept quiet would make the check stricter |
| Restores that miss two nodes, or keep three replicas; losses on logs that are made with one replica | The old stage is now refused, or no longer a loss | Right. The assertions are the same. `TestAFollowerGetsEveryIntactEntryBeforeAGap` now has its intact entries on one replica, and not three |
| `TestATrimOutlives…` | It accepts a log that has gone on | Right. A log that misses a segment stays held |
| `TestASearchLeavesNoSpareAtTheActiveNode`, in Go and Python | It waits 5.2 s for a spare, and not 4 | Right: that is the longest that the backoff can take. In Go the old wait failed 26 of 200 runs, by up to a second, which explains a failure by 220 ms. The new one failed none of 3,000, and all 200 with the bug put back |
| `TestAStandbyThatIsReplacedDuringItsReplay…` | Three voters lose the sequencer, and the read of heads is held too | Right. It follows the new rules to the same moment |
| A sequencer is missed within 10 ms | It was 16 ms for twenty minutes | It is 10 again, in three cases where it was one |
| `TestASequencerThatIsShortOfProcessorTimeStays` | The pauses build up, and do not start at 9 ms | **A milder workload, after a failure.** A first pause of 9 ms does move the log. The assertion became stricter: it must not move for any reason |
| `TestAFrozenClusterWakesToNoStormOfConnections` | New | It bounds the mean of connections. The test of the fleet in `client` bounds each client's |
| The tests of hedges, of the readers' tree and of the cursors' table | Deleted | They went with their mechanisms |

That reader then changed checks too. [The sweep](sweep.md) says why for most, and the next section judges them.

The two weaker points of the restore were found by reading, and neither was reproduced. A node that could not save its manifest counted as having recorded a deletion, until `bd88cfc`. And while a cluster has
fewer than three admitted nodes, newcomers can be each other's majority, so a restore in the cluster's first moments might not wait for them.

Each reproduction of a known fault is now a regression test with the same or a tighter bound. That of bbolt became a rule of `replicatest`, with snapshots that are asked for; the original, with snapshots by size, passes too.

## The second reading of the changes after the sweep

Someone else again, who had written none of them, read these. A verdict rests on reading unless it names a bug or a count.

| Check | What changed | Verdict |
|---|---|---|
| A retirement that a restore forgot (`6df5f77`) | The simulator asks for it again | **Too wide.** The guarantees allow that only for one that had just ended. A restore that forgot every retirement passed the new scenario with this excuse. It no longer applies once every manifest has the retirement, and `restore-forgets-a-retirement` is planted |
| A last segment without a majority of files (`6df5f77`) | The log may wait | **Too wide.** It left out the file of the machine that was put back, which the product and the guarantees count. It now counts it, and both of the seeds still pass at that commit |
| An older batch that no machine has (`6df5f77`) | The log may wait | Right. It looks at the files, and the guarantees leave that case out. It was true in 1 of 750 restores that missed one machine |
| The probe of a combination (`be0174c`) | It reads up to its own append, and not to a tail that moves | Right. That is what promise 6 asks, within the same 10 s |
| The last read, beside a limping disk (`64eead2`) | It has that disk's time for each batch | Right. That is only for a segment whose majority is on failed machines, which promise 6 leaves out. It added time to 1 of 1,166 reads in 1,000 seeds |
| The deadline for upkeep (`87e9ac6`) | A scrub's turns, and the copies of a harmed machine, count as work | Right. No promise gives repair a time. Scrubs earn time only beside copying, and to copy more than is owed still forfeits it |
| `EXPIRED` on `verify`'s churn log (`9670776`) | It is allowed after half a window, and not a whole one | Right, since those are the promise's words. **The Go client did not keep even that**, after [a long wait for a connection](../deduplication.md), and now does |
| A healthy status beside a bad disk (`811789c`, `fcb78eb`) | It is excused if the disk's machine is away, or fewer than two disks are faster | Right. The second is the product's own rule. Each machine that is away must still be warned of, and be in no segment |
| A segment that is reopened after a restore had ended it (`fcb78eb`) | It is no violation | Right. It must then end no lower, which nothing checked before |
| A log that waits after two restores (`7932124`) | It is excused if the first may have shown more | Right, and the guarantees have the case. It counts batches that were sent, where they say "on a disk", so it is slightly wide. It can excuse only a wait |
| Retired machines have power while a loss is accepted (`9099470`) | | **A milder stage, after a failure.** The limit was the check's mistake: it gives one call 10 s for all segments, and the command gives 30 s to each. So no seed accepts a loss beside a silent machine. By hand, beside a frozen node, the command took 9 and 11 s to show the loss of one segment, and 20 and 26 s with `--yes` |
| The replica's tests of a loss (`d492dbe`), and two hidden begins (`21b7155`) | They are staged anew | Right. The assertions are the same, and `TestChaos` now also requires that something was lost |
| `9bf1a6a`, `0568109` | Scenarios that had stopped catching their bugs | Stricter |
| The client's tests in virtual time (`89fbc39`) | They run on one thread | Tolerable. The race detector goes by the order of synchronisation, and the tests on real sockets keep every thread |
| The flood of `GetChain` (`91628fe`) | Its nodes run without the race detector | Right, but its margin is small. With the gate's limits lifted it failed at 1.25 s against 1 s, in one run on two cores. More cores may hide that bug |
| A restore's first entries (`91628fe`) | An empty prefix may be nil | Right. It is the same comparison |
| The writers of a stuck log (`ae28b9f`) | The test runs alone, and builds its body once | Right. With one budget for all logs put back, it fails at a refusal |
| `TestStreamsAreRefusedWhileTheNodeIsFull…` | It sleeps for 20 ms where it waited for a heartbeat, which is gone | Right. The sleep only paces the flood, and no assertion is about order |
| `stripes_test.go` | New | **Too wide.** An append counted towards the slowest only once it was answered, and no reader lags behind a log that stands still. Both are now checked |
| The tests of compaction (`746a663`) | A defragmentation has 5 minutes, and not 1 | Tolerable. It follows the rule that a member rests nine times as long as it compacted, and nothing promises a time |
| The tests of headroom (`bd67dbe`) | The shares are smaller, and the limit has 5 s to recover, and not 3 | They follow the new rule. It is the product that gives readers of history less, and the documents say so |
| The same tests (`72b9d26`) | Followers get 220 MB/s at the peak, and not 206 | Right. That is their larger share, with the same tolerance |
| A last segment that is left to two machines (`14bce60`) | Half of the restores of three vouching nodes have that stage, and not a random choice of late machines | Right. It adds a fault that no seed had, and no excuse |
| The example of a retirement (`63c84f2`) | It prints the answer that it waited for | Right |

The guarantees gained two of the three cases of `6df5f77`, in `a3ac192`, only after seeds had failed on them. So there the promise was narrowed, and not only the check.
With the two excuses tightened, none of 3,000 seeds from 20000 on, with `-restores 1`, broke a check.

The same reader went through the product's changes, and found two faults of the clients: the one above, and [a search that never ended](../client.md#a-second-reading-of-the-router).

## Tests that failed now and then

| Test | Cause | Change |
|---|---|---|
| `TestTheAlertsGrafanaAndTheDocument…` | It scraped once, just after setting a cursor, before the node's mirror of the store had that cursor. It failed 5 of 10 runs without the race detector, and none of 42 with it. I first blamed the reader's series | It waits for both series |
| `TestAfterALossNoRevision…` | A client that has seen lost revisions may be watching from one that its replica has yet to reach. The leap after a correction passed that idle watch without a word. That fits the one failure, which did not recur | A leap cancels every watch from before it. `TestALeapCancelsEveryWatchFromBeforeIt` failed first |
| `verify`, seeds 7300018 and 31014: a healed disk stayed bad | The disk rig's log went into the same pipe as its answers. After one line there, a fault that had been injected seemed to have failed, and nobody healed it. The eighth run of 150 s showed it again: a disk went dead with no fault on record | The log has a pipe of its own, and a fault is undone whatever the answer was. `TestWhatTheDiskRigLogsIsNoAnswer` failed first |
| `TestNoMemberIsPromotedBehindTheBackOfAWitness` | It passed 200 runs in 50 minutes on two busy cores, and failed 4 of 9 with five clusters on one core. The proxy that cuts links searched `/proc/net/tcp` for each new connection, which took up to 22 s. The nodes had hung up by then, so a link that was not cut never came up. I first suspected a change of the store's leader | The proxy asks the kernel for each socket by its addresses. With six clusters on one core, 30 of 30 then passed |
| `TestHTTP`, of the documents | It failed 1 of 300 runs on two busy cores: the starved metadata store did not answer, and `curl` does not retry. The config database's test of that name passed 300 of 300 | None here |

The second reader's own tightenings (`bab3673`, `c139ffa`), the seeds' new fault (`14bce60`) and the followers' share in a unit test (`72b9d26`) were then read by someone else, who ran nothing but the suite.
The first two only narrow what is excused, the third replaces a fault that the seeds seldom reached, and the last follows the share that the product now has.

Two end-to-end tests then failed in a full run, and were changed to start their nodes without the race detector. Another second reader judged that.

| Test | Failure | Verdict |
|---|---|---|
| `TestAnOverloadedEtcdLogPushesBackAndThenDrains` | The backlog took 28 s, against 15. It took 19 to 23 s on the idle machine too, with or without the latest changes: with the detector etcd commits 9 MB/s | Right: it bounded speed under the detector. The bound on time is in effect looser, the one on memory is not, and no test now runs an overload of `etcd` with the detector |
| `TestACursorStormHoldsUpNoHandover` | One of a thousand cursors had not moved in a minute, in one run of three on a busy machine | **Rejected, and put back.** New cursors took one commit each, and a caller that gave up joined the queue again at its end. They now [share commits](../cursors.md#a-group-commit-for-new-cursors) |

## Before the release

| Check | Failure | Verdict |
|---|---|---|
| `TestArchivedHistoryOutlivesItsDisks…` | It counted one node's copies, and a false failover on a busy machine added one | The first replacement allowed any extra segment, and was **rejected**. It now allows only a takeover's, and checks every node. An earlier line of that test still assumes that there is none |
| The replica library's `TestChaos` | It hung. A wiped node had lost its membership of the metadata store to a doomed one, so the test then killed three members of five | Right. The test moves the membership back first. I had thought that this takes an absence of 15 s, but any wipe can do it |
| The simulator's wait for a rebuild | Seed 10700002006 of [the sweep](sweep.md#before-the-release) | The first excuse was wider than the guarantees' exception and reached a check of safety, and was **rejected**. The narrower one was accepted |

Five tests then failed in one full run of `8bca06a`'s code, on a machine that had other work at first and may have been slow. The next run, with the machine to itself, passed. That explains nothing, and **none of them was changed or mended**.

| Test | Failure | Likely cause, by reading only |
|---|---|---|
| `TestTheLockAndElectionServices` | A lock was never granted | An earlier call, which the test gives up after 200 ms, made its key after that. Its lease lasts for ten minutes |
| `TestConformance`, always relayed, with the largest batches | Batch 2 came, and batch 0 did not in time | The batches take different connections, and the first was starved |
| `TestMetricsCountWhatHappened` | It waited for exactly two under-replicated segments | A false failover, which its log shows, had added one |
| `TestAReaderOfOneLogCannotStopAnother…` | An append took 2.4 s, against 1 | It bounds a latency in real time |
| `TestAnAccessTokenForEachService` | 7.5 s of processor time, against 6 | Not known |

## The tests of `94f429be` that `378d6628` lacks

A model that wrote none of them compared the 17 tests that are gone with their replacements. It read the four new skips, and each existing test that changed in `15f37286..378d6628`.

| Gone | Verdict |
|---|---|
| `TestStatusNamesEachOfManyLogsOnTheFastRule` | Its finding is gone, but it was the only test of the list that `status --all` prints for a group. **Restored** as `TestStatusNamesEachOfAGroupsLogsIfAskedForAll` |
| `TestAnUpgradeLeavesOnlyTheNamedLogsOnTheFastRule` | The upgrade now does the opposite, which is tested. But nothing gave `--keep-fast`, which scripts may still do. **Restored** as a line of `TestARollingUpgradeGivesLogsTheFourthCopy…` |
| `TestABeginThatNoWitnessHeardOf…`, `TestARestoreWithoutOneMachineFindsASegment…` | Put back and run, both are stuck on all three layouts. They need a begin to commit with the witnesses silent, which `TestTheBeginWaitsForTheWitnesses` now forbids. The replacements check the same entries. **The first no longer requires that the log goes on without `n1`** |
| `TestARestartNeedsNoOperatorOnceThreeNodesHaveShrunk`, `TestACleanStopFirstDoesWithoutAMachineThatIsDead` | **Weaker, as the product is.** Both passed without memos, which is to say through a reboot. Their replacements have memos, and a reboot beside a dead node now waits for a vouch. That is [a known issue](../bugs/restart-beside-dead-node.md), and the price of three voters that stay three |
| `TestACleanStopOutlastsAPauseOfTheOtherVoter` | Moved to five nodes, where a stop still removes a dead member. As strict there |
| `TestALogHasTheFastRuleOnlyIfItIsAskedFor`, `TestARollingUpgradeChangesNoCommitRule` | Mirrored for the new default, with more checks |
| `TestARefusedWriterKeepsItsPlace`, `TestOnlyAComputingJobBorrows…` | Stricter: the same load and bound with no refusal, and no job borrows |
| `TestThisBuildDoesNotJoinTheFirstRelease`, `TestTheSegmentsAloneShutRelease020OutOnce…` | The first is stricter. The second lacks only its half at cluster version 2 |
| `TestAHeldTrimIsNotRecordedWhile…`, `TestALossShutsBuildsOfVersion1Out…`, `TestFindingsCrossBetween…` | They ran at cluster version 1 or 2, or beside a build of those. This build refuses both, which is tested |
| `TestTheReadmeHasThisWholeProgram` | The README now has a part of the program, and all of that part is compared |

Two skips are for builds that `make upgrade-check` supplies, and one is for the run of the client's tests that has only gRPC. The fourth, for a machine without a tmpfs, skips in CI too, where it should fail. It was left as it is.

Of the changed tests, two were weaker: the memory tests that were marked for [a bug](../bugs/ended-calls-keep-memory.md), and have lost their marks again. The others are as strict, or stricter. Three expect an answer that a fix changed: `UNKNOWN` or `Unavailable` for a token that is unheard of or disabled, and an earlier build's refusal of a backup with tags.
