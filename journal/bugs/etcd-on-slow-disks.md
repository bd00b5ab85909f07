# While every disk is slow, a log on `etcd` answers no read for over 10 s

Found later, an outage. **Partly fixed.**

- **How it showed.** In the recorder's `slow-disks`, seed 11, with every fsync at 250 ms and the machine busy, two reads waited 10.4 and 10.8 s. On an idler machine a steady load shows it at 500 and 800 ms, and not at 250.
  Appends waited too: 13 s on `etcd` with seed 713, and 11 s in an earlier run that was not traced. Since the fixes below, seeds 713 and 5 hold.
- **Cause.** The embedded etcds' timeouts did not grow with the disks' latency, as [the others did](all-disks-slow.md).
- **Fix.** [They do now](store-on-slow-disks.md).
- **Second fix.** A slowdown took three fsyncs to measure, by when the loglet had counted as stalled, and a read waited for the handover. Nodes with a member now report it [after one](only-fsync-slow.md).
  A member also committed its database back to back, and reads and applies nothing during a commit. While disks are slow it now rests three times as long as a commit takes, also between the parts of a compaction.
- **Third fix.** At 250 ms the recorder's appends waited 11, 13 and 16 s, in three runs. The timeouts had grown by a third, a read of the store took longer than that, and so handovers failed.
  A request now gets twelve syncs for each second of its timeout. Seed 713 then held, in one run, with a longest wait of 8.1 s.
- **Fourth fix.** At 800 ms the test failed in 4 of 6 runs before the second fix, and in 1 of 4 after it, with no handover. A read of a whole log was several linearizable reads in a row, and each waited for the members' syncs.
  A client asks only for committed batches, which never change, so any member that has them now answers. The test then held in 6 runs of 6.
- **What is left.** The longest read in those runs still took 8.8 s, which was not traced, so the test stays marked. Handovers are as slow as before.
  Nor are appends at 250 ms cured. With seed 1112, on 8 cores that two other clusters shared, a log spent 10 s on `etcd` and answered about 500 of the 2,000 appends offered each second.
  A backlog grew, and light clients waited up to 11.7 s. That was seen once: with the cores to itself the same seed held, with a longest wait of 9.2 s. The marked test shows only the reads.
- **Tests.** `TestALogOnEtcdIsReadWithinSecondsWhileEveryDiskIsSlow`, in `test/e2e`, is marked. `TestAReadOutwaitsEverySyncThatCanHoldItUp`, in `internal/meta/etcd`.
- **Cost.** See the other pages. While most syncs take over 83 ms, compactions take four times as long, and a store without a majority is reported later.

**Milder disks show it too.** With 60 ms added to each sync, logs on `etcd` took 19 to 26 s to serve after a restart of all five nodes, in four runs of four of `94f429be`. Their handovers time out and begin again, and no timeout stretches below 83 ms.
Having members rest between commits from 10 ms on gave at most 15 s. That is only part of a fix, and is not merged. `TestNodesWhoseSyncsTake60msAnswerRightlyAndRecover` judges only the answers there.
