# The promises, after the fixes

[The recorder](../../test/recorder/README.md) checked [the list](../../test/promises/README.md) on five real processes. Whoever ran it wrote none of the system.

**In 41 runs no acknowledged entry was lost, moved, duplicated or read differently, no tail was stale, and no node ended by itself.** 30 held every promise that they reach.
Four bugs were new. Two, both of waiting, are fixed: [a restore overslept](../bugs/restore-oversleeps.md), and [a new member of an idle `etcd` protocol never got its vote](../bugs/idle-learner.md).
Three scenarios still break, on known issues: `overload`, `catch-up` and `no-space`. The other two new ones were found late, and no run here has a fix for them:

- **(a) During a restore, `GetChain` can give a sealed segment the wrong bounds** (B11, [since fixed](../bugs/provisional-segment-bounds.md)). Seen in 2 of 3 restores without a backup, and in none of 6 with one. It lasted for the 5 to 7 s in which the logs were read-only. In one case a segment ended 5 positions early, two were empty,
  and the next began 8,412 early. Those are the stand-ins of `walk.bridge` for a stretch that has not been found yet, and nothing in the answer says so. A read of that range waited, and got the right entries.
- **(b) With every sync of every disk at 250 ms, two reads waited 10.4 and 10.8 s** (B8, G16, [open](../bugs/etcd-on-slow-disks.md)), in 1 of 2 runs. Appends waited 7.5 s. Their logs had been on `etcd`, whose segments timed out, and the metadata store changed its leader.
  The full suite had just begun on the same cores, which may have had a part. The cause was not traced.

## Every run

They are in the order in which they began. Seeds 1 and 2 are those that were run at `66ff66f`, or a new scenario's first. The others are fresh. Make one with `make promises ARGS='mixed --seed 11'`.

The runs had 8 of 32 cores, mostly two runs at a time, and shared those with the full suite at first, and again from `slow-disks` with seed 11. *Load* is the whole machine's average at a run's start and end. So the waits are longer than on free cores.

| Commit | Scenario | Seed | Load | Faults | Entries | Verdict |
|---|---|--:|--:|--:|--:|---|
| `f6ba402d` | `expiry` | 2 | 196 to 219 | 9 | 194,609 | **Broke B9 A5 C1 C3.** [Known](../bugs/cut-off-writer-expires.md), and before its last fix. No token landed twice |
| `f6ba402d` | `mixed` | 1 | 219 to 163 | 41 | 988,084 | Held |
| `f6ba402d` | `restores` | 1 | 185 to 212 | 3 | 279,909 | **Broke B8 G9 G13 G14 A15.** [New](../bugs/restore-oversleeps.md). A15 was the check's mistake (4) |
| `f6ba402d` | `attrition` | 1 | 163 to 233 | 2 | 358,400 | Held |
| `f6ba402d` | `strangers` | 1 | 212 to 173 | 4 | 262,038 | **Broke G18.** The check's mistake (5). The record holds under the mended one |
| `f6ba402d` | `late-changes` | 1 | 233 to 166 | 6 | 195,647 | Held |
| `f6ba402d` | `slow-disks` | 1 | 173 to 115 | 5 | 338,122 | Held |
| `f6ba402d` | `pairs` | 1 | 166 to 102 | 7 | 626,711 | Held |
| `f6ba402d` | `full-etcd` | 1 | 115 to 98 | 1 | 118,851 | **Broke G14.** The scenario's mistake (7) |
| `654a4d8b` | `pending-swap` | 1 | 102 to 86 | 5 | 1,434,362 | Held |
| `654a4d8b` | `expiry` | 2 | 83 to 83 | 9 | 196,679 | **Broke C3.** The check's mistake (6). The record holds under the mended one |
| `654a4d8b` | `calm` | 1 | 86 to 80 | 0 | 674,938 | Held |
| `654a4d8b` | `lasting` | 1 | 80 to 149 | 9 | 848,831 | Held |
| `654a4d8b` | `self-test` | 1 | 83 to 90 | 1 | 102,116 | Held. 51 of 51 falsifications were caught |
| `654a4d8b` | `limping` | 1 | 149 to 106 | 8 | 696,591 | Held |
| `654a4d8b` | `rings` | 2 | 106 to 108 | 6 | 827,126 | Held |
| `654a4d8b` | `no-space` | 1 | 108 to 91 | 5 | 65,617 | **Broke B8 G9 G14 M5.** [Known](../bugs/no-space-stops-reads.md), now only with no space at all |
| `654a4d8b` | `full-etcd` | 1 | 91 to 59 | 1 | 114,800 | Held |
| `baf165b5` | `blackout` | 1 | 59 to 65 | 3 | 2,683,473 | Held |
| `baf165b5` | `busy-blackout` | 1 | 65 to 55 | 3 | 1,220,212 | Held |
| `baf165b5` | `overload` | 2 | 55 to 37 | 1 | 50,764 | **Broke B9 B14 G14 G20 A7 C1.** Known: [the collapse](../bugs/overload-collapse.md), and [unread requests](../bugs/request-waits-unread.md). No better than at `66ff66f` |
| `baf165b5` | `catch-up` | 2 | 37 to 36 | 1 | 738,303 | **Broke B15.** [Known](../bugs/reader-never-catches-up.md). 1.7 MiB/s of a log that grew by 8.4 |
| `baf165b5` | `full-disks` | 1 | 36 to 53 | 1 | 456,175 | Held |
| `ef1d65c2` | `mixed --on-disk` | 2 | 40 to 75 | 42 | 941,662 | Held |
| `ef1d65c2` | `strangers` | 2 | 53 to 75 | 4 | 259,610 | Held |
| `67351bf6` | `disks` | 1 | 75 to 63 | 8 | 507,365 | Held |
| `67351bf6` | `stale-disks` | 1 | 63 to 66 | 3 | 302,636 | Held |
| `67351bf6` | `shutdown` | 1 | 66 to 49 | 3 | 395,532 | Held |
| `67351bf6` | `restores` | 11 | 56 to 51 | 3 | 294,542 | **Broke B11 B16 G13.** New (a). The waits are now 7 s |
| `67351bf6` | `attrition` | 1 | 49 to 44 | 2 | 384,909 | Held |
| `67351bf6` | `stale-disks` | 11 | 51 to 44 | 3 | 296,820 | Held |
| `67351bf6` | `restores` | 1 | 44 to 48 | 3 | 262,513 | **Broke B11 B16 G13.** New (a) |
| `67351bf6` | `shutdown` | 11 | 44 to 44 | 3 | 384,399 | Held |
| `d5cc34e3` | `mixed` | 11 | 48 to 49 | 37 | 1,012,909 | Held |
| `d5cc34e3` | `attrition` | 11 | 44 to 49 | 2 | 361,471 | Held |
| `d5cc34e3` | `expiry` | 11 | 49 to 59 | 7 | 193,947 | Held |
| `d5cc34e3` | `limping` | 11 | 49 to 96 | 8 | 706,425 | Held |
| `d5cc34e3` | `slow-disks` | 11 | 59 to 86 | 5 | 356,045 | **Broke B8 G9 G16.** New (b) |
| `dfa1aca8` | `disks` | 11 | 86 to 131 | 9 | 530,512 | Held |
| `dfa1aca8` | `mixed` | 12 | 131 to 180 | 43 | 881,787 | Held |
| `dfa1aca8` | `stale-disks` | 12 | 180 to 106 | 3 | 296,973 | Held |

