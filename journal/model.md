# Modelling the handover

The handover's bugs need two sealers, a late write and a restart in one particular order, which a
test seldom meets. So the protocol was written in Promela from its description, alongside the
code, and the code was then read against it. [spec/README.md](../spec/README.md) maps one to the other.

## Making it fit in `make test`

The budget was two minutes and 4 GB on two cores.

- **Two models, joined at the loglet's contract.** One model of everything was not tried: each
  half reaches ten million states alone.
- **No channels.** A message is state that its receiver may act on at any time or never. That
  allows more than a real network can do, and needs no queues in the state.
- **Drivers have no state.** Racing and timed-out compare-and-swaps are one set of proposed
  lengths, of which the store applies any one. That covers any number of drivers.
- **Several small runs.** Three segments, each with a checkpoint of two batches and two appends,
  hold in 12.6 million states, but take 1.7 GB. Two runs of under 4 million stand in for that
  one: one with the long checkpoint, and one with the two appends.

Spin 6.5.2, exhaustive, with no hash compaction and no partial-order reduction. Times include
compiling, two runs at once on two cores of a busy machine. All of `make spec` took 70 s.

| Model | Size | States | Time |
|---|---|--:|--:|
| quorum | 2 batches, 2 sealers | 10,173,904 | 23 s |
| quorum | 2 batches, 2 sealers, a member born sealed, an old disk | 6,265,923 | 13 s |
| quorum | 2 batches, two damaged disks | 6,125,968 | 15 s |
| quorum | 2 batches, restarts, an old disk | 4,699,730 | 20 s |
| quorum | 1 batch, 2 sealers, restarts, an old disk | 3,065,494 | 9 s |
| quorum | 3 batches | 2,264,971 | 6 s |
| quorum | 2 batches, failing writes | 419,531 | 3 s |
| handover | 2 segments, 3 tokens of 2 writers, a tail check | 12,475,082 | 18 s |
| handover | 3 segments of 2 appends, a checkpoint of 1 batch | 3,715,091 | 5 s |
| handover | 3 segments of 1 append, a checkpoint of 2 batches, a tail check | 3,413,659 | 7 s |

## What it caught

**In the protocol as designed, nothing.** To show that it could have, 26 mistakes are planted one
at a time, and each must break the promise that `spec/checks.txt` names for it. Each is found in
about a second, compiling included. Spin's report of unreached statements was also read, on small
runs: it lists only the ends of loops, faults that the run had switched off, and a failing assertion.

**The model missed the worst bug, and reading the code against it found it.** The first model
acknowledged each offset separately, and no write failed. In the code an acknowledgement stands
for all before it, and a write refused by a full disk can be followed by one that succeeds:

1. Batch k syncs on A. B's disk is full and refuses it. C is behind.
2. Space is freed, and B syncs and acknowledges k+1. The appender counts that for k too, and
   commits k with one copy.
3. A is lost. B and C are a sure majority, and seal at k.

A replica now acknowledges nothing after a failed write. The model has both facts, and finds the
old behaviour (`BUG_ACK_AFTER_FAILED_WRITE`) within 53,000 states.

The same reading found bugs where the model does not go, in making and deleting logs:

- A creation that timed out but won, and was then deleted by another client, was retried with the
  same identities. That opens a segment twice, and lets the old log's garbage take the new one's data.
- A deletion went ahead when its seal failed. If it was the deleting node that was cut off, the
  other side went on acknowledging appends to a log that was gone.

Both were fixed. They were found by reasoning, and not reproduced.
