# `take-archives` takes a mirror that nobody has claimed for a second cluster's

A model testing the operator's tools, a refusal. **Fixed.**

- **How it showed.** The store was lost just as a move to a new mirrored archive began. After the restore, `take-archives --yes` said that several clusters own segments.
- **Cause.** The old cluster had claimed only the first location. A missing record of the owner was excused only for a location that the log had left.
- **Fix.** It is excused for any location that holds none of the log's segments or garbage, so also for one that it is only about to use.
- **Test.** `TestAMirrorThatNobodyHasClaimedOrUsedIsNoSecondOwner`, in `repair`.
