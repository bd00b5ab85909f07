# Ages, accepted losses and hidden forks, attacked

A model that had not written them attacked [the stopwatch](../clocks.md#a-wrong-majority), [what `accept-loss` keeps](../bugs/loss-drops-striped-segment.md) and [`FORKED` when unsure](../bugs/gap-hides-fork.md).
It used real processes on four cores of an overloaded machine, recorded each append, and checked the trims, reads and saved files against that record.

## What broke

| Find | Cause | Now |
|---|---|---|
| On `etcd`, with two nodes of four gone, the dry run of `accept-loss` took 23 to 28 s, and `--yes` gave up after its 30 s | Without a majority only a timeout ended a read beyond the last batch, and the command makes about ten. The client also [cut each attempt short](../bugs/lengthy-change-never-ends.md) | Repair's reads end once the remaining members have answered. The dry run takes 2.3 s |
| Once it was quick, the command was refused within 10 s of a member's start, and its test failed. The test had passed only by being slow | A member that had lost its leader was taken to be waiting for its first election | That wait ends with the member's first leader |
| A read on `etcd` that spanned a missing key gave the later batches under the wrong offsets, so the hole was not found | It counted the keys of a page, and did not look at them | A page ends at its first hole |
| A standby that had been restored several times answered `FORKED` to 9 of 10 honest readers that were trimmed past | A branch that had not begun was dropped | It is kept |
| From a log's third restore on, an unmarked fork was doubted at the wrong positions, so either answer could be wrong | The list of restores is not in order | The branches keep the order |

## What held

- **Ages.** A busy log, a dormant one and a standby kept 45 s, and another log seven days. They went through 18 restarts with clocks up to 400 days out, four restores with such clocks, and five changes between this build and 0.2.1.
  Nothing went before 47 s, and all went in the end. The restores delayed that by up to 70 s.
- **The store.** After a power cut, 2,000 ageing logs were each written at 1, 2 and 5 minutes. Each round took about 3 s of processor time on three nodes together. The hundred that kept four minutes were trimmed.
- **The three planted bugs of clocks** each fail tests of `internal/control/repair`. A sweep of 200 seeds caught two. It missed `age-from-the-sealers-clock`, which `internal/meta/chain` catches too.
- **Accepted losses** under six writers, on `striped`, `quorum` and `etcd`, and beside nodes of 0.2.1. Every entry that was kept or saved was the one acknowledged there. On `striped` and `quorum` each acknowledged entry was kept or saved.
  On `etcd` the log kept what the survivor had applied, which was less than was acknowledged if the survivor had been cut off or paused.
- **The last round of a striped segment cannot be proven.** A sequencer that is closed with those batches in flight ends the segment before them, and leaves the same copies.
- **Forks.** A restore and a fork by 0.2.0, upgraded through 0.2.1 and restored six more times, gave `FORKED` to every reader of another history. Honest readers got it only at positions from before the upgrade.
- **The limit of format 4.** Its test fails if unproven batches are served, and if they are not saved. Without the directory's rows its boundary moves from 44 to 83, so a row is what proves 44.
- **By reading.** The config database's leases and history go by monotonic clocks. Only the time that a lease is said to have left uses a date.

## Not reached

- A loss on `etcd` whose successor cannot be ended. No attempt had a successor recorded when the nodes died, so only the protocol's own tests cover its `Committed`.
- `accept-loss` on `examples/raftloglet`, which passes the `Committed` cases of `loglettest`. With its whole group gone, its reads wait 5 s each, so the command probably needs a longer `--timeout`.
- `take-archives` under wrong clocks, and `chain.ByTheClock`, were only read. Both still trust a date, as [the guarantees](../../docs/guarantees.md#wrong-clocks) and [the restore's page](../../docs/restore.md#a-restore-without-all-the-disks) say.
