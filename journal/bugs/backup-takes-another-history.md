# A backup has a part of another history, and its follower confirms it

Found by a model testing the operator's tools, a loss. **Fixed.**

- **How it showed.** A rehearsal appended ten entries and ran `log backup` to the live URL. The live follower went on and moved its cursor, and the log was trimmed. The restore stopped after the rehearsal's entries.
- **Cause.** Parts were joined by position alone, and only the backup's end was compared with the log, once.
- **Fix.** Before a copier moves its cursor or reports success, it asks the log about the backup's end, and about each part that overlaps another. It fails if the log has another history, and names the part. Once a rehearsal's part is deleted, the backup goes on.
- **Test.** `TestABackupConfirmsOnlyWhatItsStoreHasNow`, in `test/e2e`.
- **Cost.** One more read as a copier starts, and one for each overlapping part that it has not read itself.