An earlier try on about `9d87191d` was interrupted, and its records and seeds are lost. It saw `rings`, `full-disks`, `stale-disks`, `shutdown` and `disks` hold, and `overload`, `catch-up` and `no-space` break as known.

## The database's recorder

`go test ./configdb -run TestRecorded -record 4m` checks D1 to D3 and the locks, through faults of nodes and replicas.

| Commit | Snapshots | Seed | Load | Calls | Verdict |
|---|---|--:|--:|--:|---|
| `654a4d8b` | shared | 6018478403808020231 | 143 to 85 | 52,386 | Held |
| `654a4d8b` | own | 16505704781742295529 | 143 to 85 | 84,744 | The answers held. **Broke G19:** two minutes after a wipe the `etcd` protocol still had four voters. [New](../bugs/idle-learner.md) |
| `67351bf6` | own | the same | 75 to 56 | 93,770 | Held, with the fix |

A trial that wiped a node of an idle cluster showed that bug again at its first wipe, on `baf165b5`. The other recorder cannot, since its logs keep swapping to `etcd`.

## Changes to the checks

The first three are an earlier checker's, and were read against the recorder as it was for `66ff66f`. Someone other than their author has read and accepted 4 to 6. The self-test ran with 1 and 3 to 6.

1. **Kept.** `attrition` waited until both lost nodes had lost their votes. Five voters now [stop at four](../bugs/store-shrinks-to-two.md) on purpose, and no promise of the list says otherwise. It demands exactly four, with every living node among them, and the same service through the same restarts.
2. **Dropped.** `attrition` was to overlook segments on `etcd` that `status` called under-replicated. The check was right and `status` was wrong, and has been fixed.
3. **Kept.** A claim that one node takes no appends is false only once it has lasted for 2 s, as a claim about a log always was. A cut of half a second makes it true, and delays nobody for the second that the check looks for. That check is itself new.
4. A15 compares chains' versions within one metadata store. **A restore makes a new store, in which a version can be lower than before** (23 after 166). No call takes a version.
5. G18 counted a node as away from the moment of SIGTERM. This one went on answering for 5 s, and `status` named it within a second of its last answer. A node that answers is now not away.
6. C3 allows `EXPIRED` for a new `Named` writer that replays an acknowledged token a whole window later. A log that has forgotten it can only refuse it or take it twice, which B6 forbids.
7. The first form of `full-etcd` called the disks roomy at the first append after a trim, and the writers' backlog then filled them again. It now waits for the trim of that too. Appends went on 8.5 s after that second trim, which is slow, and just within the promise. Someone else has since read this change.

## What was not checked

- **Not at all:** B18 (power cuts), B19 (full size), G1, G2, G3, G6, G11, G21, G23, G24, G26, G27, A12, A13, A16, C7 (Python), M3, M7, M8, M10, M11, S2, S5, S6 and S7.
- **Only as part of others:** B20, B21, G25 and A14. R1 to R4 and D4 are reached only through the database, and R5, R6, D5 and D6 are not.
- **In part:** B14 (4,000 clients, not 60,000), G13 (one machine missing, and no archive), G16 (slow and hung syncs, but no dead disk and no zones), A4 (no `ResetFence`), S1 (three calls by gRPC), S3 (four kinds of stranger at five ports),
  and S4 (7,000 connections without a credential, but no flood by a principal).

Time ran out before these had a seed above 2, or a run on a build with [the check of a restarted member's log](../bugs/raft-member-loses-last-write.md) (`67351bf6` and later):
`calm`, `lasting`, `pairs`, `rings`, `pending-swap`, `late-changes`, `strangers`, `blackout`, `busy-blackout`, `overload`, `catch-up`, `full-disks`, `full-etcd` and `no-space`.

The suite has tests of many of these, but by those who wrote the code. Each scenario ran only a few times, so a rare race can have passed.
