# The sweep after the new handover

- **Question.** What do 200,000 fresh seeds, ten runs of `verify`, the planted bugs and the models find, now that the known faults are fixed and the handover is one state machine?
- **Answer.** Nothing in the handover's safety. Faults of the product elsewhere, all fixed since, and six planted bugs that nothing caught. Every seed that failed is explained.
- **Status.** A record.
- **Commits.** The sweep was of `811789c`. The fixes are named below.

Everything ran on separate virtual machines of eight cores, whose speeds differed by a factor of three.

## Seeds

210,000 seeds from 10500000000 on. One block of 125 in five had `-restores 1`, and a fifth of the others lose the store by themselves. A seed took 0.64 s of a core on the machine where it was measured beforehand. 42 failed.
A seed replays only at its commit, so each fix was also applied to `811789c`, and the seeds run again there.

| Seeds | What failed | Whose fault | Fix |
|--:|---|---|---|
| 12 | A replica answered that no batch has a committed position | The product's. A stripe's lookup took the segment's length after the segment had been sealed, and got the successor's. The reader fell back on a search, so it lost only time | `3f62dec`. The simulator now refuses a lookup with no length |
| 1 | An accepted loss gave up entries that the disks proved final, though it saved them (10500167684) | The product's. One damaged batch at the commit point hid all the lower ones | `2c652b5` |
| 1 | During a restore, a writer was told that its log does not exist (10500108896) | The product's. One node had recorded a deletion that never happened, and the log's only segment was on a loglet that had not answered | `9c8d9d2` |
| 16 | The status was healthy, with a warning of a dead node, beside a disk that limped | The check's. A disk is slow only beside two faster ones, and the dead node had left one | `fcb78eb` |
| 1 | A rebuild reopened a segment that had been ended (10500085920) | The check's. An earlier restore had ended it by a begin that never committed. The auditor now requires it to end no lower | `fcb78eb` |
| 1 | A log waited for one missing machine (10500196550) | The check's. This is the case that [the rule now leaves out](../one-missing-machine.md), and its excuse never applied | `fcb78eb` |
| 2 | A loss could not be accepted (10500020117, 10500036317) | The check's. A retired machine had no power, and each of its segments cost the operator's ten seconds a timeout | `9099470` |

A run of about 6,000 other seeds beside it found one more of the product's (10600003832): an accepted loss gave up intact entries and saved none, because one round of the rebuild had dropped what another had found. `e421f8a` fixes it.

At `fcb78eb`, which has most of these fixes, 35,875 fresh seeds from 10700000000 on had one failure. It is the first row below.

### The last nine

These were traced afterwards. Each passes at its own commit with its fix applied. Where only a check changed, the run is the same up to the moment at which that check decides.

| Seeds | Cause | Whose fault | Fix |
|---|---|---|---|
| 10700082082, at `fcb78eb` | The standby had not yet heard that a replica had restarted, and its successor named the old process. Nothing replaced it. That seed vouches for no disk, so once the standby was cut off nobody could seal the successor. With vouching it would still have cost the failover without the store, as does a replica that the standby took for down | The product's | `f6e96ed`: the standby records another. The seed does so 50 ms later, and then takes another course, so the proof is the scenario |
| 10500130225 | One copy was damaged, one cut off, and the third gave two or three batches in 250 ms. About half of the reads first waited for the node that was down, since that ranked with the slow one | Both. The read took 61 s, and takes 24 s with the order mended. The log had no intact majority, so 20 s was never promised | `56da6cc`, and `64eead2` allows such a segment one slow operation for each batch |
| 10500146461 | The node had retired in the 9 ms between the end of one restore and the next loss of the store, so no manifest said so. The second restore took it for a dead node in service. The simulator's operator had switched it off, and did not ask again | The check's, and the guarantees did not list it | `6df5f77` asks again, and it retires |
| 10500138554 | The probe had its tail check, its append and that entry within 2 s. But each retry of its read went to the tail of its own time, which grew about twice as fast as the overloaded disks were read | The check's | `be0174c` stops at the tail that the append had shown |
| 10500057091 | Two older segments had been on n1, which was wiped, on n3, whose disk had failed every write to them, and on n2, which missed the restore. No machine that was present had them | The check's. The guarantees leave this out | `6df5f77` reads the disks for such a batch |
| 10500091369, 10500108785, with `-restores 1` | One replica had never had the last segment, and another's `segments` was put back to before it. One file of three was left | The check's: it counted disks, and the guarantees ask for a majority. But see below | `6df5f77` counts files in that case alone |
| 10500003216, with `-restores 1` | 192 MB had to be copied at 1 MiB/s a node, and one node had kept to that rate throughout. The deadline grows with what is owed, but left out the copies of a machine that is cut off | The check's | `87e9ac6` |
| 10500186153 | The plan scrubs the archive every 2 s, which takes turns with the move at 1 MiB/s. It counted as copying, so the nodes seemed to have copied 393 MB where 156 were owed | The check's, and the metric of bytes copied was too high | `87e9ac6` counts the two apart |

Seed 952463, of an earlier run, was the check's: it wanted a status to know of a bad disk in a machine that was away. It fails just before `811789c`, which mends that.

### Found by reading

**A node that could not save its manifest counted as one of the two that must record a log's deletion.** `bd88cfc` fixes it. A failed save still does not hold up the deletion of a node's own trimmed copy, since that is what frees a full disk. The guarantees now say what follows from that.

