# An archive's garbage is forgotten while its volume is not mounted

Found by a model testing the operator's tools, a leak. **Fixed.**

- **How it showed.** A log was trimmed while its archive's directory was away. The objects were back with the volume, and nothing deleted them.
- **Cause.** An empty listing was taken for a finished deletion.
- **Fix.** If the whole directory is missing or empty, the garbage stays on record and is tried again. That is no problem in `status`, since the archive may have been closed. `purge-archives` fails, and says what to do.
- **Test.** `TestGarbageIsDeletedOnceItsArchiveIsMountedAgain`, in `internal/control/repair`.
- **Cost.** The records for a directory that was removed for good stay until `mkdir -p DIR/.unfinished`.
