# The promises, once more

Testers who wrote none of the system attacked `27a4895`, and others then attacked the fixes. [The check before](promises-at-the-end.md) has its own page.

**No recorded run lost, duplicated or reordered an acknowledged entry, or gave a stale tail.** Six of the 23 scenarios broke a promise of service or of `status`.
Attacks by hand found eleven new bugs, among them losses in restores and archives. Attacks on the fixes found eleven more, most of them caused by a fix, and [one fix was undone](../bugs/unused-archive-stops-restore.md). So more are likely.
**This page has no run of the recorder after those fixes.**

## The recorder

Two ran at a time on 8 cores, mostly beside other clusters. None was void.

| Commit | Scenario | Seed | Load | Seconds | Faults | Swaps | Entries | Promises held | Result |
|---|---|---|---|---|---|---|---|---|---|
| 27a48956 | `calm` | 1101 | 55 | 68 | 0 | 566 | 676,263 | 38 | Held |
| 27a48956 | `mixed` | 1102 | 54 | 134 | 41 | 249 | 1,067,283 | 42 | Held |
| 27a48956 | `lasting` | 1103 | 46 | 154 | 9 | 314 | 829,747 | 46 | Held |
| 27a48956 | `limping` | 1104 | 52 | 167 | 8 | 109 | 702,374 | 40 | Held |
| 27a48956 | `attrition` | 1105 | 52 | 87 | 2 | 176 | 355,523 | 44 | Held |
| 27a48956 | `pairs` | 1106 | 77 | 150 | 7 | 243 | 606,358 | 41 | Held |
| 27a48956 | `disks` | 1107 | 77 | 142 | 9 | 162 | 534,679 | 44 | Held |
| 27a48956 | `stale-disks` | 1108 | 92 | 105 | 3 | 109 | 294,855 | 43 | Held |
| 27a48956 | `shutdown` | 1109 | 83 | 142 | 3 | 190 | 405,648 | 43 | Held |
| 27a48956 | `late-changes` | 1110 | 80 | 71 | 6 | 157 | 199,893 | 41 | Held |
| 27a48956 | `restores` | 1111 | 89 | 108 | 3 | 200 | 261,011 | 41 | Held |
| 27a48956 | `slow-disks` | 1112 | 115 | 153 | 6 | 77 | 439,145 | 40 | **Broke** G14, G16. Appends on `etcd` with every sync at 250 ms, up to 11.7 s, 31 times. A form of [etcd-on-slow-disks](../bugs/etcd-on-slow-disks.md) |
| 27a48956 | `strangers` | 1113 | 113 | 91 | 4 | 180 | 262,239 | 45 | Held |
| 27a48956 | `pending-swap` | 1115 | 118 | 120 | 5 | 37 | 1,331,927 | 42 | Held |
| 27a48956 | `rings` | 1114 | 129 | 166 | 6 | 96 | 727,057 | 41 | Held |
| 27a48956 | `blackout` | 1116 | 150 | 114 | 3 | 53 | 2,815,373 | 40 | **Broke** G18. 3 times. The checker's mistake: the log had acknowledged 10 appends before the status ended. The check has since been replaced |
| 27a48956 | `busy-blackout` | 1117 | 148 | 109 | 3 | 20 | 1,407,082 | 40 | **Broke** B14. 3,384 times, up to 10.9 s. It shared its cores with `blackout` and a chaos cluster, and the recorder itself was kept from running for 2.2 s. Not traced |
| 27a48956 | `overload` | 1118 | 141 | 87 | 1 | 19 | 42,141 | 40 | **Broke** G20. 2,239 times, up to 34.5 s. Known: [request-waits-unread](../bugs/request-waits-unread.md) |
| 27a48956 | `catch-up` | 1119 | 147 | 83 | 1 | 74 | 733,563 | 43 | Held |
| 27a48956 | `expiry` | 1120 | 116 | 95 | 9 | 205 | 190,895 | 43 | Held |
| 27a48956 | `full-disks` | 1121 | 97 | 105 | 1 | 72 | 456,443 | 41 | Held |
| 27a48956 | `no-space` | 1122 | 111 | 100 | 5 | 97 | 66,255 | 38 | **Broke** B8, G9, G14, M5. Up to 13.4 s, with no byte free and the sequencer killed. Known: [no-space-stops-reads](../bugs/no-space-stops-reads.md) |
| 27a48956 | `full-etcd` | 1123 | 100 | 93 | 1 | 80 | 117,691 | 41 | **Broke** G18. Twice, at 51.1 s, as a trim freed space for a moment. `brief` acknowledged 101 appends between 51.00 and 51.25 s, so probably the checker's mistake of The check has since been replaced |
| 27a48956 | `busy-blackout` | 1117 | 69 | 108 | 3 | 27 | 1,199,488 | 41 | Held. The same seed with the cores to itself, as a control. It does not cancel the break above |
| 27a48956 | `slow-disks` | 1112 | 49 | 143 | 6 | 76 | 413,360 | 42 | Held. The same seed with the cores to itself, as a control (worst wait 9.2 s). It does not cancel the break above |
| 27a48956 | `self-test` | 1124 | 59 | 49 | 1 | 104 | 100,882 | 41 | Held. 52 of 52 falsifications were caught |

## The testers' own checkers

| Of | Runs | Result |
|---|---|---|
| The log, on three to seven nodes | 9, with 922,746 acknowledged batches | Eight held, and one was void. One stalled for over 14 s under overlapping faults |
| Operators' commands under load, and upgrades from 0.1.0 | 37 | 25 held, five showed new bugs, one is a lead, and six were void or stopped |
| The database, Python, HTTP, the command line and two examples | 13 | Held. Two more ended on [a new bug](../bugs/skip-spoils-fallback.md), and five were void |
| The database's new command, with upgrades and skips | 8, with 41,600 outcomes | None was wrong or applied twice. Two ended on that same bug |

## What was not checked

- Fixes that a tester only read, or whose trigger none forced: `ff70a6d`, `d6bc172`, `f940974`, `d5f6af5`, `2391b01`, `c646852`, `3dbeb3e` and `417283f`.
- `make planted` has still not run in full, and no benchmark has been run since `5228412`.

Each change to an existing test was read by someone who had not made it, and accepted.
