# The promises, after the last fixes

Testers who wrote none of the system ran [the recorder](../../test/recorder/README.md) on fresh seeds before, between and after the last batches of fixes. [The third check](promises-a-third-time.md) has its own page.

**No run lost, duplicated or reordered an acknowledged entry, or gave a stale tail.** Two known issues break promises of service: [overload](../bugs/request-waits-unread.md) and [disks with no byte free](../bugs/no-space-stops-reads.md). A break of `status` after a blackout was [the check's mistake](#status-after-a-blackout).
Attacks by hand and reviews found some thirty new bugs, among them losses, mostly in restores, in retention by size and in the database's replay behind a gap. Some were caused by fixes. The last testers still found some, so more are likely.

## The recorder

Each run had 8 cores of a busy machine, whose load is given. None was void.

Before:

| Commit | Scenario | Seed | Load | Seconds | Faults | Swaps | Entries | Promises held | Result |
|---|---|---|---|---|---|---|---|---|---|
| 52284122 | `mixed` | 801 | 1 | 132 | 43 | 253 | 1,002,895 | 41 | Held |
| 52284122 | `disks` | 802 | 48 | 134 | 9 | 165 | 520,945 | 44 | Held |
| 52284122 | `stale-disks` | 803 | 63 | 103 | 3 | 129 | 293,305 | 43 | Held |
| 52284122 | `attrition` | 804 | 69 | 94 | 2 | 192 | 364,965 | 44 | Held |
| 52284122 | `lasting` | 805 | 95 | 153 | 9 | 301 | 831,188 | 46 | Held |
| 52284122 | `pairs` | 806 | 140 | 138 | 7 | 293 | 582,590 | 41 | Held |
| 52284122 | `shutdown` | 807 | 124 | 126 | 3 | 194 | 354,385 | 43 | Held |
| 52284122 | `late-changes` | 808 | 140 | 66 | 6 | 147 | 188,965 | 41 | Held |
| 52284122 | `limping` | 809 | 148 | 165 | 8 | 108 | 704,618 | 40 | Held |
| 52284122 | `rings` | 810 | 129 | 179 | 6 | 104 | 795,483 | 41 | Held |
| 52284122 | `restores` | 811 | 118 | 107 | 3 | 207 | 261,426 | 41 | Held |
| 52284122 | `expiry` | 812 | 104 | 92 | 11 | 226 | 190,214 | 44 | Held |
| 52284122 | `slow-disks` | 813 | 101 | 131 | 6 | 75 | 380,341 | 42 | Held |
| 52284122 | `blackout` | 814 | 87 | 106 | 3 | 67 | 2,660,913 | 41 | Held |
| 52284122 | `busy-blackout` | 815 | 97 | 109 | 3 | 32 | 1,220,107 | 41 | Held |
| 52284122 | `overload` | 816 | 96 | 105 | 1 | 30 | 54,652 | 40 | **Broke** G20 (7281 times, for up to 68.7 s). Known: [request-waits-unread](../bugs/request-waits-unread.md) |
| 52284122 | `pending-swap` | 817 | 81 | 119 | 5 | 41 | 1,329,577 | 42 | Held |
| 52284122 | `calm` | 818 | 67 | 67 | 0 | 742 | 677,606 | 38 | Held |
| 52284122 | `strangers` | 819 | 55 | 89 | 4 | 174 | 262,783 | 45 | Held |
| 52284122 | `full-etcd` | 820 | 53 | 94 | 1 | 75 | 118,943 | 42 | Held |
| 52284122 | `full-disks` | 821 | 94 | 104 | 1 | 76 | 456,515 | 41 | Held |
| 52284122 | `no-space` | 822 | 87 | 98 | 5 | 90 | 64,321 | 38 | **Broke** B8 and G9 (4 times, for up to 12.5 s), G14 (once), M5 (5 times). With no byte free, a sequencer that stood in for its own failed handover was killed. A form of [no-space-stops-reads](../bugs/no-space-stops-reads.md) in which no standby is lost |
| 52284122 | `catch-up` | 823 | 82 | 80 | 1 | 83 | 739,340 | 43 | Held |
| 52284122 | `self-test` | 824 | 70 | 49 | 1 | 108 | 100,950 | 41 | Held. self-test: 52 of 52 falsifications were caught |
| 72e19581 | `expiry` | 825 | 66 | 90 | 10 | 224 | 185,834 | 42 | **Broke** C3 (2 times). A Named writer got `EXPIRED` after waiting through a freeze of twice the window. [Fixed since](../bugs/pause-uses-up-window.md) |
| 72e19581 | `mixed` | 826 | 35 | 132 | 45 | 242 | 1,057,187 | 42 | Held |
| 72e19581 | `disks` | 827 | 53 | 131 | 8 | 166 | 510,778 | 44 | Held |
| 72e19581 | `restores` | 828 | 54 | 107 | 3 | 212 | 262,001 | 41 | Held |
| 72e19581 | `limping` | 829 | 70 | 167 | 8 | 109 | 704,169 | 40 | Held |
| 72e19581 | `stale-disks` | 830 | 72 | 103 | 3 | 126 | 291,659 | 43 | Held |

Between, three at a time:

| Commit | Scenario | Seed | Load | Seconds | Faults | Swaps | Entries | Promises held | Result |
|---|---|---|---|---|---|---|---|---|---|
| 58c2dc80 | `no-space` | 822 | 5 | 98 | 5 | 100 | 65,900 | 42 | Held. Its bug is still open: see seed 922 |
| 58c2dc80 | `expiry` | 825 | 5 | 91 | 10 | 214 | 187,037 | 43 | Held |
| 58c2dc80 | `mixed` | 901 | 5 | 133 | 41 | 252 | 1,189,195 | 42 | Held |
| 58c2dc80 | `disks` | 902 | 92 | 139 | 9 | 170 | 533,683 | 44 | Held |
| 58c2dc80 | `stale-disks` | 903 | 91 | 106 | 3 | 118 | 294,101 | 43 | Held |
| 58c2dc80 | `attrition` | 904 | 103 | 94 | 2 | 183 | 378,469 | 44 | Held |
| 58c2dc80 | `lasting` | 905 | 153 | 158 | 9 | 295 | 839,902 | 44 | **Broke** G14 and A11 (once, 10.3 s). [Fixed since](../bugs/idle-client-waits-for-frozen-node.md) |
| 58c2dc80 | `pairs` | 906 | 171 | 148 | 7 | 254 | 607,603 | 41 | Held |
| 58c2dc80 | `shutdown` | 907 | 166 | 146 | 3 | 180 | 412,748 | 43 | Held |
| 158d815b | `late-changes` | 908 | 152 | 71 | 6 | 135 | 202,466 | 41 | Held |
| 158d815b | `limping` | 909 | 158 | 171 | 8 | 108 | 702,844 | 40 | Held |
| 158d815b | `rings` | 910 | 158 | 179 | 6 | 97 | 792,817 | 42 | Held |
| dd36b7de | `restores` | 911 | 70 | 114 | 3 | 213 | 281,267 | 41 | Held |
| 158d815b | `expiry` | 912 | 190 | 97 | 9 | 213 | 206,691 | 44 | Held |
| 158d815b | `slow-disks` | 913 | 178 | 153 | 6 | 68 | 440,960 | 42 | Held |
| 158d815b | `blackout` | 914 | 178 | 108 | 3 | 56 | 2,703,604 | 41 | Held |
| 158d815b | `busy-blackout` | 915 | 166 | 109 | 3 | 29 | 1,235,306 | 41 | Held |
| 158d815b | `overload` | 916 | 131 | 119 | 1 | 35 | 55,918 | 41 | **Broke** G20 (6549 times, for up to 80.7 s). Known: [request-waits-unread](../bugs/request-waits-unread.md) |
| 158d815b | `pending-swap` | 917 | 126 | 119 | 5 | 36 | 1,318,003 | 42 | Held |
| 158d815b | `calm` | 918 | 108 | 68 | 0 | 511 | 675,563 | 38 | Held |
| 158d815b | `strangers` | 919 | 112 | 89 | 4 | 157 | 258,267 | 45 | Held |
| 158d815b | `full-etcd` | 920 | 110 | 85 | 1 | 73 | 114,185 | 42 | Held |
| 158d815b | `full-disks` | 921 | 110 | 105 | 1 | 66 | 456,063 | 41 | Held |
| 158d815b | `no-space` | 922 | 97 | 98 | 5 | 87 | 66,482 | 38 | **Broke** B8 and G9 (4 times, for up to 12.4 s), G14 (once), M5 (5 times). With no byte free, a sequencer was killed with a batch unpublished. Known: [no-space-stops-reads](../bugs/no-space-stops-reads.md) |
| dd36b7de | `catch-up` | 923 | 90 | 80 | 1 | 79 | 735,809 | 43 | Held |
| dd36b7de | `self-test` | 924 | 80 | 49 | 1 | 100 | 99,851 | 41 | Held. self-test: 52 of 52 falsifications were caught |

With a first form of the client's fix, `blackout` 914 and `busy-blackout` 915 held too.

After the last fixes, four at a time. The only later change to the product [undid one of them](../bugs/backup-during-restore.md), which put its two files back as they were at `158d815`.

| Commit | Scenario | Seed | Load | Seconds | Faults | Swaps | Entries | Promises held | Result |
|---|---|---|---|---|---|---|---|---|---|
| 239496de | `lasting` | 1003 | 55 | 156 | 9 | 289 | 844,249 | 46 | Held |
| 239496de | `lasting` | 905 | 55 | 160 | 9 | 291 | 863,635 | 46 | Held |
| 239496de | `limping` | 1002 | 55 | 168 | 8 | 113 | 703,667 | 40 | Held |
| 239496de | `rings` | 1001 | 55 | 171 | 6 | 100 | 764,410 | 42 | Held |
| 239496de | `mixed` | 1004 | 183 | 135 | 47 | 226 | 1,309,389 | 42 | Held |
| 239496de | `slow-disks` | 1005 | 176 | 145 | 6 | 72 | 421,126 | 42 | Held |
| 239496de | `pairs` | 1006 | 166 | 143 | 7 | 261 | 602,826 | 42 | Held |
| 239496de | `shutdown` | 1007 | 166 | 147 | 3 | 196 | 415,916 | 43 | Held |
| 239496de | `overload` | 1010 | 132 | 85 | 1 | 26 | 47,143 | 40 | **Broke** G20 (4079 times, for up to 46.7 s). Known: [request-waits-unread](../bugs/request-waits-unread.md) |
| 239496de | `pending-swap` | 1009 | 144 | 119 | 5 | 37 | 1,318,540 | 42 | Held |
| 239496de | `disks` | 1008 | 152 | 135 | 9 | 176 | 521,060 | 44 | Held |
| 239496de | `restores` | 1011 | 129 | 119 | 3 | 204 | 289,399 | 41 | Held |
| 239496de | `blackout` | 1012 | 92 | 108 | 3 | 62 | 2,664,417 | 40 | **Broke** G18 (twice). 1 s after all nodes had started again, `status` was healthy and no client of one log had been answered yet. Its handover had ended, so they may only have been reconnecting. [Traced since](#status-after-a-blackout), like seed 720 before |
| 239496de | `stale-disks` | 1014 | 90 | 104 | 3 | 133 | 295,689 | 43 | Held |
| 239496de | `busy-blackout` | 1013 | 90 | 109 | 3 | 31 | 1,223,834 | 41 | Held |
| 239496de | `full-disks` | 1015 | 89 | 104 | 1 | 65 | 456,316 | 41 | Held |
| 239496de | `no-space` | 1016 | 79 | 98 | 5 | 96 | 65,747 | 42 | Held |
| 239496de | `expiry` | 1017 | 77 | 93 | 8 | 240 | 215,399 | 44 | Held |
| 239496de | `strangers` | 1019 | 71 | 89 | 4 | 172 | 261,267 | 45 | Held |
| 239496de | `attrition` | 1018 | 73 | 95 | 2 | 192 | 368,846 | 44 | Held |
| 239496de | `catch-up` | 1020 | 75 | 80 | 1 | 79 | 735,804 | 43 | Held |
| 239496de | `calm` | 1023 | 73 | 67 | 0 | 713 | 678,167 | 38 | Held |
| 239496de | `late-changes` | 1022 | 73 | 68 | 6 | 152 | 195,230 | 41 | Held |
| 239496de | `full-etcd` | 1021 | 75 | 87 | 1 | 73 | 124,489 | 42 | Held |
| 239496de | `self-test` | 1024 | 79 | 49 | 1 | 100 | 100,548 | 41 | Held. self-test: 52 of 52 falsifications were caught |

### `status` after a blackout

The first records of `blackout` 720 and 1012 were not kept. Both seeds broke G18 in the same way again, on four busy cores, and those records show that the log was serving.
In 1012 it took a new entry at 15.43 s and acknowledged it at 15.72, and `status` was first healthy at 16.63. In 720 it took one at 16.48 and answered tail checks from 16.51. `status` was healthy at 17.12, and the answer to that append came at 17.36, within the check's last half second.
The check counted only prompt answers to first attempts, and those of some writers. After a blackout the first answers go to retries.

It now also counts an answer in the same period if the entry got its time in that period, which an answer to a repeat did not. Both records hold, and the self-test has two new falsifications for it.
It can still break falsely on a machine so busy that no client is answered by the time that `status` is.
`TestStatusIsNotHealthyAfterABlackoutUntilTheLogCanBeServed`, in the simulator, holds the handover up and asks every node every 5 ms. It passes with no change to the system.

## The simulator and `verify`

At `158d815`, seeds 1 to 2,000 passed. Of 20,000 from 40000000000 on, a fifth with `-restores 1`, three failed. None broke safety. The first was fixed later, and the others pass with their fixes.

| Seed | What failed |
|---|---|
| 40000004165 | A restore took [a backup from the middle of another](../bugs/backup-during-restore.md) for a rehearsal's |
| 40000008073 | [An accepted loss left a hole unfilled](../bugs/repair-overtakes-fillers.md) |
| 40000012472 | [A sequencer waited for a node that had restarted](../bugs/delegate-restarts-unnoticed.md) |

Ten runs of `verify` there, of a minute each with seeds 4001 to 4010, found no violation. Three had three nodes, and two TLS. Most drew no fault that tests whether one client stops another.

At `239496d`, ten more (4011 to 4020) found none either. Of 20,000 seeds from 41000000000 on, again a fifth with `-restores 1`, two failed. Both were first read as the auditor's mistakes, and one was. Both pass now.

| Seed | What it said | Cause |
|---|---|---|
| 41000002277 | A segment was cut at 395, and the operator gave it up from 415 | The auditor's. The command with 415 was refused, and the operator then named 395. It now forgets a command that was refused. With that refusal taken out of the system, the seed fails the same check |
| 41000005482 | A rebuild shows five batches of a segment, and only four were in the log | [The system's](../bugs/remnant-believes-dropped-successor.md). The auditor's check is unchanged |

## Other checks

- `make kubernetes-tests etcd-tests` passed at `58c2dc8`. Neither the database nor package `replica` has changed since. `make demo` passed from a fresh clone at `72e1958`.
- **`make planted` has not run in full**, which would take about a day on 8 cores. [Each of its bugs was caught](../planted-bugs.md) in a shorter run at `5228412`.
- A reader who had written none of it read the changes from `4357a2b` to `5228412`, leaving out the tests and the generated code, and found [one loss](../bugs/older-disks-drop-archive.md). Testers read and attacked the later ones, but did not force the exact triggers of several.
- The tests of `5ded27b`, and the Python tests of `4c4d64d` and `2eec03c`, were later seen to fail with their fixes undone.
- Two readers checked each changed test. What they rejected was undone.

## What nothing reached

A real S3, real power cuts during a restore, skewed clocks in a restore, an own etcd with several members or with TLS, and links with latency. The leads that are left are [listed](admitted.md#not-settled).
