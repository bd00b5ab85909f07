# A restore brings back an access token that was revoked after the backup

A4.2, access. **Fixed.** A restore enables only the tokens that its operator names.

- **How it showed.** It was a known limit. A token is revoked after a backup. A restore disables the backup's tokens, and `access confirm --all` enables that one with the rest.
- **Cause.** Only the metadata store recorded a revocation on disk, and it is what was lost.
- **Fix.** Each node keeps a fingerprint of every revoked token in its manifest, and [the nodes exchange their lists](revoked-token-at-cut-off-node.md), so a new disk gets them too. `access revoke` succeeds once a majority have saved it.
  A node never takes a token that is on its list, and revokes it again in a restored store. `access confirm` first gathers the lists, and is refused while any node is silent that an operator has not retired.
  If every disk that had a revocation is gone, what is left is the same as if it had never been made, so no fix can know of it. The backup's tokens therefore still wait for an operator.
- **Tests.** `TestATokenThatWasRevokedAfterTheBackupStaysRevoked`, in `test/e2e`. `TestADatabaseFollowsTheAccessTokensThroughARestore` no longer revokes its token again.
- **Cost.** Each revocation takes 8 bytes of every node's memory and 11 of its manifest, for good, and waits for two fsyncs. The manifest has a new field.
  After a restore without some machine, the backup's tokens wait until that has been started or retired.
- **Attack.** A tester found that the majority which saved a revocation could be two silent nodes and one lost disk, and `access confirm` counted only the silent. It then counted the old disks that answer.
  `TestNoTokenIsConfirmedWhileThoseThatKnowOfARevocationAreDownOrWiped`, in `test/e2e`.
  `TestADatabaseKeepsItsWritesThroughARestoreThatLacksItsToken` confirmed tokens in just that state, and now first retires the two machines that are gone.
- **Attack.** A tester had 0.1.0 revoke a token after a backup, upgraded, and restored. `access confirm --all` enabled it. 0.1.0 left no record, so no node can know which token that was.
  A backup then said whether the nodes kept lists, and `--all` was refused if they did not. That check and its test went with `--all`.
  Backups and tokens each have a new optional field.
- **Attack.** A tester found that a second restore made the disk which was new in the first count as old, so `access confirm --all` enabled the token. Then only disks from before the cluster's first restore counted.
  `TestNoTokenIsConfirmedWhileThoseThatKnowOfARevocationAreDownOrWiped` restores twice.
- **Attack.** A review found that an older copy of a disk still counted, and so did one that was replaced before it had heard of the revocation. That was the third hole in the count, so the count is gone: every absent node must be started or retired.
  `TestNoTokenIsConfirmedWhileThoseThatKnowOfARevocationAreDownOrRolledBack`, in `test/e2e`.
- **When every record is lost.** `--all` claimed to know which tokens were still good, and it could not. It also trusted a backup's word that every node kept lists, which was false when builds called "unknown" passed for one version.
  `--all` is gone, and with it the backup's flag, the tokens' flag and the test of those. `TestATokenStaysRevokedWhenEveryDiskThatKnewIsLost` asserts that `all` is refused, and that a token which was not named stays disabled.
- **Attack.** With one revoked or mistyped ID, `access confirm` enabled the others and then failed, without saying so or which ID was wrong. It now says both.
