# After 64 restarts of a replica, four of five nodes wait for an operator

Found later, a hang. **Fixed.**

- **How it showed.** By reading. All five nodes lose power, and one replica never returns. A supervisor restarts another over and over before the rest are back.
  Its witnesses could then no longer vouch for it, and the log waited for `node vouch`.
- **Cause.** A record kept the witnesses, and their proofs, of only its last 64 incarnations. The open segment named an earlier one.
- **Fix.** It keeps them for each incarnation that the disk remembers. None is forgotten while a node stays away.
- **Tests.** `TestNoNumberOfRestartsKeepsWitnessesFromProvingARun`, in `vouch`.
- **Cost.** The record grows by a list of witnesses with each restart, until those have answered.
