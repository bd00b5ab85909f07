# Wrong clocks

- **Question.** Whose clock says that a segment is old enough to trim or archive?
- **Answer.** A majority's. The nodes report their clocks with each ping, a segment is dated a second after its seal, and both ends of an age are chosen to make it shorter.
- **Status.** It stands.
- **Commits.** `5f0ec77`, `7a80164`.

**The problem.** An age was the trimming node's clock minus the sealing node's. With a policy of seven days, one node that was 30 days
ahead trimmed entries that were seconds old. So did one that was 30 days behind, once it had sealed a segment and a healthy node looked at
the date. The limit on cursors and `--archive-after` used the same subtraction.

| Option | Why not, or why |
|---|---|
| Count elapsed time on monotonic clocks | Nothing survives a restart, so the count would have to be written to the store all the time, for every log |
| Refuse to start with a clock that disagrees, as CockroachDB does | It turns a wrong date into a lost node, though nothing else here needs a clock. A clock can also jump after the start |
| Correct the local clock by an offset, and date the segment in the handover | A node that wakes from a suspend has a stale offset, and is likely to take part in a handover just then. The handover cannot wait for fresh answers |
| **Ask a majority, and date the segment afterwards** | It uses no node's own wall clock except as one vote. It costs one more write to the store for each roll, off the handover's path |

**The rule.** While the wrong clocks are a minority, every majority includes a right one. "Now" is the latest time that a majority has
reached, which is therefore not in the future. A segment's date is the earliest time that a majority has not passed, in answers to pings
that were sent after the seal, which is therefore not before the seal. When an odd number of nodes all answer, both are the median. The
majority is of all the nodes, not of those that answer: a node that is cut off must not become a majority by itself.

With one of three nodes down and another 30 days ahead, that date would be safe but 30 days late, and would stay so after the clock was
fixed. So no date is given while the two bounds are more than 10 s apart, and `status` says that retention may wait.

**Siblings.** A directory archive removed unfinished uploads by comparing the local clock with the file server's, so a node that was ahead failed the
others' uploads; it now compares two of the server's times. A sealer that was ahead made an incomplete segment look freshly sealed, and so not
under-replicated. Garbage collection uses no clock: only a change to a chain marks data dead.

**The checks.** The simulator restarts a minority with clocks that are two days to thirteen years out, under a policy of one day. Of 200 seeds, seed 66 caught
`retention-by-own-clock` and `archiving-by-own-clock`, and seed 10 caught `age-from-the-sealers-clock`. A process cannot set its clock without root, so `verify` starts
nodes with a hidden `--clock-error`. Neither moves the clock of a running process.
