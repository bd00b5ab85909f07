# Wrong clocks

- **Question.** Whose clock says that a segment is old enough to trim or archive?
- **Answer.** No date does. A stopwatch in the chain adds up what the nodes' monotonic clocks have measured. Dates go by a majority of the clocks, and count only for segments from before the stopwatch.
- **Status.** The first design, below, went by a majority's dates alone. [The stopwatch](#a-wrong-majority) has replaced it for ages.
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

## A wrong majority

**The problem.** Machines that share a power cut, an image or a time server are wrong together. [A review](bugs/wrong-clocks-trim-log.md) booted all of them a month behind, and lost a whole log.

| Option | Why not, or why |
|---|---|
| Let no date precede the segment's entries, or the segment before | It is kept, but is not enough. It does nothing for clocks that are ahead, or for entries that were appended while the clocks were behind |
| Refuse a jump of the date | After a boot, a month without power and a clock that is a month ahead look alike. So time that no node saw pass cannot count |
| Measure in memory only | Every power cut would begin all ages again, and a cluster that restarts daily would never trim a week |
| One count of uptime for the cluster | It needs a new key and a new cluster version, and a restore would have to match it with every chain |
| Require both a measured age and a date | One boot that was years ahead would stop retention for years, since an entry's time never falls |
| **A stopwatch in each chain** | It is saved by the write that dates a segment, and a backup has it together with the stamps |

**The rule.** A node may add to the stopwatch only the time since it first saw the present reading, and does so by compare-and-swap, so no interval counts twice. Every node measures, and a failover to one that has not restarted loses nothing.

The first design rejected this because the count "would have to be written all the time". It need not be exact, only never too high. It is saved once in a quarter of the policy's age, between a minute and an hour, and only while some segment is still too young. Otherwise it is saved daily.
So 10,000 such logs cost under three writes a second, and more in the two hours after a restart. A power cut loses its own length and what was unsaved.

**Segments of 0.2.1** have only dates. To age them anew would double a busy log's space after the upgrade. So they keep the age that their dates give at the log's last date, or at the present one if that is earlier, and the stopwatch runs on from there.
A date that precedes the segment's entries or an earlier date proves nothing, and that segment goes with the next one whose age is proven. A log that was made, written and sealed under clocks that were behind has no such evidence.
Release 0.2.1 drops the stopwatch when it changes a chain, which only starts it again, so no cluster version is needed.

**A wrong guess.** At first every restart began an archive's notice again. A test showed that one must go on after a power cut. The operator has to vouch for the cluster then anyway, so that word now lets the running notices count from their dates.
