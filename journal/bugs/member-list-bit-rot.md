# One flipped bit in an etcd member's list of members stops a sound member on another node

Found from a tester's lead, an outage. **Fixed.**

- **How it showed.** A bit was flipped in n1's ID as stopped n3's database had it. n1 then heard from n3 that it had been removed, and stopped its member. When n2 died too, the store was down.
  A bit in the cluster's version ended n3's whole process as it started. No loss or fork was seen. A bit in the count of the members, which would leave a lone voter, is [refused already](damaged-page-crashes-node.md).
- **Cause.** Only the keys were checked. etcd also keeps the members, the removed members, the cluster's version and the alarms in its database, and takes Raft's voters from there at each start.
- **Fix.** Each commit stores a checksum of those. A member that fails it does not start, and is replaced. A new checksum is taken only after an entry that may change them, so damage under a running member is found at its next commit.
  The saved Raft configuration needs none, since etcd 3.7 never reads it. The term in the database is only compared with zero: Raft's own is in the write-ahead log, which has checksums.
- **Tests.** `TestAMemberWhoseListOfMembersIsDamagedDoesNotStart`, `TestADamagedMemberIDOrVersionIsFoundInADatabaseWithoutTheChecksum`,
  `TestAListOfMembersThatRotsUnderARunningMemberIsNotGivenANewChecksum` and `TestTheChecksumOfTheMembersOutlastsChangesAndABuildThatKeepsNone`, in `internal/meta/embedded`.
- **Attack.** A tester of the core found both forms too, and a flip in a member's own ID that left `status` healthy until the next failure stopped the store. Those scripts hold with the fix.
- **Cost.** About a kilobyte is read at each commit. A lone member with such a bit needs a restore, even if the bit would have done no harm.
- **Attack.** A bit that flipped under a running member of an idle store got a new checksum, since the next commit was that of a neighbour's restart, which does change the list.
  A start now also checks each member's ID against the key that it is filed under, and the form of the version. That needs no checksum, so it covers a database of 0.1.0 too.
  And a commit that changes the list first checks it as the last commit left it, so a bit in a name, an address or an alarm is found too: `TestANameThatRotsJustBeforeAChangeOfTheMembersIsNotGivenANewChecksum`.
- **Not covered.** What 0.1.0 wrote has no checksum, so nothing can show that a name, an address or an alarm in it is damaged. Flips in a name, a host and a port did no harm when they were tried.
