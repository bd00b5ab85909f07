# After a restore of three nodes, a segment keeps two copies for ever

Found by a tester of the operator's tools, a hang. **Fixed.**

- **How it showed.** In about one restore in ten with one disk wiped, stripes had two members for good. `status --wait` never returned.
- **Cause.** A node that had answered, but was still joining, counted neither as a spare nor as silent. So nobody made up the group, and repair never adds a member.
- **Fix.** Any node that has answered makes up the number if no other can, as in a new segment. Repair fills its copy.
- **Tests.** `TestANodeThatIsStillJoiningMakesUpARestoredGroup`, in `internal/recovery`. The tester's script then passed 42 restores.
- **Attack.** 26 more restores with a wiped disk all ended healthy and complete.
- **Cost.** None.
