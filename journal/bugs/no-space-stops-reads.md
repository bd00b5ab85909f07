# With no space at all, tail checks and reads stop at the next handover

REC6, a hang. **Partly fixed.**

- **How it showed.** Another program left under 32 MiB on every disk. After a failover or a swap, tail checks and reads waited until space returned. With no byte free, so did reads of old entries.
  It needs no lost node: the first disk to fill starts a handover, and the others fill before its begin. An append then timed out too, since its writer first needs a tail check.
- **Cause.** A tail check needs a sequencer, whose begin was refused below an eighth of the reserve. A read first needs a tail check or the metadata store, which fails on a full disk too.
- **Fix.** A begin and a seal's repair are now refused only by the file system, which is safe since [a failed write no longer spoils its copy](failed-write-spoils-copy.md). A new segment is prepared down to 2 MiB, and below that a swap is refused before it ends anything.
  A successor whose begin fails all the same now *stands in*: it answers tail checks with its boundary, if the old sequencer had published that, until somebody ends it. Nobody does while the store takes no writes.
- **Restarts.** A model testing the core restarted two nodes of three with no byte free, and reads stopped. A member of the store cannot start without a write. One node also exited: after a failed write of `node.json`, even an update that changed nothing wrote it again.
  Such an update now writes nothing, and a node whose start does need a write waits for space.
- **Space held back.** Each node now holds 12 MiB of its reserve in the file `ballast`. When it starts, and when another node is lost, it frees enough of that to have 4 MiB, which lets the store and a handover write.
  That alone was not enough: the members had stopped seconds earlier, when their databases needed another page, and etcd keeps a failed server's files open. So a member also allocates 2 MiB beyond its database, once a minute.
- **Still open.** The other program may take the freed space too, the ballast lasts for about three faults, and it does nothing for segments on a volume of their own. Nor does it restart a member that has used up its own margin. Then two cases remain, both with the sequencer lost.
  - There is no successor, as after the standby's restart, or when a handover began as the disks filled and the node that stands in is the one that is lost. Only the metadata store can name another, and it is on those disks.
  - The seal finds a batch that the standby does not know to be published. If just one survivor has it, no answer is safe without a write: the lost node may have acknowledged it, or may lack it and return in that survivor's place.
    If a majority has it, the lost sequencer could still return and close the segment below it.
- **Why those need space.** Both need a decision that outlasts a restart, and no majority of the disks can save one. In the first case a node might answer by itself with the tail that a seal finds.
  But without the store it cannot know that no successor was recorded, and has answered appends on nodes that it does not reach.
- **Considered again**, after the recorder met the first case with seed 822 and the second with seed 922. Nothing was built, since each short cut can give a wrong tail.
  - *The closed sequencer answers again once the node that stands in is lost.* That node's begin may have committed after all, or another successor's. In seed 822 the two were one node anyway.
  - *A successor stands in at the last published commit point.* The lost sequencer may have acknowledged the next batch before any other node heard of that.
  - *It stands in at the seal's tail if a majority has that.* No later handover may then take the old sequencer's word, which can be lower. That changes a rule of the handover for every node, and those of an older version would not keep it.
- **Tests.** In `test/sim`: `TestASuccessorsBeginMayTakeTheLastOfTheReserve`, `TestTailChecksOutliveTheSequencerOnDisksWithNoByteFree`, `TestReadsOutlastAHandoverThatBeginsAsTheDisksFill`, and three of standing in.
  `TestTailChecksOutliveTheSequencerAndItsStandbyOnDisksWithNoByteFree` and `TestTailChecksOutliveASuccessorThatStandsInOnDisksWithNoByteFree` are marked. `TestReadsAndTailChecksOutlastDisksThatRefuseEveryWrite`, in `test/e2e`, met the bug in one run of five. `spec/successor.pml` has the rule.
  On real disks, `TestReadsOutlastARestartOfAllNodesOnDisksWithNoByteFree`, `TestReadsOutliveTheSequencerAndItsStandbyOnDisksWithNoByteFree` and `TestANodeWhoseStartNeedsSpaceWaitsForIt` are in `test/e2e`. The simulator has no ballast.
  The second of those is marked, since it failed in one run of twenty on busy cores. One survivor still refused a new segment for lack of space, though nothing else was filling its disk. That was not traced.
- **Attack.** Disks were filled during swaps, with stand-ins seen, and the recorder's `no-space` ran twice. Nothing broke. A later run, seed 822, killed a stand-in, and reads waited the 12.5 s until space returned.
- **Cost.** Each node takes 14 MiB more of its disk, of which only 2 MiB come out of the logs' room. A handover may take space that the metadata store would have had. The attempt after a failed begin first makes one more write to the store.
