# The promises, for 0.3.0

A model that wrote none of the system added [the new promises](../../test/promises/README.md#v-promises-that-are-new-in-030) to the list, and checked records of clients under load and faults against it. It had seven cores of a busy machine, and the nodes' data was in memory.

**No record shows an acknowledged entry lost, moved or duplicated, a ghost, or a stale tail.** The bound of 10 s on a wait was missed in five scenarios. Four of them held when they had the cores to themselves. [The fifth](#what-broke) did not.
One sentence of the guarantees promised too much, and has been corrected.

## Each promise

The numbers are those of [the list](../../test/promises/README.md). *The second checker* is another recording client, which is not in this repository: [see below](#a-second-checker).

| Promise | How it was checked | Result |
|---|---|---|
| An acknowledged append stays where it is: B1, B2 | Every run of both checkers | Held |
| There is one log, and a token lands once: B3 to B6, G4, G5, C6 | Every run, and `expiry` | Held |
| A tail check is up to date: B7, G8 | Every run | Held |
| An append is never dropped or partial, and a seal is exact: B9 to B12, G10, A1 to A10, A15, C1 to C5 | Every run | Held, but for appends that were still unanswered when one `blackout` had filled its disks |
| Empty and older disks: B17, G12, V4 | `disks` and `stale-disks`, with memos and without, and the second checker | Held |
| Two disks go back: V1, V2 | The second checker | Nothing was lost unnoticed. Two replicas that go back can stop the log |
| Three disks or four go back: V3 | A script that puts back the files of four nodes while the sequencer is paused, with memos and without | The log waited, and kept the entry |
| Restarts beside a dead node, and witness nodes: V5, V6 | `attrition`, the second checker on three and four nodes, and the scripts | Held, but for the wait in `attrition` |
| No outage while the majorities live: B8, B13, B14, G14 to G16, G19, G20, G22, A11, M4 to M6, M9, P10 | The scenarios that name them | **Missed by 1.2 s** in `attrition`. Others missed it on starved cores only |
| A reader catches up, and reads in stripes: B15, V10 | `catch-up`, the heavy followers of every run, and a script | Held |
| Restores: G13, V14 | `restores`, the scripts and a test | No entry was lost |
| `status` is true and prompt: G18, M1, M2 | Every run | Broken on starved cores only |
| Late changes, and proxies that repeat: A17, V12 | `late-changes`, and a script with HAProxy | Held |
| Upgrades: G27, V9, V17 | `upgrade` from 0.2.1, and a script from 0.2.0 by way of it | Held |
| Tags and compression: H1, H2, V8 | Most runs of the recorder, and two of the second checker | Held |
| Copies and promotions: K1, K2, V13 | `copies`, the scripts and two tests | Held |
| Quotas and many logs: Q1, Q2, T1, P2, A12, A16 | `quotas`, `tenants` and the scripts | Held |
| Strangers: S1, S3, S4 | `strangers` | Nobody got in |
| Copies of a disk, and wrong clocks: V7, V11 | One script each | Held |

## The recorder

All its scenarios ran, in 47 runs. *Shared* means two runs at once on the seven cores, beside up to three other clusters and some builds.
Each scenario that missed a bound was run once more on the same seed, alone, to tell the system's waits from the machine's. Both runs are listed.

| Commit | Scenario | Seed | Memos | Cores | Faults | Swaps | Entries | Result |
|---|---|---|---|---|---|---|---|---|
| a9b093f0 | `stale-disks` | 7202 | no | shared | 3 | 84 | 318,901 | Held |
| a9b093f0 | `disks` | 7201 | no | shared | 7 | 119 | 517,142 | Held |
| a9b093f0 | `mixed` | 7203 | yes | shared | 39 | 109 | 1,134,990 | Held |
| a9b093f0 | `disks` | 7204 | yes | shared | 7 | 123 | 565,847 | Held |
| a9b093f0 | `stale-disks` | 7205 | yes | shared | 3 | 85 | 325,014 | Held |
| a9b093f0 | `attrition` | 7206 | yes | shared | 2 | 103 | 355,639 | **Broke** G14, 3 times, up to 11.8 s |
| a9b093f0 | `upgrade` | 7208 | yes | shared | 23 | 166 | 211,944 | **Broke** A5, A6, C3: the recorder's mistake |
| a9b093f0 | `restores` | 7207 | yes | shared | 3 | 127 | 288,026 | **Broke** B8 and G14, 1,042 times, up to 13.5 s |
| a9b093f0 | `copies` | 7209 | yes | shared | 24 | 133 | 194,807 | Held |
| a9b093f0 | `mixed` | 7210 | no | shared | 31 | 89 | 1,001,452 | Held |
| a9b093f0 | `attrition` | 7212 | no | shared | 2 | 120 | 369,033 | Held |
| a9b093f0 | `pairs` | 7211 | yes | shared | 7 | 200 | 675,910 | Held |
| f4491e36 | `upgrade` | 7208 | yes | shared | 22 | 148 | 295,303 | Held |
| f4491e36 | `shutdown` | 7213 | no | shared | 3 | 139 | 426,998 | Held |
| f4491e36 | `late-changes` | 7214 | yes | shared | 6 | 129 | 249,670 | Held |
| f4491e36 | `expiry` | 7215 | yes | shared | 7 | 150 | 205,731 | Held |
| f4491e36 | `tenants` | 7216 | yes | shared | 11 | 74 | 238,865 | **Broke** G14 once, 10.4 s; M2 once, 5.3 s |
| f4491e36 | `drains` | 7217 | yes | shared | 16 | 182 | 489,594 | Held |
| f4491e36 | `lasting` | 7218 | yes | shared | 9 | 227 | 959,396 | Held |
| f4491e36 | `slow-disks` | 7220 | yes | shared | 6 | 57 | 453,910 | Held |
| f4491e36 | `blackout` | 7219 | no | shared | 3 | 10 | 1,792,217 | **Broke** B8, B9, B14, G14, G18, M2: the disks filled |
| bab35e25 | `no-space` | 7222 | yes | shared | 5 | 86 | 67,382 | Held |
| bab35e25 | `rings` | 7221 | yes | shared | 6 | 95 | 799,447 | Held |
| bab35e25 | `full-disks` | 7223 | yes | shared | 1 | 68 | 457,555 | Held |
| bab35e25 | `full-etcd` | 7224 | yes | shared | 1 | 70 | 130,698 | Held |
| bab35e25 | `pending-swap` | 7225 | yes | shared | 5 | 32 | 1,427,143 | Held |
| bab35e25 | `quotas` | 7226 | yes | shared | 16 | 417 | 294,199 | Held |
| bab35e25 | `catch-up` | 7227 | yes | shared | 1 | 66 | 740,081 | Held |
| 248db332 | `strangers` | 7229 | yes | shared | 4 | 69 | 280,965 | **Broke** G14, 44 times, up to 14.8 s; G18; M2 |
| 248db332 | `limping` | 7228 | yes | shared | 8 | 100 | 682,183 | Held |
| e9bba748 | `calm` | 7230 | yes | shared | 0 | 323 | 673,626 | Held |
| e9bba748 | `self-test` | 7231 | yes | shared | 1 | 90 | 100,987 | Held. All 61 falsifications were caught |
| e9bba748 | `blackout` | 7219 | no | alone | 3 | 61 | 2,722,437 | Held |
| e9bba748 | `restores` | 7207 | yes | alone | 3 | 201 | 269,917 | Held |
| e9bba748 | `attrition` | 7206 | yes | alone | 2 | 175 | 362,794 | **Broke** G14, twice, up to 11.2 s |
| e9bba748 | `strangers` | 7229 | yes | alone | 4 | 166 | 258,295 | Held |
| e9bba748 | `tenants` | 7216 | yes | alone | 13 | 174 | 165,906 | Held |
| e9bba748 | `overload` | 7233 | yes | alone | 1 | 19 | 42,322 | Held |
| e9bba748 | `busy-blackout` | 7232 | yes | alone | 3 | 29 | 1,278,502 | Held |
| 60ecade7 | `stale-disks` | 7242 | yes | two at once | 3 | 93 | 304,962 | Held |
| 60ecade7 | `disks` | 7241 | no | two at once | 9 | 160 | 514,406 | Held |
| 60ecade7 | `upgrade` | 7244 | yes | two at once | 23 | 178 | 276,395 | Held |
| 60ecade7 | `mixed` | 7243 | yes | two at once | 38 | 148 | 902,525 | Held |
| 42ccff42 | `restores` | 7245 | yes | two at once | 3 | 167 | 269,063 | Held |
| 42ccff42 | `drains` | 7246 | no | two at once | 18 | 224 | 394,332 | Held |
| 42ccff42 | `catch-up` | 7248 | yes | two at once | 1 | 70 | 735,382 | Held |
| 42ccff42 | `slow-disks` | 7247 | yes | two at once | 6 | 64 | 397,547 | Held |

### What broke

- **`attrition`, both times.** Two nodes were cut off from the others but not from clients, and the other three restarted. Two or three of about 1,500 clients waited over 10 s while the rest were served. It looks like [an open bug](../bugs/silent-endpoints-tried-in-turn.md), whose page now has it. Whether 0.2.1 did the same is not known.
- **`upgrade`** sent tags once the last node had the new build, and was rightly refused. Its writers now wait for the confirmation. No check changed.
- **`restores`** waits 5 s for an absent machine by design, and the starved nodes took over 3 s to start. Alone, its worst wait was 7.6 s. In **`tenants`** they took 5 s to start.
- **`blackout`** kept the recorder itself from running for 17.7 s. Its reader fell behind, so its trims did too, the disks filled, and appends were refused until the end. `status` said so. Eleven times it was healthy while a log had answered nobody for 5 s, which was not traced.
- **`strangers`** ran beside a build and some tests, and missed the bound before any fault. `status` was healthy 4.5 s after a node had been told to stop, and that node's output shows that it was still running.

## A second checker

It offered 8,000 to 15,000 entries a second under `fast`, with conditional appends, tail checks and reads, at commits from `a9b093f0` to `bab35e25`. When every disk was put back as a control, it reported the loss.

| Nodes | Faults | Runs | Worst append | Result |
|---|---|---|---|---|
| 5 | Kills, pauses, cuts, wipes and rollbacks at random, with swaps; once from `striped`, compressed | 2 | 5.7 s | Held |
| 5 | A replica is cut off, all are killed, and one of the other two goes back or is wiped; with memos and without | 2 | 8.0 s | Held |
| 5 | A replica and the holder go back, all are killed, and another replica is away for 6 s; with memos and without | 2 | 9.2 s | Held |
| 5 | All reboot and one stays off; a rolling restart beside a dead node; two faults in succession, on five replicas | 3 | 6.2 s | Held |
| 3 | Faults at random; a rolling restart beside a dead node | 2 | 4.3 s | Held |
| 3 and a witness | Faults at random, compressed; all reboot and one stays off; rolling reboots beside a dead node. No memos | 3 | 4.4 s | Held |
| 5 | Any two nodes go back, all are killed, and a third is away for 6 s | 1 | 10.3 s | **One log stopped**, and so could not be read back |

In the last run the two were replicas of that log. `status` said that both had lost data, and offered `log accept-loss`. In a repeat with 31 entries, that command kept 30 in the log and saved the last to a file.
Most of the replicas had lost data, so no service was owed. But the table of commit rules said "No entry is lost", and now says that none is lost unnoticed, and that the log may stop.
The first finding of `status` there advises bringing back nodes that are up.

## The bugs of 0.2.1

A review of 0.2.1 left scripts that show its bugs on real processes. At `a9b093f0`, 54 of 64 runs passed. The 64 include every script of a loss or a wrong answer. Eight more, of stalls, were not run.
Nine were rightly refused a step, and one starts a node under a retired name, which is never used again. Two of the 54 passed without reaching their trigger.
Each of those twelve was changed to follow today's documents. All then passed, and each has a test here:

| Bug | What the script had to change | Test |
|---|---|---|
| [An upgraded log keeps `fast`](../bugs/upgraded-log-keeps-fast.md) | Go by way of 0.2.1, and append until the segment has a holder | `TestNoBatchSkipsTheWitnessesBeforeAnUpgradeIsConfirmed`, `TestARollingUpgradeGivesLogsTheFourthCopyUnlessTheyChoseWitnesses` |
| [An old node ignores `--commit`](../bugs/old-node-ignores-commit.md) | Start from 0.2.1, which lacks the trigger | `TestACommitRuleIsNotSentToANodeThatWouldIgnoreIt` |
| [A backup during an upgrade](../bugs/backup-during-upgrade.md) | The same | `TestOnlyAPartThatNamesAnotherSegmentIsOfAnotherHistory` |
| [A restore deletes a given-up copy](../bugs/restore-deletes-given-up-copy.md) | Give the restore an ID | `TestADeletedLogsGivenUpCopyIsSetAsideWhenItReturnsInARestore` |
| [It forgets a given-up archive](../bugs/restore-forgets-given-up-archive.md) | The same | `TestADeletedLogsGivenUpArchiveCanBeSavedAndPurgedAfterARestore` |
| [It drops a held trim](../bugs/restore-drops-held-trim.md) | The same | `TestAHeldTrimGoesOnAfterARestoreOnceTheLogIsConfirmed` |
| [`take-archives` misses a location](../bugs/take-archives-misses-a-location.md) | The same | `TestTakingTheArchivesCoversThoseThatHoldNoSegment` |
| [An old copier drops a new cursor](../bugs/old-copier-drops-new-cursor.md) | Promote with `--source-lost` | `TestADeletedStandbysCopierLeavesTheNextStandbysCursor` |
| [Two standbys share a generation](../bugs/promotion-reuses-generation.md) | The same | `TestNoTwoHistoriesShareAGeneration` |
| [A retired pod never returns](../bugs/retired-pod-never-returns.md) | Give it the new name that `secret.sh` would | `TestARetiredNodeIsToldSoAndItsPlaceTakesANewName`, `TestTheSecretGivesAPodThatReturnsWithoutAVolumeANewName` |
| [A SQLite fork deletes a snapshot](../bugs/sqlite-fork-deletes-snapshot.md) | Enter `.fork` | `a_log_and_its_forks_keep_their_own_snapshots` |
| [SQLite answers beyond the tail](../bugs/sqlite-answers-beyond-the-tail.md) | Promote with `--source-lost`, and enter `.fork` | `a_snapshot_of_entries_that_the_log_lacks_is_not_used` |

The Go tests in that table passed at `248db332`. The two in Rust were read, and not run.

## What was not checked

- Power cuts that drop unsynced writes, real disks, zones, and loads over 24,000 entries a second.
- No record has archives, rehearsals, the config database, the replica library, the Kafka gateway, or a client other than Go's and HTTP. Parts N, R and D of the list, C7, V15 and V16, and every other promise that the first table leaves out rest on their own tests, and on a few of the scripts.
- Three disks that lose their last moments under load.
- Whatever landed after the last commit in the recorder's table.
