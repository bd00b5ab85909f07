# The sweep after the new handover

- **Question.** What do 200,000 fresh seeds, ten runs of `verify`, the planted bugs and the models find, now that the known faults are fixed and the handover is one state machine?
- **Answer.** Nothing in the handover's safety. Five faults of the product elsewhere, which are fixed, and six planted bugs that nothing caught. Some failures stand, and are listed.
- **Status.** A record. The failures under "Not fixed" are open.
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

At `fcb78eb`, which has most of these fixes, 35,875 fresh seeds from 10700000000 on had one failure. It is the last row below.

### Not fixed

| Seeds | What happens | Why |
|---|---|---|
| 10500091369, 10500108785, with `-restores 1` | A restored log waits for `accept-loss` | Only one replica still has the last segment, after another was put back to an older disk that nobody refuted. The rebuild wants a majority of files once a segment has committed. To wait is safe, but the check expects the log to go on |
| 10500057091 | The same | The rebuild also finds an older stretch missing, which the guarantees leave out and the check does not. Why it is missing was not traced |
| 10500003216 with `-restores 1`, 10500186153 | A repair or a move takes over 90 s | Both have a repair rate of 1 MiB/s and segments of 2 MiB. The first was still copying at the limit, and the second had 26 MB left |
| 10500130225 | A log is not read through in 20 s | One copy is corrupt, one is cut off, and the third is on a disk that takes 250 ms for each read. The read was still advancing |
| 10500138554 | A probe does not finish in 10 s | Swaps without a pause on slow links. The same node answered 67 appends, 7 tail checks and 7 reads meanwhile. Which of the probe's calls kept timing out was not traced |
| 10500146461 | A node that was to retire is not retiring, after two restores | **Not explained.** It was absent from the second. Asking again after that restore did not cure it |
| 10700082082, at `fcb78eb` | An open segment keeps a replica that is cut off | That replica is also the standby, and its successor cannot be sealed, because nobody can vouch for a third node, of four, that had restarted. **Why not was not traced**, since that restart was six seconds before the cut |

## `verify`

Five nodes on one machine, with the disk rig. No run broke a promise about the order or the durability of entries.

| Commit | Runs | Clean | The others |
|---|--:|--:|---|
| `811789c` | 10 of 5 min | 5 | Five logs could not keep up with the load that they were given: see below |
| `ff8d27e` | 9 of 2 to 4 min | 7 | One could not keep up, at 8,000 a second of 1 KiB with TLS. **Seed 106004 left the `etcd` protocol down for a minute, with three of its four members up** |
| `9099470` | 10 of 2 to 4 min | 8 | The same load could not be kept up with again (107006, stopped before its last checks). In 107001 one plain append to the log with a window of 2 s got `EXPIRED` in under 2 s, 5 s after a clock had been a month ahead. **The cause is not confirmed.** A client keeps a writer that has been idle for half a window, so it may expire after the other half, and `verify` allows that on its idle log but not on this one |

The clean runs of the last row include seed 106004, three with TLS, 30,000 a second of 1 KiB on `quorum` and `striped`, and 100,000 a second of 256 bytes on `quorum`.

**Seed 106004 was the product's fault.** The peer port of an embedded member had no write timeout. A member was cut off under load, the leader's stream to it filled, and the leader then waited for that stream while it applied the member's removal.
It sent nothing to the others until the cut ended. `1d7a24e` gives up after 5 s, as etcd itself does, and its test hangs without that. The metadata store runs the same code.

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
