# After a restore, the only copy of given-up entries is deleted without a purge

Found by a model testing restores, a loss. **Fixed.**

- **How it showed.** A log's only holder was away. Its loss was accepted and the log deleted. The node returned in a restore, the log came back disabled, and the operator deleted it again, as `status` advises. The entries were then in no file.
- **Cause.** The records that protect given-up copies were only in the metadata store. A restore made them again only for a log whose rebuilt chain knew of its loss, and the nodes drop their record of a log when it is deleted.
- **Fix.** Backups and the nodes' recovery manifests [have the records](../../internal/meta/metastore/keptlist.go). A node writes its own to a restored store before it answers the rebuild or deletes anything, so one that comes late brings them too.
  `accept-loss` gives nothing up until two manifests have them, or one if no other node is up. 0.2.0 ignores the new fields, so they need no cluster version.
- **Turned down, on paper.** To have the rebuild write the records of every manifest. It repeats its rounds for as long as a machine is missing, so it would undo each purge.
- **Cost.** Each node reads all the records when one changes. `accept-loss` waits for two nodes' disks, and is refused if too few can write. A purged record returns, to be purged again, if the backup or a node that was away has it.
- **Tests.** `TestADeletedLogsGivenUpCopyIsSetAsideWhenItReturnsInARestore` and `TestNothingIsGivenUpUntilTwoNodesHaveRecordedWhatIsKept` in `internal/control/repair`.
