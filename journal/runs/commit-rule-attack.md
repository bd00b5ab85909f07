# An attack on the fast commit rule with older disks

A tester who had not written [the rule](../commit-rule.md) tried to make it lose an acknowledged entry, and could not. The review found [one loss in the restore](../bugs/new-log-needs-missing-machine.md), which is older than the rule.
All of it ran on four cores of a busy machine, on commits from `9baa83e7` to `e27094c7`.

## Real processes

Five nodes had four writers and two followers. Each round copied one replica's disk, while it ran or was frozen, and killed it and another replica, or all five, some tens of milliseconds later.
The replica came back on the copy, and the other stayed away. A tail check had to cover every acknowledged entry. At the end each running node's log was compared with every answer, by position.

| | |
|---|---|
| Layouts | Three replicas, five, and `striped` |
| Meanwhile | Nothing; a follower that was frozen, or frozen by turns; a swap under way or just done; a swap to the witnessed rule; a rolling upgrade from `110b5a70`; two other nodes down; a retirement down to four nodes |
| The last round | The silent replica stayed away, or the store was restored without it, with a backup or none. If the log then waited, the replica returned |
| Rounds | 114, on 22 clusters, with 232,699 entries. None was lost or moved |
| The disk had lost the latest acknowledged entry | In 96 rounds. In 32 of those no witness noticed, which is the case that the rule adds |
| A build that commits on a bare majority | Failed its first round |

**A busy machine hides the case.** A replica there is often over 2 ms late, so the witnesses are asked and then refute the disk. Only 3 of 66 rounds went unnoticed with the usual patience.
The other 29 came from a build whose patience was 60 ms, with the copy taken just after a count. When a disk was refuted and another replica of three was silent, the log mostly waited, as it may.

| Other runs | Result |
|---|---|
| The race detector, with poisoned buffers and every batch relayed: 24 logs deleted in mid-write, while nodes froze and swaps replaced standbys | No race, panic or wrong entry in 148,082. It was not counted how often a standby was cancelled in the middle of a delta |
| `verify`, three minutes of rollbacks, power cuts, swaps and restores | 409,285 appends and no violation |

## Models and the simulator

| Run | Result |
|---|---|
| `spec/check.sh`, and the two lines of `long.txt` for `commit.pml` | All 144, and both, give their verdicts. The rest of `long.txt` was not run |
| Fresh seeds, from 9,000,000 | 4,800 pass. The aim was 20,000, and the machine had no room for more |
| Seeds drawn for this rule: five or six nodes, a follower that is late by turns, and a disk that loses its last moments while another replica stays away for two seconds | 1,500 pass. A bare majority failed 4 of 60 |
| The 52 scenarios of witnesses, seals, older disks and one missing machine, with the witnessed rule as their default | Pass |

The first two versions of that fault missed the bare majority in 60 seeds each. The likely reason is that the nemesis ends most faults within a fraction of a second, so the silent replica was back before any seal had done without it.
The fault was not kept, since it would change every seed's course. `test/sim/commit_rule_older_disk_test.go` has the scenarios that were.

## What the code concludes from a disk

| Place | Why it holds |
|---|---|
| The tally | A vouched disk counts only as one of a majority, and any majority has two that synced the batch |
| A restore without one machine | The begin was on three machines, and an ordinary seal ends the segment |
| Repair and moves | A fill asks each member what it holds, and a copy is given up only for a whole one |
| An accepted loss | It goes on beyond every position that can have been given, whatever the disks show |
| Giving up the witnesses | The former ones stay in force until they keep a later count, which also covers the bare acknowledgements. This is reasoning: the retirements were not checked to have reached three voters |

## Tests that had been replaced

Twelve replacements and changes were reviewed. One had lost its limit of 10 s on an unread request's wait, and has it again. Another, of the load generator's check of positions, had come to panic, and the original is back.
