# A second first run of a backup hides what the first has confirmed

Found by a model testing the copies, a loss. **Fixed.**

- **How it showed.** Two first runs overlapped, and the log was trimmed between them. Both succeeded, and the restore had 100 of 1,000 entries.
- **Cause.** The late copier replaced the manifest with one that began at the new trim point, and parts before a manifest's start were ignored. A slow copier could lower the manifest's end, generation and epoch in the same way, so that the loss of the last part went unnoticed.
- **Fix.** A backup begins at its lowest part, which also mends those that 0.2.0 has cut. Each manifest is preceded by a *mark*, an empty object with those numbers in its name, which is deleted only once a higher one is stored. A reader takes the widest of all.
- **Tests.** `TestABackupConfirmsOnlyWhatItsStoreHasNow`, in `test/e2e`.
- **Cost.** One more put and one deletion for each manifest. If a bucket forbids deletions, the marks stay, and lengthen the listing.
