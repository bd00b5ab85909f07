# Faults that last

- **Question.** Why did no check notice that a hung disk or a lost zone stopped a log, or that `status` said healthy meanwhile?
- **Answer.** The checks asked for service only after healing, and never read `status`. Both now hold such faults in place, require service, and hold `status` to what they know.
- **Status.** It stands.
- **Commits.** `90b8bf3`.

**The simulator** ends about one run in six with [a phase](../test/sim/endure.go) that begins on a whole cluster and adds up to three faults that stay. It decides from its own record of what it has harmed, and
from the chains, whether a fault leaves the majorities intact, and skips one that does not. The exception is the first loss of a zone: if the machines allow a spread, a whole cluster must survive it wherever its
segments are. Asking the chains there would have excused exactly the old bug. Of 1,200 seeds, 121 served through a lasting fault, 14 of them with a bad disk and a zone away at once.

**`verify`** now deals its nodes to three zones. It loses a zone only from a cluster that has said that it is healthy, so a `status` that hides a crowded zone shows as an outage. Its disk faults need FUSE, which
the product must not depend on, so they run through a program of their own that `--disk-rig` names. After any single fault that it holds, every node must stop saying healthy.

| Old bug, put back | First of 600 seeds that fails | Scenario tests that fail |
|---|---|---|
| `outage-is-damage` | seed 177, service resumes | none; a test in `internal/storage/disk` covers it |
| `bad-disk-unnoticed` | seed 83, no outage | 4 |
| `bad-disk-never-repaired` | seed 83, no outage | 1 |
| `open-segment-stays-crowded` | seed 125, no outage | 2 |
| `sealed-segment-stays-crowded` | seed 125, no outage | 2 |
| `status-ignores-zones` | seed 125, true status | 1 |
| `status-ignores-idle-logs` | seed 390, true status | 1 |
| `stale-view-takes-over` | seed 175, no outage | 1 |

The last was missed at first. Only a standby takes over without waiting, so the cut now favours the standby's zone, and lasts longer towards the sequencer.

What the new faults found in the system is in [bad disks](bad-disks.md). They also found two mistakes in the checks. The simulator's writer retried a refused append without a pause, and so spun once
full disks refused at once; it now waits 5 ms. And `verify`'s probe took `EXPIRED` for an outage on the log whose deduplication table is full on purpose, after being pushed back for the
whole window. It now tries again there, and must still land.