**A restore did not notice files that were put back alone, and could then lose acknowledged entries.** In the two seeds above nothing had marked the older `segments`: an inventory listed the files that a disk has,
and not those that its record says are gone. No seed had turned that into a loss, but a scenario did. Of three nodes, n2 is down, and the log opens a segment on the others and acknowledges an entry. A second later n1's `segments` is put back,
and the store is lost with n3. Unless a manifest was saved in that second, the log went on from the segment before.
[Such a node now counts as a missing machine](../one-missing-machine.md#copies-that-have-vanished).

### After these fixes

14,100 fresh seeds from 10800010000 on ran at `a3ac192`, a fifth with `-restores 1`. Two failed. Another 8,300 had passed before, on code with none or only some of the fixes.

| Seed | Cause | Whose fault | Fix |
|---|---|---|---|
| 10800021884 | A node that was cut off from the others deleted a trimmed segment of a loglet without members, so only its own manifest had the trim. Its disk was lost with the store, and the log waited for the trimmed entries | The product's | Two nodes must now have saved their manifests first, as for a log's deletion. The seed then takes another course, so the proof is the scenario |
| 10800017025, with `-restores 1` | A successor whose begin never committed was dropped. An intact node has no file of it, yet its record still has the copy, as a deletion just before its power cut would leave it. The restore, with another node's disk lost, made that segment the last, and to its seal both nodes had lost data | The product's | The log waited, and nothing was lost. [Each deletion now saves the record first](../older-parts.md#deletions). The seed passes with that at its commit, but takes another course before the store is lost, so the proof is the scenario |

## `verify`

Five nodes on one machine, with the disk rig. No run broke a promise about the order or the durability of entries.

| Commit | Runs | Clean | The others |
|---|--:|--:|---|
| `811789c` | 10 of 5 min | 5 | Five logs could not keep up with the load that they were given: see below |
| `ff8d27e` | 9 of 2 to 4 min | 7 | One could not keep up, at 8,000 a second of 1 KiB with TLS. **Seed 106004 left the `etcd` protocol down for a minute, with three of its four members up** |
| `9099470` | 10 of 2 to 4 min | 8 | The same load could not be kept up with again (107006, stopped before its last checks). In 107001 one plain append to the log with a window of 2 s got `EXPIRED` in under 2 s, 5 s after a clock had been a month ahead. See below |

The clean runs of the last row include seed 106004, three with TLS, 30,000 a second of 1 KiB on `quorum` and `striped`, and 100,000 a second of 256 bytes on `quorum`.

**Seed 106004 was the product's fault.** The peer port of an embedded member had no write timeout. A member was cut off under load, the leader's stream to it filled, and the leader then waited for that stream while it applied the member's removal.
It sent nothing to the others until the cut ended. `1d7a24e` gives up after 5 s, as etcd itself does, and its test hangs without that. The metadata store runs the same code.

**In seed 107001 the check asked for more than is promised.** The window runs from a writer's last use, which is before the append begins, so the promise is half a window, and `verify` wanted a whole one on that log. A test in virtual time
shows such an expiry with no wrong clock. The run's history was not kept, so it is not known that its append had waited for the half. The same test found a way to break the real promise: a busy writer sent new appends
under an identity that was about to be forgotten, and they expired at once with the older one. In both clients they now wait for the next identity (`9670776`).

**The loads that were too high** were my choice. With no fault but a wrong clock, 20,000 and 30,000 a second of 1 KiB on `etcd` failed in the same way. So did the default load with TLS on one machine, whose disk took 9 ms for a sync where the others took 0.2 to 1.1.
The runs at 50,000 and 100,000 a second of 1 KiB fell behind too, and filled their machines' disks. But two things there were the product's. Overloaded on `etcd` with TLS, three nodes reached 1,144 to 1,332 MiB, against a bound of 1 GiB.
And at 30,000 a second of 1 KiB on `etcd`, some writers had not been flushed a minute after the load had stopped. [The first is etcd's mapped file, and the second was its compactions](../etcd-members.md#compactions-that-never-ended).

## Planted bugs

All 198, with `-quick`, and without their twins in the models, which `make spec` checks. 500 seeds caught 85, the scenarios 82, `verify` 10 and the databases' tests 14. Two did not build at that commit, and were run later: a scenario caught one. So six got through:

| Bug | Why | Now |
|---|---|---|
| `tail-from-earlier-round` | Rounds overlap, so its scenario's later check had a round of its own | The scenario also runs with every round taken (`0568109`) |
| `deletion-does-not-seal` | Its scenario's deletion now failed anyway, for want of two nodes to record it | The node reaches those |
| `lost-batch-without-entries-is-not-given-up` | Its scenario passed with the batch still in the chain | It looks at the chain |
| `empty-node-is-the-whole-cluster` | A second guard masked it | The bug removes both |
| `member-runs-on-anothers-data` | 20 s of `verify` missed it, twice | A test of its package catches it. Those now run when nothing else has caught a bug |
| `slow-stripe-server-gets-more-stripes` | It is new, and no scenario notices it | The same |

`9bf1a6a` has the other changes, and each of the six now fails its test. The bugs of `969ebed` that are gone were in the readers' tree, and went with it.

## The models

`make spec` passes: 22 configurations hold, and the other 90 break as they should.

## Before the release

11,500 seeds from 10700000000 on ran at `e2cd76a`, after [the last changes to failovers](../failure-detection.md#what-followed-the-pause). Those numbers had been used before, but a seed is another run on other code. Two failed, neither in safety.

| Seed | Cause | Whose fault | Change |
|---|---|---|---|
| 10700002006 | A node deleted two copies while its record could not be saved, and then lost power. So a restore had two missing machines, and waited | The check's. The guarantees list the case | `b006cee` excuses just that |
| 10700007133 | The plan scrubs the archive every 2 s, and a move takes turns with that. The deadline allows a turn for each MiB, and the chunks were smaller. With more time the move finished | The check's | None, so the seed still fails there |

Six planted bugs of the handover and the stripes were tried again at `785199e`, and each was caught. The rest were last run at `811789c`.
