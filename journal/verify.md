# Checking the promises from outside

- **Question.** How are the promises checked from outside, on real processes at 150,000 appends a second?
- **Answer.** Each entry names its append, and positions are the order, so one pass checks a whole history.
- **Status.** It stands.
- **Commits.** The checker is `532f538`, and the command `b26bf9e`.

`switchyard verify` was written from the promises and the `.proto` comments, before there was a node to run it on, by someone
who did not write the node. `docs/testing.md` lists its checks.

## The checker

A search for a linearization cannot follow 150,000 appends a second. A log needs none: positions are the order.

- Each entry names its append, so what a reader got is one number. Only the first sighting of a position is kept, and any that
  differ. An append costs 32 bytes and a position 8, however many readers there are.
- For each position the checker finds the earliest time at which any client knew it to be written: one pass, and a minimum
  taken backwards. Every real-time rule is then one lookup, and the history is never sorted.
- Ten million appends check in 1.5 s. A real history of 15 million, with 139 million entries read, saved as 519 MB, and loaded
  and checked in 5.8 s.
- Porcupine shares none of this reasoning. It gets the first 20,000 calls of the log with conditions. If it runs out of time it
  gives no verdict, and the report says `NOT CHECKED`.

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
| Lose the deduplication table in a handover | six, with *at most once* |
| Lose the fence in a handover | *conditions hold*, *linearizable* |
| Let a tail check share a round that began before it | *tail covers* 26 times, *linearizable* |
| Answer a tail check from memory | *tail covers*, only twice; *linearizable* |
| Skip the repair | **missed** |
| Forget the seal in a restart | **missed** |
| Answer a round that was in flight when the sequencer closed | **missed** |

Twice was too near a miss. A busy sequencer seems to learn from its own failing appends that it has been replaced, and faults were
undone as soon as a successor served. With an almost idle third log, and faults held a little longer, the count rose to 37.

The first two misses were missed again after that, and are holes. From the code: without the repair the last batches are on one disk,
which shows only when that disk is lost for good, and no fault did that then. A replica that forgot its seal still refuses any batch
but the first, so it takes a majority restarting under a cut-off sequencer. The third is probably harmless: such a round began before
the close, and the mark that it reports is final.

## Accepting a loss

No general check ran the client across a gap, and so `LOST` could overtake intact entries. The fault `accept-loss` gives a database a log with one replica and wipes that disk, which is only one wiped disk to the other logs.
With the fix of the read taken out, 6 of 6 such losses broke *stays readable*: in four, a replica lacked 551 to 2,270 intact commands, and in two it stopped.

Its [runs, and what they found](runs/verify.md), have a page of their own.
