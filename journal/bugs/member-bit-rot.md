# One flipped bit in one embedded etcd member trims a log, or is spread to every copy

STOR3, a loss. **Fixed.**

- **How it showed.** On one metadata member of five `"trim":10` became `"trim":90`. A node read that, wrote it back for all, and the log was trimmed.
  On the `etcd` protocol a flipped bit in the leader's database was copied to each member whose disk was replaced, though `status --wait` passed in between.
- **Cause.** etcd's database has no checksums, nothing scrubbed it, and a new member gets a copy of the leader's.
- **Fix.** Each metadata value ends with a CRC of its key and itself, written as white space so that 0.1.0 still reads it. Batches had checksums, and their keys are checked against them.
  A read or a watch passes over a member whose answer is damaged. Each member is scrubbed when it starts, before it gets its vote, once in `--scrub-every`, and when any member is found damaged.
  `status --wait` counts only voters that have passed. A damaged member keeps running, an intact one takes the lead, and only such a leader removes it. Its node then gets a new copy.
  etcd's `InitialCorruptCheck` was rejected on reading: it fails a member that differs from any peer, so an intact one that restarts beside a damaged one would be thrown away.
- **Second fix.** A key's revision is outside the checksum, but etcd stores it twice: in the record, and as the record's key. Each read that etcd makes now compares them, so conditions
  use the right one, a read or a watch moves to another member, and the member is replaced. Once every node is upgraded, each value that 0.1.0 wrote is written again as a majority of the members have it,
  and a member that differs is replaced. `status` is unhealthy until then. A `kept` key of 0.1.0 is checked against its `made` key.
- **Tests.** `TestAFlippedBitInOneMetadataMemberTrimsNothing`, `TestReplacingDisksInTurnDoesNotSpreadAFlippedBitOfTheEtcdProtocol`, `TestTheLastIntactMemberReplacesBothOthers` and `TestTheScrubReplacesAMemberWhoseDatabaseRotsWhileItRuns`, in `test/e2e`.
  `TestEveryFlippedBitOfAStoredPairIsNoticed`, in `internal/meta/etcd`, `TestAFlippedBitInTheRevisionOfAKeyIsNoticed`, in `internal/meta/embedded`, and `TestEveryFlippedBitOfABatchOrItsKeyIsNoticed`, in `internal/loglets/etcd`.
  `TestARevisionThatRotsUnderARunningMemberIsNotBelieved`, `TestAWatchDoesNotBelieveARottenRevision`, `TestAMemberWithARottenRevisionJudgesConditionsAsTheOthersDo` and `TestAFlippedBitInAnEmptyKeyOfTheEtcdProtocolIsNoticed`, in `internal/meta/embedded`.
  `TestMetadataWithoutChecksumsGetsThemAsMostMembersHaveIt`, in `test/e2e`.
- **Cost.** 21 bytes for each metadata value, and one more CRC for each read on `etcd`. A new member's vote, and `status --wait` after a restart, wait for one read of its database at half speed.
  A member that starts builds its index twice. After the upgrade, a change that is under way as its keys are written again may get `STALE` once.
- **Attack.** Bits were flipped in keys, revisions and versions. [A damaged member still answered](damaged-member-answers.md). A minute of appends and trims on `etcd` with a scrub each second, during and after a rolling upgrade from 0.1.0, blamed no sound member.
  After the second fix, three nodes were upgraded in turn from a real 0.1.0 under load. All 428 keys then had checksums, and no member was blamed.
- **Attack.** A tester flipped a revision in a record of the leader that a later one had replaced. The leader passed its scrub, and each new member was thrown away for its copy, for two minutes.
  The scrub now reads those records too, after one more commit of the database. `TestTheScrubFindsARottenRevisionInARecordThatHasBeenReplaced`, in `internal/meta/embedded`.
