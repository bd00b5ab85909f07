# A restore from older disks and a later backup brings back a cancelled trim

Found by a model testing the operator's tools, a loss. **Fixed.**

- **How it showed.** All disks were copied while a cursor held a trim back. The trim was cancelled, and the metadata backed up. After a restore from the copies and that backup, 900 of 1,000 entries were trimmed.
  A cursor that had been moved back, and a limit that had been removed, came back too. Those two were in 0.2.0, and no release had the trim.
- **Cause.** The rebuild took the manifests to be at least as new as any backup.
- **Fix.** A backup names its store and a revision up to which it has every change. The chain keeps that while it recovers, and if no manifest is later, the log keeps whatever the backup or the disks would keep.
- **Attack.** At first such a backup simply won. But a store whose disks have all gone back counts its revisions again, so an old backup dropped a newer cursor, and a trim passed its reader.
- **The limit.** A backup by 0.2.0, or with `--store-lost`, names no revision, so the disks decide as before. Nothing is trimmed until `log confirm`.
- **Cost.** Two fields in the backup, and one in a recovering chain.
- **Tests.** `TestABackupThatIsLaterThanTheDisksDecidesWhatIsTrimmed` and `TestABackupThatOnlySeemsLaterThanTheDisksHasNothingMoreTrimmed` in `internal/control/repair`.
