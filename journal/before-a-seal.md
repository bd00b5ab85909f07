# Before a seal

- **Question.** What must be known before a log that works is sealed by choice?
- **Answer.** That the metadata store has just taken a write, that the next protocol has just answered, and that it can carry the load.
- **Status.** It stands.
- **Commits.** `eee982b`.

## The store

A handover began by reading the chain, and took the answer for proof that its compare-and-swap could follow. A store over its quota answers reads and refuses writes,
so the next routine roll sealed a healthy segment and could open no other. The driver now writes one key just before the seal, unless the segment has stopped anyway. So a failover
costs what it did, and a planned handover costs one more write, made while appends still flow. Deleting a log seals it too, and had the same fault.

The write comes after the prepare and the warming of the table, which may take seconds, and not where the read was.

## The next protocol

A pending swap was part of every handover. With the `etcd` protocol down, a failover first waited for a prepare's 5 s timeout there. The sequencer's own rolls and repairs
did not happen at all, since only a broken log fell back to its present layout.

| Option | Verdict |
|---|---|
| A short timeout for the prepare while the log is broken | Still delays the failover, and a log could never leave a dead protocol for one whose prepare is slower than that timeout |
| Prepare both, and take the first | Does nothing for a log that breaks while its one handover is already waiting |
| **Try the protocol beside the handovers, and hide the swap from them until it answers** | One more prepare and delete for each change of protocol, outside the pause |

A node that takes over has not made the trial, so it keeps the present protocol, and swaps afterwards. A swap whose driver dies after its seal therefore takes two handovers now, not one.
If a protocol dies in the milliseconds between its trial and the real prepare, one timeout is still paid.

## The load

A protocol may declare a `Capacity`. The node watches the log, and the others on that protocol, for 200 ms, and refuses an unconfirmed swap that would exceed it. `etcd` declares 32 MiB/s,
just below the worst of [the baseline's runs](runs/baseline.md), and its quota of 32 GiB, which a migration could fill. That is a figure from one kind of machine, and slower disks will carry less. Measuring
the protocol with a trial load was rejected, because it would write batches to a placement that no chain records, and would slow the logs that are there already.

## The checks

The simulator has a `store-full` fault, and fails a run in which a sequencer seals its working segment during it. With the old bug planted, seed 149 of 500 and two scenario tests caught it. A swap that is
not tried first is caught by one scenario test, and by no seed: a delay is no violation once the faults have healed. `verify` has neither fault.
