# A slow archive is called damaged, and `status` offers `accept-loss`

Found in a review, bad advice and a hang. **Fixed.**

- **How it showed.** With each download limited to 0.7 MB/s, clients read everything, yet `status` offered to give those entries up. `archive` said "the placement is corrupt", and uploaded the segment again and again.
- **Cause.** A read of up to 4 MiB had 5 s, whatever its progress. A scrub took every failure for damage.
- **Fix.** A request to an archive has no deadline, and fails only once no byte has moved for a while. An object counts as damaged only if the archive says that it is missing or short, or sends wrong bytes.
  Any other failure means "out of reach": nothing is written again, and `status` says to mend the way to the archive. So does a node that lacks the archive's mount, if another can read the batch.
  Since a move to an archive can now take any time, it gives way every ten seconds to the repair of a lost machine's copies.
- **Later.** [A directory that no node has mounted](unmounted-archive-called-lost.md) needed a fix of its own.
- **Tests.** `slow_test.go` in `internal/loglets/archive`, and `locations_test.go` in `internal/control/repair`.
- **Cost.** A location that trickles holds up a read that its mirror could have served sooner. A move that gives way begins its segment again.
