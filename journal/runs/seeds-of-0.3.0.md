# Fresh seeds, for 0.3.0

The 20,000 seeds from 440000000000 on were run, with their 5,000 busy ones. The last hundred of each thousand had `-restores 1`. The first 19,000 ran on the product of `a9b093f0`, and the rest with the fix below.
Eight failed, and one of those was a loss. A thousand seeds took about 95 s on seven cores.
Then 1,900 seeds from 440000030000 on, and 475 busy ones, all with `-restores 1`, ran on `c04ea2f3`. One failed.

## The seeds that failed

All are pinned. The first three are from an earlier sweep.

| Seeds | What | Outcome |
|---|---|---|
| 330000000384, 330000101169, 1330000106220 | A log waits for `node vouch` | [An open bug](../bugs/memo-takes-older-for-damaged.md), which is wider than its page had said |
| 440000007450, 440000009868, 440000015256, 440000015709, 440000017293, 1440000018444 | The same | The same bug. Each passes with `b20d5182` put back |
| 440000012981, with `-restores 1` | Entries that an accepted loss kept cannot be read | [A loss, now fixed](../bugs/holder-retires-with-last-copy.md) |
| 440000031399, with `-restores 1` | A log does not go on after its loss was accepted | [A bug, now fixed](../bugs/rebuild-undoes-entryless-cut.md) |
| 1440000000944, with `-restores 1` | "The restore asks about a clone, though n2 is up to date" | The check was wrong: see below |

## A question that was due

Five of seven machines stayed away from a restore. Segment 4 had been archived, and segment 5 was only on three of the five. So no link led from the disks back to segment 4, and the restore asked whether a clone had written it,
[as it is meant to](../bugs/clone-continues-lost-segment.md). The simulator held that one machine with an up-to-date manifest rules the question out. But a manifest names only the open segment.

The check now allows the question only if it names a log in which an archived segment is followed by one that was wholly on missing machines. The seed's operator then answers, and every later check passes.

A planted mistake that doubts linked segments too was tried on 400 seeds with restores. None of them reached the check, so that showed nothing about it. A second reader accepted the change, and noted that it excuses a whole log and not one segment.

## On the final build

The 20,000 seeds from 550000000000 on, with their 5,000 busy ones, ran on `7bedff47`. The last 2,000 had `-restores 1`. Ten failed, and **none of these is pinned**.

| Seeds, after 5500000 | What | Outcome |
|---|---|---|
| 00626, 01361, 05627, 11711, 14225, 14615, 19499 | A log waits for `node vouch` | [The memo's bug](../bugs/memo-takes-older-for-damaged.md). All but 14225 pass with its fix |
| 08210 | A restore asks whether its backup is of another history, while three machines of four are away | [A needless question, now fixed](../bugs/backup-detached-from-idle-record.md) |
| 10764 | A restored log is disabled, since its deletion had been asked for, and one machine is away | [Nobody had asked: a bug, now fixed](../bugs/live-log-recorded-as-deleted.md) |
| 14276 | A seal misses two committed batches | A fault of the model, which is not yet mended: see below |

Seed 550000014276 has `Vouching` off, so its nodes keep no counts, and every disk passes for unrefuted. Real nodes always keep them. Two of five replicas then went back, a third was absent, and the other two had missed the batches.
A seal gives up on an absent replica only because the witnesses would have refuted one of two older disks. So such a plan should let only one disk go back.
As a check, that plan ran with 2,500 other seeds, and with only kills and older disks. Eight lost batches with `Vouching` off, and none with it on.
