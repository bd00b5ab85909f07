# A restore refused the cluster's own backup on a node that had joined later

Found by a tester of the operator's tools, a wrong refusal. **Fixed.**

- **How it showed.** After a restore, every log of the backup was deleted, and a node joined. That node refused the same backup as another cluster's, so no node could be given it.
- **Cause.** A backup counted as the cluster's own only by its present ID, or by a log in common.
- **Fix.** It also does if it is of a cluster that this one was restored from.
- **Tests.** `TestABackupOfAnAncestorIsNotForeignThoughAllItsLogsAreGone`, in `node`. A second tester scripted the case, and it passes.
- **Attack.** A wrong backup that an empty directory had taken, and that was then replaced, left its cluster among the ancestors. Its backups were accepted from then on: `TestARestoreThatIsRepeatedForgetsTheFirstBackup`.
  A restore by 0.1.0 recorded no ancestors, so a later node cannot tell a backup from before it from another cluster's, and still refuses. Take a backup after the upgrade.
  That breaks no promise. It takes a backup of which every log has since been deleted, so a restore without it, as the refusal advises, keeps every entry.
- **Cost.** None.
