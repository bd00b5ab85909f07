# A snapshot that lands late, without its files, takes the place of a whole one

Found in a review, leading to a loss. **Fixed.**

- **How it showed.** A replica was paused between its snapshot's last byte and the rename, while another wrote a snapshot. It then deleted the older whole snapshot, and trimmed the log to its own, which could not be restored.
  With the newest one lost as well, no replica could start. Only a machine whose snapshots are files can meet this, so not the config database.
- **Cause.** A snapshot reuses the pieces of the one that it will replace, and another that lands first deletes those. The writer looked for such another only before its last byte.
- **Fix.** It looks again once its snapshot is in the store. If it has been overtaken it fails, and trims and deletes nothing. One that lands later sees it, and spares its pieces.
  It does not delete its own snapshot, which may be whole, and which another replica may have trimmed to.
- **Tests.** `TestASnapshotThatIsOvertakenAfterItsLastByteReplacesNoOther`, in `replica`.
- **Cost.** Such a snapshot takes one more listing of the store. One that has lost its pieces stays until two later ones have been written, and meanwhile counts as one of the two that are kept, as any damaged snapshot does.
