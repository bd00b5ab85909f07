# A restore takes a clone's archived segments if nothing is left of the live ones

Found in a review, a wrong answer. **Fixed.**

- **How it showed.** A clone had archived segments, and the live log's own were on lost machines. The restore took the clone's without a question, and showed them at positions where the live log had acknowledged other entries.
  That took manifests which had not yet heard of the live segment, or a lost segment after it. The clone has the live cluster's ID, so nothing would tell a new reader.
- **Cause.** [The check for clones](clone-passes-for-live.md) accepted an archived segment that links back to the disks' last one. The first segment of every past does that.
- **Fix.** Only a link in the other direction counts: from a segment that the nodes know, back to the archived one. Any other that lies beyond every manifest goes by the ID `detached`.
  So does one below a lost segment, if two disks or more are gone and the backup does not name it. The question is withdrawn if a node or an archive that answers later brings the link.
- **Rejected.** To call this a case that no restore can know. The operator can know, and was not asked.
- **Cost.** A restore from older disks with a later archive now takes `--from detached`, and so may one that has lost a majority.
- **Second fix.** With at most one disk gone, a segment below a lost one was still taken on the archive's word, and so was every one in a restore on new machines.
  Such a log is now disabled, with the reason, until `log confirm` or a restore with `--from detached` or `--ignore detached`. Only that log waits, since [one damaged object](bad-object-stops-restore.md) is enough to raise the question.
  That costs one more `log confirm`, unless the backup names those segments.
- **Tests.** `unlinked_test.go` in `internal/recovery`.
