# The promises, for 0.2.0

A model that wrote none of the system ran [the recorder](../../test/recorder/README.md) on fresh seeds. It first added five scenarios, for [promises](../../test/promises/README.md) that no record was checked against: `quotas`, `tenants`, `copies`, `drains` and `upgrade`.

**No run lost, duplicated or reordered an acknowledged entry, or gave a stale tail.** At the last commit, 3 runs of 29 broke a promise of service or of `status`. **Four simulated seeds of 20,000 failed, and three of those are not explained.**

## After the last change to the source

These ran at `53b7fd61`, once each. Four ran at a time, each on eight cores, and from the fifth on the simulator took the idle time.

| Scenario | Seed | Faults | Swaps | Entries | Result |
|---|---|---|---|---|---|
| `blackout` | 1601 | 3 | 60 | 2,684,173 | Held |
| `busy-blackout` | 1602 | 3 | 30 | 1,265,689 | Held |
| `catch-up` | 1603 | 1 | 80 | 738,631 | Held |
| `overload` | 1604 | 1 | 18 | 40,753 | **Broke** G20. 578 waits, of up to 14.9 s. [Known](../bugs/request-waits-unread.md) |
| `stale-disks` | 1605 | 3 | 126 | 296,634 | Held |
| `drains` | 1606 | 16 | 245 | 371,576 | Held |
| `tenants` | 1607 | 12 | 201 | 177,365 | Held |
| `quotas` | 1608 | 23 | 670 | 347,709 | Held |
| `upgrade` | 1609 | 26 | 195 | 249,078 | Held |
| `copies` | 1610 | 22 | 173 | 188,380 | Held |
| `rings` | 1611 | 6 | 101 | 787,419 | Held |
| `limping` | 1612 | 8 | 112 | 705,537 | **Broke** M1. For 2.4 s, while one node limped, `status` said that `main` "cannot keep up", though clients with every endpoint waited 53 ms at most. Not fixed |
| `lasting` | 1613 | 9 | 299 | 861,814 | Held |
| `pairs` | 1614 | 7 | 272 | 587,047 | Held |
| `shutdown` | 1615 | 3 | 186 | 420,100 | Held |
| `disks` | 1616 | 8 | 155 | 530,265 | Held |
| `mixed` | 1617 | 42 | 240 | 970,147 | Held |
| `slow-disks` | 1618 | 6 | 67 | 448,742 | Held |
| `pending-swap` | 1619 | 5 | 37 | 1,403,223 | Held |
| `restores` | 1620 | 3 | 213 | 297,163 | Held |
| `full-disks` | 1621 | 1 | 64 | 456,763 | Held |
| `no-space` | 1622 | 5 | 87 | 67,319 | **Broke** B8, G9, G14, M5. With no byte free and the sequencer killed, reads and a tail check waited up to 13.3 s. That matches [a known bug](../bugs/no-space-stops-reads.md) |
| `expiry` | 1623 | 9 | 210 | 206,391 | Held |
| `full-etcd` | 1624 | 1 | 79 | 124,039 | Held |
| `attrition` | 1625 | 2 | 168 | 360,116 | Held |
| `strangers` | 1626 | 4 | 150 | 255,927 | Held |
| `calm` | 1627 | 0 | 566 | 675,932 | Held |
| `late-changes` | 1628 | 6 | 132 | 192,335 | Held |
| `self-test` | 1629 | 1 | 93 | 101,968 | Held. 59 of 59 falsifications were caught |

The simulator ran 20,000 fresh seeds, in blocks of 250 from 42,000,001 and from 43,000,001. Replay a failure with `go -C test test ./sim -run TestSeeds -seed N`. None is fixed.

| Seed | Failure | What is known |
|---|---|---|
| 42008461, 42010642 | "n3 may elect n1 in the etcd protocol, and neither has its last write" | This is a check of safety, in a model of three voters. In both seeds n1 gets an older disk and then n2 an empty one, so two of the three disks have lost writes, which is outside promise 1. The members could have noticed that, and [now wait](../bugs/emptied-partner-counts.md) |
| 42002127 | A second restore, just after an accepted loss, calls the backup "detached" and waits for a choice of history | The simulated operator does not answer, so the log stays stopped. The question was not due, and [that is fixed since](../bugs/given-up-chain-is-detached.md) |
| 43000896 | "log scratch goes on by the word of n1, whose disk is an older copy" | Nothing was lost. The log was 3 ms old and had committed nothing, and a restore lets such a log go on without a seal. The check omitted that case. It now goes by its own record of what has committed, and the seed passes |

`make upgrade-check` passed at `c06bcc32`, which differs from `53b7fd61` only in documents.

## Before it

These had four to six cores of a busy machine unless the table says otherwise, and some shared those with other tests. The recorder asks for eight.

