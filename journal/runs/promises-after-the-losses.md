# The promises, after the losses were ended

A tester who wrote none of the system ran [the recorder](../../test/recorder/README.md), unchanged, on fresh seeds. **No run broke a promise.**
Each scenario ran once. Four ran at a time, each on five cores where the recorder asks for eight, at a load of about 90.

| Commit | Scenario | Seed | Seconds | Faults | Swaps | Entries | Promises held | Result |
|---|---|---|---|---|---|---|---|---|
| 3c37280e | `mixed` | 1301 | 135 | 44 | 230 | 944,857 | 42 | Held |
| 3c37280e | `lasting` | 1302 | 159 | 9 | 304 | 860,279 | 46 | Held |
| 3c37280e | `limping` | 1303 | 166 | 8 | 104 | 701,348 | 40 | Held |
| 3c37280e | `catch-up` | 1304 | 80 | 1 | 83 | 732,084 | 43 | Held |
| 3c37280e | `restores` | 1305 | 110 | 3 | 215 | 270,980 | 41 | Held |
| 3c37280e | `pending-swap` | 1306 | 123 | 5 | 38 | 1,363,093 | 42 | Held |
| 3c37280e | `rings` | 1307 | 177 | 6 | 96 | 786,675 | 41 | Held |
| 3c37280e | `expiry` | 1308 | 94 | 10 | 211 | 203,277 | 43 | Held |
| 3c37280e | `shutdown` | 1309 | 139 | 3 | 170 | 396,738 | 43 | Held |
| 3c37280e | `calm` | 1310 | 72 | 0 | 491 | 674,448 | 38 | Held |
| 3c37280e | `late-changes` | 1311 | 71 | 6 | 148 | 203,603 | 41 | Held |
| 3c37280e | `strangers` | 1312 | 91 | 4 | 171 | 258,710 | 45 | Held |
| 3c37280e | `stale-disks` | 1314 | 104 | 3 | 129 | 290,954 | 43 | Held |
| 77ab6612 | `attrition` | 1315 | 89 | 2 | 169 | 359,037 | 44 | Held |

## What was not checked

- These were not run, for lack of time: `pairs`, `disks`, `slow-disks`, `blackout`, `busy-blackout`, `overload`, `full-disks`, `no-space`, `full-etcd`, and the recorder's self-test. They include all six that [broke a promise the time before](promises-once-more.md).
- `catch-up` broke B15 in four runs of five at `110b5a70`, so one run that holds says little about it.
- The recorder reaches none of [the later promises](../../test/promises/README.md), N1 to N12, which concern archives, histories, accepted losses, admission and `FORKED`. Nor does it run two builds together.
- The runs at `3c37280e` precede the last changes to repair and to [reads on `etcd`](../bugs/etcd-reads-wait-for-dead-members.md).
