# One flipped bit hides a record in one etcd member, and an acknowledged entry is replaced

Found by a tester of the core, a loss. **Fixed.**

- **How it showed.** A bit was flipped in the count of one page of one stopped member's database. On the `etcd` protocol a seal through that member missed the last batch, and its position was given again.
  In the metadata store a trim passed a cursor that the member lacked. `status` was healthy. A bit in the index of its last applied entry made another member skip 64 entries, and acknowledge writes alone.
- **Cause.** [Every check](member-bit-rot.md) was of the records that are there. etcd builds its index from those as it starts.
- **Fix.** Each database has a tally, which is a sum over its keys and their revisions, and is committed with every change. A member whose index does not add up to it, at its start or after it is sent a database,
  counts as damaged: it answers only if no other can, and is replaced. The index of the last applied entry, where a flipped bit would skip or repeat entries, is stored twice.
  Comparing the members' hashes was rejected, since none could then answer before a majority had got to one revision.
- **Tests.** `TestAMemberWhoseDatabaseLacksARecordAnswersNothing` and `TestTheTallyOutlastsWritesCompactionsAndABuildThatKeepsNone`, in `internal/meta/embedded`.
- **Cost.** One lookup in memory for each key that is written, and two more of etcd's private fields. A database of 0.1.0 is tallied as it is found.
  A member of 0.1.0 that is sent a database during the upgrade, and then adds no key, may be replaced afterwards for nothing.
- **Attack.** A bit in the revision of the last compaction raised a member's own revision, which passed for writes by 0.1.0, and it acknowledged writes alone. Only a key that is later than the tally now does. The first test has that case.
- **Watches.** A watch that is catching up reads records without the index. So it could skip one that a later record had replaced, or that went missing under a running member, and give a part of a transaction.
  A member now remembers the revisions of at least the last 65,536 records that it wrote in this run, and counts what each such read finds. A watch ends if one is missing, if it needs an older record, or if the leader sends its member a database.
  The node then lists the metadata again, as after a compaction, and so does one of 0.2.0. That list is the cost. Extending the stored tally was rejected, since it could not cover what 0.2.0 wrote.
  The tests are `TestAWatchDoesNotSkipAReplacedRecordThatTheDatabaseLacks` and those of `history_test.go`. This part was shown only in tests of the package.
