# The promises, checked again

A tester who wrote none of the system ran every scenario of [the recorder](../../test/recorder/README.md) on fresh seeds, and a second harness with a checker of its own. [The earlier runs](promises.md) have their own page.

**No run lost, duplicated or reordered an acknowledged entry, or gave a stale tail.** One gave a wrong answer, on a bug that was then open. Every other break is of a promise of service.
The runs had 8 cores of a busy machine, so waits are longer than on an idle one. Most were made before the fixes that they link to.

## The recorder

| Commit | Scenario | Seed | Load | Seconds | Faults | Swaps | Entries | Promises held | Result |
|---|---|---|---|---|---|---|---|---|---|
| 4610ea52 | `mixed` | 201 | 26 | 135 | 42 | 242 | 825,563 | 41 | Held |
| 4610ea52 | `disks` | 202 | 84 | 144 | 8 | 135 | 530,455 | 44 | Held |
| 4610ea52 | `stale-disks` | 203 | 165 | 111 | 3 | 104 | 304,187 | 43 | Held |
| 4610ea52 | `attrition` | 204 | 172 | 93 | 2 | 167 | 372,471 | 42 | **Broke** G14 (7 times, for up to 13.7 s); M4 (7 times). New: [a client never left a cut-off node](../bugs/client-never-leaves-cut-node.md) |
| 4610ea52 | `lasting` | 205 | 129 | 165 | 9 | 282 | 852,816 | 46 | Held |
| 4610ea52 | `pairs` | 206 | 137 | 151 | 7 | 223 | 605,067 | 42 | Held |
| 4610ea52 | `shutdown` | 207 | 192 | 136 | 3 | 172 | 371,984 | 43 | Held |
| 4610ea52 | `late-changes` | 208 | 130 | 72 | 6 | 140 | 201,318 | 41 | Held |
| 4610ea52 | `limping` | 209 | 106 | 169 | 8 | 104 | 692,979 | 40 | Held |
| 4610ea52 | `rings` | 210 | 86 | 174 | 6 | 88 | 763,833 | 41 | Held |
| 4610ea52 | `restores` | 211 | 150 | 123 | 3 | 186 | 295,788 | 38 | **Broke** B11 (200 times); B16 (200 times); G13 (200 times). Known: [provisional-segment-bounds](../bugs/provisional-segment-bounds.md) (a segment ended at 116913, and later at 116920) |
| 4610ea52 | `expiry` | 212 | 145 | 101 | 8 | 206 | 195,425 | 44 | Held |
| 4610ea52 | `slow-disks` | 213 | 142 | 121 | 5 | 56 | 353,868 | 42 | Held |
| 4610ea52 | `pending-swap` | 214 | 143 | 123 | 5 | 38 | 1,257,469 | 42 | Held |
| 4610ea52 | `calm` | 215 | 169 | 70 | 0 | 439 | 673,863 | 38 | Held |
| 4610ea52 | `strangers` | 216 | 147 | 97 | 4 | 119 | 257,713 | 42 | **Broke** B8 (1 times, for up to 10.7 s); G9 (1 times); G14 (19 times, for up to 10.5 s). After all nodes were killed, the `etcd` protocol had no majority for 10 s. Three to five other clusters shared the cores. Probably starvation: see the next row |
| 4610ea52 | `strangers` | 216 | 74 | 89 | 4 | 178 | 258,914 | 45 | Held. A control, without other clusters: 3.0 s at that fault |
| 4610ea52 | `full-etcd` | 217 | 114 | 88 | 1 | 73 | 125,646 | 42 | Held |
| 4610ea52 | `full-disks` | 218 | 192 | 105 | 1 | 67 | 456,764 | 41 | Held |
| 4610ea52 | `no-space` | 219 | 201 | 100 | 5 | 98 | 66,801 | 38 | **Broke** B8 (5 times, for up to 13.6 s); G9 (5 times); G14 (2 times, for up to 13.6 s); M5 (7 times). Known: [no-space-stops-reads](../bugs/no-space-stops-reads.md) |
| 4610ea52 | `blackout` | 220 | 116 | 173 | 3 | 51 | 2,817,829 | 39 | **Broke** B14 (44919 times, for up to 53.4 s); G14 (3089 times, for up to 52.9 s). The disks filled. The auditor fell behind and read 2 MiB/s (as in the known [reader-never-catches-up](../bugs/reader-never-catches-up.md)), and the recorder trims only what it has audited. Other clusters shared the cores |
| 4610ea52 | `busy-blackout` | 221 | 101 | 110 | 3 | 27 | 1,286,419 | 41 | Held |
| 4610ea52 | `catch-up` | 222 | 98 | 86 | 1 | 85 | 739,448 | 42 | **Broke** B15 (2 times). Known: [reader-never-catches-up](../bugs/reader-never-catches-up.md) (1.9 MiB/s of 8.4) |
| 4610ea52 | `overload` | 223 | 73 | 188 | 1 | 37 | 48,238 | 36 | **Broke** B9 (11695 times); B14 (6440 times, for up to 122.0 s); G14 (1788 times, for up to 121.1 s); G20 (5766 times, for up to 159.1 s); A7 (1 times); C1 (11695 times). Known: [overload-collapse](../bugs/overload-collapse.md), [request-waits-unread](../bugs/request-waits-unread.md) |
| 4610ea52 | `blackout` | 224 | 94 | 107 | 3 | 64 | 2,682,426 | 41 | Held. Without other clusters |
| b212cc5a | `attrition` | 204 | 100-150 | 88 | 2 | 176 | 355,410 | 44 | Held. After the fix |
| b212cc5a | `catch-up` | 222 | 100-150 | 85 | 1 | 67 | 731,559 | 43 | Held |
| b212cc5a | `overload` | 223 | 100-150 | 91 | 1 | 27 | 49,374 | 41 | **Broke** G20 (6250 times, for up to 57.2 s). [Still open](../bugs/request-waits-unread.md) |
| b212cc5a | `overload` | 2 | 100-150 | 87 | 1 | 24 | 45,139 | 41 | **Broke** G20 (6569 times, for up to 35.5 s). [Still open](../bugs/request-waits-unread.md) |

