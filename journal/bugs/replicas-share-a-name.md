# After a loss, a replica gives up what another of the same name holds

Found in a review, a loss. **Fixed.**

- **How it showed.** In a test. `switchyard db` is named after its host and `--listen`, so two machines with one hostname and a wildcard address have one name. At a gap, the one that was behind corrected away the other's commands.
- **Cause.** A replica took any word under its name for its own.
- **Fix.** One that hears another run of its name twice, from further on, has all replicas wait as for one that is not heard, and the log says "a second replica has this name". Stop or rename the one that is behind before `db vouch`, which goes by name.
  One that sees another run of its name report on a check while it runs itself remembers that like any peer, and so also waits for a namesake that is silent.
- **Tests.** `TestAReplicaGivesUpNothingThatAnotherOfItsNameHolds` and `TestAReplicaWaitsForASilentOneOfItsName`, in `replica`.
- **Cost.** Such a database needs `db vouch` after a loss. Only the two can tell each other apart, so names must still differ.
- **Since.** [Every correction waits for a vouch](lone-holder-taken-back.md), so no namesake is remembered. A replica that hears its name from further on leaves the vouch to that one.
