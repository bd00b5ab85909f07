# What 0.1.0 admitted, and what became of it

The documents and the journal of `66ff66f` listed many limits. A review took each as a possible bug. Those that were have a page in [the index](../README.md#the-bugs), which says whether they are fixed.
The numbers are the review's, and the pages give them as A1.17 and so on.

| No. | The limit | What became of it |
|---|---|---|
| 1.1 | One older disk, from when others were down | [A bug](../bugs/older-disk-decides.md) |
| 1.2 to 1.4 | One disk loses its last writes | [A bug](../bugs/disk-loses-last-writes.md) |
| 1.5 | Refuted disks count if all replicas answer | [A bug](../bugs/unvouched-disk-decides.md) |
| 1.6 | A replica and a witness go back together | Two disks, so beyond the promise. Evidence that any node in reach still has is now used |
| 1.7 | The same windows in Raft | [A bug](../bugs/raft-member-loses-last-write.md) |
| 1.8 | An operator's own etcd goes back | [A bug](../bugs/own-etcd-goes-back.md) |
| 1.9 to 1.11 | A token lands twice after the window, or after a loss | [A bug](../bugs/late-retry-lands-twice.md) |
| 1.12 | A loss forgets a fence | [A bug](../bugs/loss-forgets-fence.md) |
| 1.13, 1.26 | A late change reaches the next log, or revives a cursor | [A bug](../bugs/late-change.md) |
| 1.14 | `accept-loss` drops intact entries | [A bug](../bugs/loss-drops-intact-entries.md) |
| 1.15 | A restore without two machines moves unproven entries to a file | No fix is possible: those two may hold a successor that gave the positions to other entries |
| 1.15 | The last batch before a segment whose first batch is damaged goes to a file | Not a bug: only that batch said where its predecessor ended, so nothing proves the entries final. The operator names them, and they are saved |
| 1.15 | A segment that was kept from a remnant begins earlier in the chain than it did | Not a bug: its start was lost with its first batch. An accepted loss changes bounds, and each position that it gains gives `LOST` or `TRIMMED` |
| 1.15 | That file is the only copy of its entries, and goes with its disk | Not a bug: the operator has given them up, and is told where they are. The runbooks now say to copy it before a disk is replaced or a machine wiped |
| 1.15 | A cluster accepts the loss of a log's end twice, all its machines are lost, and a restore from an older backup within about two days goes on below its last positions | [A documented limit](../bugs/two-restores-one-position.md), which no restore can fix: nothing that is left says how many losses there were, and each must take the log further than any appends could. The positions differ, unless the two go on at the same one to the second |
| 1.16, 1.17 | A restore undoes trims and cursors | [Two](../bugs/restore-undoes-trim.md) [bugs](../bugs/restore-loses-cursors.md) |
| 1.18 | The last member's disk lacks changes | No fix is possible: one member of three need not have had a write. Entries are rebuilt from the disks |
| 1.19 | A restore in the first moments forgets a log | [A bug](../bugs/restore-forgets-first-log.md) |
| 1.20, 1.21 | Three machines hold all of some segment; an archive is one copy | Not bugs: no majority survives, and archiving without a mirror asks first |
| 1.22 | An archive's owner | [A bug](../bugs/archive-ownership.md) |
| 1.23 | An operator's untrue word | No fix is possible: it is asked for only where no node can know |
| 1.24 | A diverged replica answers until the next check | Not a bug: no crash, pause or cut makes a replica diverge, only a state machine that breaks its contract, or bad memory. To catch that before an answer, each would have to wait for other replicas, and a lone one could give none |
| 1.25 | The furthest replica is not chosen | [A bug](../bugs/replicas-one-entry-apart.md) |
| 1.27 | An entry's time stands still | Not a bug: it would otherwise fall, or rest on one clock |
| 1.28 | `status` is wrong | [Two](../bugs/status-false-outage.md) [bugs](../bugs/status-before-audit.md) |
| 2.1 | The store shrinks to two voters | [Two](../bugs/store-shrinks-to-two.md) [bugs](../bugs/three-nodes-shrink-to-two.md) |
| 2.2, 2.3, 2.8 | Waits for an operator | Not bugs: in each the disks may be those of a history that lost an entry, and a wait is better than a loss |
| 2.3 | A repeated restore without one of five machines may ask for `node vouch`. A node that has missed a restore refuses its backup once they have no log in common. `take-archives` must be given again for an archive that the log moves to later | Not bugs: each waits or refuses, destroys nothing, and says what to do |
| 2.3 | A retirement that ends during a restore reaches the manifests up to 10 s late | Not a bug: [the guarantees](../../docs/guarantees.md) say that a restore may forget one that had only just ended. It then waits for that node, and loses nothing |
| 2.4 | A swap's new machines are lost | [A bug](../bugs/successor-lost-in-swap.md) |
| 2.5, 2.7 | Full disks | [Two](../bugs/no-space-stops-reads.md) [bugs](../bugs/repair-takes-last-space.md) |
| 2.6 | A failed write spoils a copy | [A bug](../bugs/failed-write-spoils-copy.md) |
| 2.10 | A log whose only copy is on a hung disk waits | Not a bug: it has no majority |
| 2.11 | A member whose etcd ports alone are cut keeps its seat | [A bug](../bugs/mute-member-keeps-seat.md) |
| 2.12 | A node that reaches neither the sequencer nor the store reads nothing | Not a bug: it cannot know that the log has not been deleted, and its name given to another, so any entry might be a wrong answer. A client goes to a node that does reach one of them |
| 2.13 | A reader never catches up | [A bug](../bugs/reader-never-catches-up.md) |
| 2.14 | A client of several logs goes back and forth when no node reaches them all | Not a bug: it costs seconds, and no log starves. A log's sequencer reaches a majority, any two majorities share a node, and a client moves to the one that it left longest ago. `TestAClientThatGoesBackAndForthServesEachOfItsLogs` has a ring of five |
| 2.15 | A sequencer that is slow only to receive stays | [A bug](../bugs/slow-to-receive.md) |
| 2.16 | A request waits unread | [A bug](../bugs/request-waits-unread.md) |
| 2.17 | A starved store answered nothing for a minute | Not a bug: nodes that hardly run are not up, and nothing keeps the store down afterwards. Five that shared one core with 150 busy loops took 39 and 56 s over a change, and the next within a second of the loops' end. [Earlier runs](../metadata-timing.md#a-starved-store) agree. Slow syncs did keep it down, which was [a bug](../bugs/only-fsync-slow.md) |
| 2.18 | Whoever may append to a database's log can stop its replicas | [Open](../bugs/appender-stops-replicas.md). That grant can as well delete every key. A replica must stop on a command that it does not know, or it would diverge. `TestNoAppendEndsADatabase` shows that no grant on the database allows it, and that `db skip` mends it |
| 3.1, 3.2 | etcd's mapped file, and its memory | [Two](../bugs/mapped-file-read-fails.md) [bugs](../bugs/etcd-overload-memory.md) |
| 3.3 | The memory guard outside Linux, in an embedded node, and with 15,000 gRPC connections | Not bugs. Outside Linux it does not know which socket holds most, but still closes connections until the memory is back: `TestMemoryThatNoEstimateSeesIsStillWonBack`. Production is documented for Linux alone. A program that embeds a node and sets no limit has none to keep. Connections that do not fit are closed as promised, and retry |
| 3.4 | The config database's quota can be passed | [A bug](../bugs/quota-in-flight.md) |
| 3.5 | Seven leaks | Not bugs: none changes an answer, and nothing promises that space. Copies that no description names, those on a machine that missed a restore and the old cluster's snapshots are kept on purpose, since a node cannot know that they are not the last. An archive's part and an empty prepared file take a crash in one moment, and cost one each. A wedged member's files go when its process ends. Only the names of deleted logs grew with what clients do, and [they are now bounded](../bugs/unbounded-logs.md) |
| 3.6 | `--retain-bytes` is passed by a third | Not a bug: it says how much is kept at least, and is no quota. [The excess is documented](../../docs/production.md) for sizing the disks |
| 3.7, 4.8 | The cost of one lookup on `etcd`; no encryption at rest and no audit log | Not bugs: nothing promises otherwise |
| 4.1 | A revoked token at a node that is cut off | [A bug](../bugs/revoked-token-at-cut-off-node.md) |
| 4.2 | A restore and `access confirm --all` bring revoked tokens back | [A bug](../bugs/restore-revives-token.md) |
| 4.3 | No quota of bytes; no bound on connections and handshakes | [An open bug](../bugs/appender-fills-disks.md), and [two](../bugs/principal-takes-every-connection.md) [fixed ones](../bugs/idle-strangers.md). The rest is load, as in 4.4 |
| 4.4 | Floods within a share raise another log's p99 | Not a bug: the other log is still served. The worst p99 was 79 ms on 24 cores, and 37 times the calm one on four, and no latency is promised under a flood |
| 4.5 | Callers who share a principal hinder each other | Not a bug: what is promised holds between principals and between logs, and they are `REFUSED`, never answered wrongly |
| 4.6 | A client certificate's expiry does not end a database's stream | [A bug](../bugs/expired-certificate-keeps-stream.md) |
| 4.7 | A retired machine's key | [A bug](../bugs/retired-key.md) |
| 4.9, 5.3 | A frozen reader's connection; four seeds of a scenario | Fixed before `66ff66f` |
| 5.1 | Five tests failed in one run | [Traced](suite.md#fourteen-that-failed-now-and-then) |
| 5.2 | Seed 10700007133 | [A bug](../bugs/scrub-starves-repair.md) |
| 5.4 | Seeds that were never traced | [Each whose number was kept is now traced](#the-old-seeds) |
| 5.5 | Five runs of `verify`, with inferred causes | Their evidence is gone, and real processes do not replay. The cause that was inferred for 30017 is fixed, and has a test. That of 31016 and 51031 is 2.1. The second stream that 51044 and 20118 are blamed on [no longer exists](../client.md#the-writer-that-hung-after-a-failed-send). `verify` and the recorder still fail on any such wait |
| 5.6 | `EXPIRED` within 2 s, in one run of `verify` | Its history is gone too. Half of the window is what is promised, and [the one way that was found to break that](sweep.md) is fixed. The recorder checks it, as G7 |
| 5.7 | A watch that a leap passed | Fixed before `66ff66f`, with `TestALeapCancelsEveryWatchFromBeforeIt` |
| 5.8 | Three tests that failed once | [Not reproduced](suite.md#four-more-under-the-race-detector-on-two-cores), and their output was not kept. The one traced cause of `TestHTTP`'s failures is a starved store, 2.17 |
| 5.9 | A SIGBUS whose stack was not kept | It came on a dead disk, and etcd's database is the only data that a node maps, so it is [3.1](../bugs/mapped-file-read-fails.md) |
| 5.10 | Stalls of up to 4.3 s, and false failovers | Not bugs: each is within the 10 s of promise 6, and a false failover costs one handover |
| 5.11 | The run at full size was not read back | Not a bug, but a measurement that is [still to be made](../README.md#what-is-left-open) |
| Seed 201660 of `bc7cbdb9` | The model of the `etcd` protocol has two vouched members that lack the last write | A fault of the model. n1 lost only its last moments, which the floors cover. The one count that its disk lacked was of a run on a yet older copy, which had been refuted at once. A crash loop then rightly forgot that boot. The model now asks only of the boots that the disk must keep, and the seed passes |
| A lead | A polled connection's `link.raw` is nil after `detach` | Not a bug: from then on TLS calls only the link's `Read` and `Write`, which go to the poller, and `hangUp` tests for nil |
| A lead | `node list` calls a learner a member, and two of the first three died just after two had joined | Not a bug: [a member](../../docs/glossary.md) is a voter or a learner, as in etcd. `status` is unhealthy until five vote, so `status --wait` is what says that two may be lost |
| A lead | A Raft leader skips its ticks while it [applies many entries](../bugs/member-panics-at-restart.md) | Not a bug: etcd ticks on the goroutine that handles Raft's output, so it never ticks during one anyway. A tick is lost only if it falls as the output is handed over, and the entries themselves keep the followers from standing |
| A lead | The node that is asked to rescue a broken log treats its segment as working | Not a bug: it waits 200 ms for a drain and then seals, and its guards are old replicas, most of which the seal needs anyway. The tests of [the slow uplink](../bugs/slow-uplink-stops-log.md) take that path |
| A lead | A `CreateLog` that was given up lands after a `DeleteLog` has found no log | Not a bug: its outcome was unknown, and the promise is for a call that has had its answer. It makes an empty log, and takes nothing away |
| A lead | A recipe's lock that was given up lands after its caller has deleted the absent key | Not a bug: a call that fails may have been granted the lock, so its caller must try again or revoke the lease, as in etcd |
| A lead | `db skip --force` names a position from which no replica can replay | Not a loss: the replicas stop and say so, the log and the snapshots stay as they are, and that skip [can be skipped](../../docs/replica.md#an-entry-that-no-replica-can-apply) |
| A lead | `Last(n)` with a `To` before the last gap | [A bug](../bugs/last-meets-earlier-gap.md) |
| A lead | A replica is paused just before its snapshot is renamed | [A bug](../bugs/overtaken-snapshot-lacks-files.md) |
| A lead | An import whose revision is beyond the microseconds is lost | [A bug](../bugs/revisions-reused.md) |
| A lead | With an own etcd, a node that was not restored reads the store before it has been filled | [A bug](../bugs/new-disk-reads-unfilled-store.md) |
| A lead | Unrelated clusters are not told apart once a node's ancestors are unknown | [A bug](../bugs/unknown-ancestor-merges-clusters.md) |
| A lead | With an own etcd, a node that had missed a restore made another exit as unrelated, until that was started after the rest | Not a bug: the order matters only if the two name no common ancestor, and a third node names one of each. Until that has spoken they are just like [two clusters](../bugs/emptied-nodes-pass-for-intact.md). The refusal adds nothing to the ancestors, and the next start succeeds: `TestWhichInputsMakeOneLine`. Why that node knew so few was not traced |
| A lead | Of a segment that is whole in two archives, a backup from before its move keeps the old one | [A bug](../bugs/restore-keeps-damaged-archive.md) if that one is damaged. Otherwise the chain names an intact copy, and the move goes on if a manifest or a later segment tells of it |
| A lead | One empty archive among two `--archive` holds up the logs of the other | Not a bug: a directory [looks empty until it is mounted](../bugs/restore-from-unmounted-archive.md), and may have later segments of those very logs. `status` says to mount it or leave it out. `TestARestoreFromTwoArchivesAloneWaitsForBoth` |
| A lead | `take-archives` missed an archive that the log was not using at that moment | [A bug](../bugs/take-archives-misses-destination.md) if segments had already been sent there, and otherwise as in 2.3. Which of the two was seen is not known |
| A lead | Checkpoints, which `--retain-bytes` does not count | [An open bug](../bugs/checkpoints-pass-retention.md) |
| A lead | If every machine is lost, and the backup is older than the last restore, the lost cluster's database snapshots are refused | [A bug](../bugs/lost-clusters-snapshots.md) |
| A lead | With certificates, a restore whose initial members include a retired node never begins | Not a bug: [a retired machine's key opens nothing](../bugs/retired-key.md), and a restore takes all its initial members. The others' logs say why they wait, and a restore without it loses nothing: `TestARestoreThatNamesARetiredInitialMemberSaysSoAndBeginsWithoutIt` |
| A lead | A snapshot of files fails if it is written again at the position of one of the newest two | Not a bug: an ordinary snapshot has the position of its own claim, which no other has. One at a gap is begun only while the store has none at that position. So the failure takes another replica's landing there meanwhile, which is what its message says. It replaces nothing, and the next round finds the other's, which has the same state |
| A lead | The check of a disk that comes late to a restore passes if no peer answers | [A bug](../bugs/live-disks-take-rehearsals-keys.md) |
| A lead | A restore stops if every disk that recorded a deletion was replaced while one node was down | [An open bug](../bugs/namesake-stops-restore.md) |

## The old seeds

A seed replays only at its commit, so each was run there, and failed as it had. The numbers of the other seeds that 5.4 counts were never written down.
Six more are traced in [the seeds of restores](../restore-seeds.md#six-seeds-of-647500).

| Seed | Commit | Cause | Outcome |
|---|---|---|---|
| 11601833 | `29dd59f` | A deletion waited for a silent standby, the store filled meanwhile, and it then sealed the log | Fixed in `aa01a64` |
| 12516411 | `29dd59f` | A reader was told `TRIMMED` with a trim point that a read ahead had met, and that it had since reached | Fixed in `80c2b27` |
| 14102901, `-restores 1` | `29dd59f` | Two members of the `etcd` protocol both got older disks in a restore, while the other three nodes stayed down | Two disks, as in 1.6 |
| 12301602 | `29dd59f` | A swap's new sequencer and most of its new replicas were lost | [2.4](../bugs/successor-lost-in-swap.md) |
| 13003038 | `29dd59f` | The plan's deduplication table of 4 KiB was full, and refused new writers | The check's fault: that refusal is promised |
| 4353246 | `929951a` | After a power cut, a bit flipped in the only write of two copies, and a seal took that for a tear. Without those two flips it finds both batches. It had passed only because an unrelated fix changed its course | Like seed 4275932, [fixed by a checksum in each sector](../disk-format.md#a-checksum-in-each-sector) |

## Not settled

These have not been fixed, or shown to be no bugs. They have no marked tests.

- **Left by the fixes to late disks.** A holder that was away during a trim or a deletion [still sets those batches aside](../bugs/ring-keeps-deleted-entries.md), so `given-up list` shows them. In a log that is recovering, `accept-loss` finishes copying a damaged segment though a late node comes up that the segment does not name.
- **Seen once, in a random story of two restores.** Two entries were blocked, and returned later. An empty segment on absent nodes probably explains it.
- **Seen by the recorder, on a line of work after 0.2.1 that was not kept.** In `quotas` a node crashed, and in `slow-disks` a node kept reporting a hung fsync. Neither's evidence is left, and nobody knows whether 0.2.1 has them.
- **Seen once, under the race detector on a swamped machine.** In `TestEntriesThatReturnAfterAnAcceptedLossCanBeSavedUntilTheyArePurged`, `accept-loss` on `etcd` was refused for a minute, just after a learner had been added and removed. The test now logs the refusal, and eight more runs passed.
- **Seen once, as the disk filled.** The late swap of `TestASwapOrMigrationThatWasGivenUpUndoesNoLaterOne` got `UNKNOWN`, where the test expects `STALE`.
- **Seen once, in seed 50000003722 with `-restores 1`.** The only disk with an uncommitted begin was wiped during a restore, and the log stayed read-only. The seed now takes another course, and four scenarios did not reproduce it.
- **Seen in eight runs of nine, with no control.** A new cluster whose initial members run both 0.2.0 and this release is not founded. An upgrade is not affected.
- **Seen once, beside the rest of CI.** In `quorum`'s `TestConformance`, two of five replicas lost their connections in a burst that takes 1 s alone and had taken 9. The test now has the first call on its cores. That starvation broke the connections is an inference.
- **Seen four times within 40 s, with over 500 threads waiting for 32 cores.** `verify`, under swap storms and flickering links, found no service for 11 to 14 s. It was not repeated on a quiet machine.
- **Seen twice more on swamped machines.** `TestEveryKindOfFaultHasATurn` found no service for 11 to 23 s, with 300 threads waiting. Under the race detector on three cores, `TestAClusterKeepsItsPromisesThroughFaults` found none for 10.9 s, and its nodes said that they could not keep up. Its load had gained shards and compression, and it now gets more cores. The first [also fails on six cores](slow-settling.md), where a member of the `etcd` protocol starts too slowly.
- **Seen once.** Netty reported a leaked buffer in the Java client. It did not recur with every buffer tracked.
- **Seeds 550000008210 and 550000010764.** In each, [a restore waits for an answer](seeds-of-0.3.0.md#on-the-final-build) that the simulated operator does not give. Nobody has judged whether the question was due.
- **Old failures whose evidence is gone:** 5.5, 5.6 and 5.8.
- **Seen once, in story 18 of `test/restores`, on a busy machine.** It failed in its last restore, after a log had gone on, apparently in a wait of two minutes. Its message was not kept, and 14 later runs passed.
- **Seen once, in CI.** `TestStories` failed after 157 s, and its message was not kept. [Later runs](../steady-gate.md#failures-and-their-causes) did not repeat it.
- [The leads of the third check](promises-a-third-time.md#leads).
- **Seen once, in [the last check](promises-once-more.md).** `busy-blackout` broke B14 by 0.9 s on shared cores. `TestChaos` in `replica` did not resume after a wipe, on four busy cores, and its seed is lost.
  After a swap from five replicas to three, the old segments kept `node retire` waiting. A swap that lost two of five nodes stopped its log, probably as in [this bug](../bugs/successor-lost-in-swap.md).
- **Seen once, in a draft of a test.** A lone embedded member was closed just after it had first started, and took no write for a minute after its restart.
- **Seen once, by a model testing the database.** Two replicas that were paused through a loss served and logged nothing for a minute after they were resumed. Nobody recorded whether they were alive. It did not recur in about 85 more losses, 12 of them with 16 paused followers each.
- **Two scenarios of lossy links** fail under `fast` if the simulator's founders also wait for their first count. That was not traced.
- **Seen by a model testing the clients.** After a restore from older disks, 6 of about 900 appends by idle writers failed with "epoch is beyond the latest". The client of `94f429be` had none in 440. It was not traced.
- **By reading.** A log that has lost its end below cluster version 5 calls no roll before `accept-loss`.
- **By reading.** In the Kafka gateway, a refused batch may race the writer of its notes, and use up the tokens of its retry. No run has shown it.