| Commit | Scenario | Seed | Faults | Swaps | Entries | Result |
|---|---|---|---|---|---|---|
| 1063987f | `quotas` | 1501 | 16 | 162 | 300,176 | **Broke** Q1. The new scenario's mistake: its sizes had no unit, so no quota was set |
| 1063987f | `quotas` | 1502 | 19 | 117 | 344,076 | Held |
| 1063987f | `tenants` | 1503 | 12 | 140 | 202,650 | Held |
| 1063987f | `copies` | 1504 | 24 | 169 | 198,251 | Held |
| 1063987f | `drains` | 1505 | 18 | 230 | 417,851 | Held |
| 1063987f | `upgrade` | 1506 | 22 | 158 | 266,294 | **Broke** G27. The same mistake |
| 1063987f | `quotas` | 1507 | 22 | 492 | 298,310 | Held |
| 1063987f | `self-test` | 1508 | 1 | 94 | 101,091 | Held. 59 of 59 falsifications were caught |
| 1063987f | `quotas` | 1509 | 18 | 422 | 341,579 | Held. With the Go client of `110b5a70` |
| cb95a455 | `upgrade` | 1510 | 17 | 167 | 253,004 | Held |
| cb95a455 | `catch-up` | 1511 | 1 | 51 | 763,652 | Held |
| cb95a455 | `overload` | 1512 | 1 | 23 | 45,141 | **Broke** G20. 736 waits, of up to 14.2 s. Known |
| cb95a455 | `blackout` | 1513 | 3 | 9 | 2,025,318 | **Broke** B8, B9, B14, G9, G14, A7, A10, C1, M2. On four cores the reader that allows trims fell behind, the disks filled, and the log stopped |
| 8da7b746 | `blackout` | 1514 | 3 | 7 | 2,127,962 | **Broke** B8, B9, B14, G9, G14, G18, A7, C1, M2. The same |
| 1063987f | `blackout` | 1514 | 3 | 19 | 2,172,144 | **Broke** B8, B9, B14, G9, G14, G18, C1, M2. The same, as a control from before the last changes |
| 8da7b746 | `slow-disks` | 1515 | 6 | 68 | 444,645 | Held |
| 8da7b746 | `limping` | 1516 | 8 | 108 | 698,664 | **Broke** B8, G9. One read took 10.1 s, of a segment on `etcd` whose leader kept freezing. Not fixed |
| 8da7b746 | `overload` | 1517 | 1 | 16 | 37,449 | Held |
| cafe0bd9 | `disks` | 1519 | 9 | 165 | 537,022 | Held |
| cafe0bd9 | `tenants` | 1520 | 15 | 181 | 165,431 | Held |
| cafe0bd9 | `mixed` | 1521 | 44 | 254 | 1,189,237 | Held |
| cafe0bd9 | `restores` | 1522 | 3 | 202 | 259,426 | Held |
| c06bcc32 | `stale-disks` | 1523 | 3 | 49 | 332,932 | Held. On two cores |
| c06bcc32 | `quotas` | 1524 | 21 | 538 | 324,937 | Held |
| c06bcc32 | `full-disks` | 1525 | 1 | 68 | 456,816 | Held |
| c06bcc32 | `blackout` | 1526 | 3 | 63 | 2,670,349 | Held. On ten cores |
| c06bcc32 | `pairs` | 1527 | 7 | 266 | 586,016 | Held |
| c06bcc32 | `copies` | 1528 | 24 | 169 | 180,717 | Held |

The simulator passed 1,500 seeds from 41,000,001 at `1063987f`, and 2,000 from 41,100,001 at `457f67d1`. `make upgrade-check` passed at `1063987f`.

## Attacks by hand

| Target | Result |
|---|---|
| Quotas: bad input, trims, retention, and a prefix of eight logs | Room always came back. `status` said nothing of a full quota, the command line's advice after a refusal misled, and a limit of `0.4B` removed the limit. Their authors then fixed all three |
| Segments without a checkpoint (`e978de50`): old keys through 49 rounds of swaps, trims, kills, wipes and restores | Every key that was sent again got its position |
| The same, on eight nodes, with the three that held the last checkpoint dead and the other five restarted | **The log took no appends**, though its open segment was whole and a log with checkpoints served. That broke promise 6. The design was removed, and at `c06bcc32` both logs serve |

## What was not checked

- The recorder reaches no power cut, damaged disk, archive, accepted loss, fork or backup, and neither the Python nor the Rust client. Its copies stay within one cluster.
- The tester did not attack a dead node's retirement with damaged replicas, a machine that comes late to a restore, or quotas under access control.
- The balancer and the `fast` commit rule were exercised only as every scenario does.
