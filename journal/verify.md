# Checking the promises from outside

`switchyard verify` was written from the promises and the `.proto` comments, before there was a node to run it on, by someone
who did not write the node. `docs/guarantees.md` lists its checks.

## The checker

A search for a linearization cannot follow 150,000 appends a second. A log needs none: positions are the order.

- Each entry names its append, so what a reader got is one number. Only the first sighting of a position is kept, and any that
  differ. An append costs 32 bytes and a position 8, however many readers there are.
- For each position the checker finds the earliest time at which any client knew it to be written: one pass, and a minimum
  taken backwards. Every real-time rule is then one lookup, and the history is never sorted.
- Ten million appends check in 1.5 s. A real history of 15 million, with 139 million entries read, saved as 519 MB, and loaded
  and checked in 5.8 s.
- Porcupine shares none of this reasoning. It gets the first 20,000 calls of the log with conditions. If it runs out of time it
  gives no verdict, and the report's count of cross-checked calls is 0.

Wrong at first: positions were tracked only up to the number of entries sent, so a duplicate was reported as a gap.

## Cuts without root or hooks

Nodes advertise a proxy. It finds a connection's origin through `/proc`, and only when a cut needs it, since that is slow on a busy
machine. A cut holds bytes back instead of dropping them, which is all that TCP shows of loss. A connection whose origin cannot be
found is closed, so nothing gets around a cut. The proxy's own test found one bug, under load: a reset missed connections that
were still being traced, and delivered what it should have lost.

## Can it fail?

Ten bugs were planted by hand, one at a time, in a copy of `c828bf1`. Each had one run: seed 2, 60 s, 3,000 appends/s.

| Bug | Caught by |
|---|---|
| Acknowledge after one replica | twelve checks |
| Check the seal on receipt, not after the sync | ten, with *no ghost after a seal* and *readers agree* |
| Publish the mark before the commit | eight, with *readers agree* 1,642 times |
| Lose the writers' table in a handover | six, with *at most once* |
| Lose the fence in a handover | *conditions hold*, *linearizable* |
| Let a tail check share a round that began before it | *tail covers* 26 times, *linearizable* |
| Answer a tail check from memory | *tail covers*, only twice; *linearizable* |
| Skip the repair | **missed** |
| Forget the seal in a restart | **missed** |
| Answer a round that was in flight when the sequencer closed | **missed** |

Twice was too near a miss. A busy sequencer seems to learn from its own failing appends that it has been replaced, and faults were
undone as soon as a successor served. With an almost idle third log, and faults held a little longer, the count rose to 37.

The first two misses were missed again after that, and are holes. From the code: without the repair the last batches are on one disk,
which shows only when that disk is lost for good, and no fault does that yet. A replica that forgot its seal still refuses any batch
but the first, so it takes a majority restarting under a cut-off sequencer. The third is probably harmless: such a round began before
the close, and the mark that it reports is final.

## What it found

No violation, in 17 runs with 39 minutes of faults on the first builds that had a node (`c828bf1` to `1ecf0a0`): 53 million appends,
2,226 faults, 13,262 swaps and 16,971 seals, 8,065 of them with appends in flight. The faults grew during the series: the idle log from
seed 6, long holds from seed 10, `cut-metadata` from seed 12.

| Seeds | Nodes | Protocols | Rate asked | Seconds each | |
|---|---|---|---|---|---|
| 2–7, 9, 12, 13 | 3, 5, 7 | both | 5,000 | 60–200 | |
| 8, 15 | 3, 5 | quorum | 20,000 | 150, 200 | 15: kills, storms and one-way cuts only |
| 14, 17 | 5 | both, quorum | 5,000 | 200, 150 | storms with cuts and freezes; storms with kills |
| 11 | 5 | etcd | 2,000 | 120 | |
| 16 | 5 | both | 1,500 | 150 | built with the race detector |
| 18 | 5 | quorum | 150,000 of 128 B | 150 | 22.5 million appends |
| 10 | 5 | quorum | 150,000 of 1 KB | 120 | 15.2 million appends; the disk held 22 GB |

So only 4.5 of the minutes were at the peak rate, and at 1 KB the cluster did not keep up: it averaged 127,000 a second, with seconds
of backlog. The machine was shared and overloaded throughout, and all traffic between nodes crosses the proxy, so the waits in these
runs say nothing about the product's speed.
