# The promises, checked a third time

A tester who wrote none of the system ran every scenario of [the recorder](../../test/recorder/README.md) on fresh seeds. [The](promises.md) [earlier](promises-again.md) runs have their own pages.

**No run of the recorder lost, duplicated or reordered an acknowledged entry, or gave a stale tail.** But attacks by hand found over thirty new bugs, among them many losses.
Most needed a restore, an accepted loss or a damaged disk. Each has a page in [the index](../README.md#the-bugs), or is an attack on another's page. [The last check](promises-at-the-end.md) followed their fixes.

## The recorder

The runs had 8 cores of a busy machine, and up to three light clusters shared those. The reruns are on later code and with less beside them, so they do not say which of the two helped.

| Commit | Scenario | Seed | Load | Seconds | Faults | Swaps | Entries | Promises held | Result |
|---|---|---|---|---|---|---|---|---|---|
| f82e7837 | `mixed` | 701 | 40 | 135 | 47 | 267 | 1,023,601 | 42 | Held |
| f82e7837 | `disks` | 702 | 68 | 135 | 9 | 179 | 518,822 | 44 | Held |
| f82e7837 | `stale-disks` | 703 | 86 | 106 | 3 | 114 | 292,317 | 43 | Held |
| f82e7837 | `attrition` | 704 | 90 | 88 | 2 | 181 | 357,715 | 44 | Held |
| f82e7837 | `lasting` | 705 | 90 | 151 | 9 | 313 | 828,231 | 46 | Held |
| f82e7837 | `pairs` | 706 | 88 | 150 | 7 | 263 | 616,887 | 42 | Held |
| f82e7837 | `shutdown` | 707 | 58 | 147 | 3 | 195 | 418,126 | 43 | Held |
| f82e7837 | `late-changes` | 708 | 73 | 70 | 6 | 136 | 196,386 | 41 | Held |
| f82e7837 | `limping` | 709 | 100 | 168 | 8 | 102 | 692,653 | 40 | Held |
| f82e7837 | `rings` | 710 | 112 | 177 | 6 | 108 | 783,290 | 41 | Held |
| f82e7837 | `restores` | 711 | 113 | 116 | 3 | 200 | 282,920 | 41 | Held |
| f82e7837 | `expiry` | 712 | 87 | 95 | 11 | 224 | 195,522 | 44 | Held |
| f82e7837 | `slow-disks` | 713 | 71 | 114 | 5 | 69 | 328,513 | 40 | **Broke** G14 (57 times, for up to 13.1 s); G16 (57 times). With every sync at 250 ms, appends on `etcd` waited. Known for reads: [etcd-on-slow-disks](../bugs/etcd-on-slow-disks.md). Other clusters shared the cores |
| f82e7837 | `pending-swap` | 714 | 77 | 122 | 5 | 34 | 1,351,365 | 42 | Held |
| f82e7837 | `calm` | 715 | 72 | 68 | 0 | 695 | 678,091 | 38 | Held |
| f82e7837 | `strangers` | 716 | 86 | 87 | 4 | 182 | 254,538 | 45 | Held |
| f82e7837 | `full-etcd` | 717 | 94 | 88 | 1 | 75 | 114,807 | 42 | Held |
| f82e7837 | `full-disks` | 718 | 66 | 104 | 1 | 73 | 456,209 | 41 | Held |
| f82e7837 | `no-space` | 719 | 59 | 98 | 5 | 98 | 64,753 | 42 | Held |
| f82e7837 | `blackout` | 720 | 92 | 107 | 3 | 56 | 2,698,649 | 40 | **Broke** G18 (1 times). 1.2 s after all nodes had started again, `status` was healthy and no client of one log had been answered yet. [Traced since](promises-at-the-end.md#status-after-a-blackout). Other clusters shared the cores |
| f82e7837 | `busy-blackout` | 721 | 98 | 109 | 3 | 22 | 1,366,890 | 39 | **Broke** B14 (71842 times, for up to 15.6 s); G14 (255 times, for up to 15.6 s). After all nodes were killed. Other clusters shared the cores, and [two sound metadata members stopped as they started](../bugs/member-panics-at-restart.md) |
| f82e7837 | `catch-up` | 722 | 242 | 83 | 1 | 72 | 732,506 | 43 | Held |
| f82e7837 | `overload` | 723 | 271 | 115 | 1 | 35 | 56,537 | 41 | **Broke** G20 (7924 times, for up to 87.0 s). Known: [request-waits-unread](../bugs/request-waits-unread.md) |
| f82e7837 | `self-test` | 724 | 165 | 51 | 1 | 97 | 100,235 | 41 | Held. It caught 52 of 52 falsifications |
| 50a09984 | `busy-blackout` | 721 | 77 | 108 | 3 | 30 | 1,221,104 | 41 | Held. The same seed on later code, beside one light cluster |
| 50a09984 | `slow-disks` | 713 | 65 | 146 | 6 | 75 | 424,066 | 42 | Held. The same seed on later code, beside one light cluster |
| 50a09984 | `blackout` | 720 | 72 | 107 | 3 | 55 | 2,689,031 | 41 | Held. The same seed on later code, beside one light cluster |
| 07fcd6fa | `overload` | 723 | 77 | 91 | 1 | 23 | 50,138 | 41 | **Broke** G20 (4925 times, for up to 63.3 s). Known: [request-waits-unread](../bugs/request-waits-unread.md). The same seed on later code, with no other cluster |

## Other harnesses

| Part | Runs on real processes | Result |
|---|---|---|
| The core | 23 random runs on three to seven nodes, with 338 episodes of faults and 957,000 acknowledged batches. They had power cuts, old and empty disks, an own etcd and upgrades | Nothing was lost. Three ended early on bugs, and three on the harness's mistakes |
| The operator's tools | 21 random runs of commands and faults under load | 13 held, one showed a bug, two gave leads, and five were void |
| The database | 42 random runs with holes, and with replicas that were paused, killed or absent | All held, four after `db vouch` |
| The handover | 44,000 appends with cuts during swaps | No loss and no stale tail. Few cuts fell inside the guards' vote |

Seven readers who had written none of it read the changes from `66ff66f` to `4357a2b`, each a part, leaving out the tests and the generated code.

## What nothing reached

Archives in S3, expired certificates, `--retain-bytes`, power cuts during a restore, database replicas with state on disk, and bare gRPC streams and idempotency keys under faults other than the recorder's.
Of the promises: B19, G2, G3, G21, G26, C7, M10, S2 and S5 to S7. Nothing tested latency.

## Leads

These were seen once or only read.

- **The database.** A recipe's lock that was void may take effect when it is replayed behind a gap. That [was a bug](../bugs/skip-rejudges-locks.md).