Another tester ran these after the changes to the handover, and before the last few fixes.

| Commit | Scenario | Seed | Entries | Result |
|---|---|---|---|---|
| ebc33612 | `pending-swap` | 601 | 1,292,142 | Held |
| ebc33612 | `no-space` | 602 | 67,571 | Held |
| ebc33612 | `restores` | 603 | 266,877 | Held |
| ebc33612 | `mixed` | 604 | 1,050,306 | Held |
| ebc33612 | `stale-disks` | 605 | 320,555 | Held |
| ebc33612 | `late-changes` | 606 | 200,791 | Held |
| ebc33612 | `catch-up` | 607 | 740,482 | Held |
| ebc33612 | `overload` | 608 | 58,028 | **Broke** G20 (9,334 times, for up to 82.2 s) and B14 (1,217 appends still waited 83 s after the overload). `main` had 10 handovers for failures. Two other clusters shared the cores. Known: [overload-collapse](../bugs/overload-collapse.md), [request-waits-unread](../bugs/request-waits-unread.md) |
| ebc33612 | `full-disks` | 609 | 457,914 | Held |
| ebc33612 | `pairs` | 610 | 607,196 | Held |
| 3646c365 | `overload` | 608 | 43,397 | **Broke** G20 (2,997 times, for up to 30.1 s). A control without other clusters: the backlog drained in 36 s, and `main` had 4 handovers for failures |
| 3646c365 | `mixed` | 613 | 824,554 | Held |
| 3646c365 | `no-space` | 614 | 65,806 | Held |

That tester also made 120 episodes of faults during 8,000 swaps, on six and seven nodes, and every promise held. One more harness found that [followers which catch up stalled appends](../bugs/reader-never-catches-up.md).

## The second harness

It made 41 runs on three to seven nodes, each in a network namespace of its own, with 569 episodes of faults and 1.5 million acknowledged entries. It covered power cuts, old and empty disks, partitions, zones, wrong clocks, new addresses and 400 logs.
It found that [one slow uplink stops a log on `etcd`](../bugs/slow-uplink-stops-log.md), in nine runs, one of them on `quorum`, and showed the client's bug in two. Two runs were void, since the checker objected to a documented `UNKNOWN`.
One node ended by a SIGKILL that was not explained. The kernel had logged no kill for memory, a node sends no such signal, and it did not recur.

## What nothing reached

- **Not at all:** B19, G2, G3, G6, G21, G24, G26, G27, A13, C7, M3, M8, M10, M11, R5, R6, D5, D6, S2, S5, S6, S7.
- **With no verdict of their own, at most as part of others:** B20, B21, G23, G25, A14, R1 to R4, D1 to D4.
- **Only by the second harness, in part:** B18 and G1 (power cuts, as a shutdown of ext4 on a loop device: three runs), G11 (clocks 4.5 s apart), M7 (new addresses), A12, A16, and G16's zones.
- The recorder's self-test was not run. Nothing tested latency. Only three scenarios ran at b212cc5a, and most ran once, so a rare race can have passed.

These were only read, and not tried: a trim that races its own withdrawal may refuse a cursor with `TRIMMED` ([it did, and is fixed](../bugs/withdrawn-trim-refuses-cursor.md)); the store's leader may remove a sound member just after a cut heals ([fixed](../bugs/removed-as-cut-heals.md)); and a learner that is killed as it starts may be stuck for a while ([fixed](../bugs/learner-killed-at-start.md)).
