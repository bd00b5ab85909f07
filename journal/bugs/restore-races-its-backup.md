# A restore calls a backup incomplete while a copier adds to it

Found by a model reviewing the code, a refusal. **Fixed.**

- **How it showed.** A test let a copier store a part between the restore's listing and its reading of the manifest. The restore said that the part was missing.
- **Cause.** The manifest was newer than the listing.
- **Fix.** If the parts end before the manifest does, the restore lists them again.
- **Tests.** `TestABackupConfirmsOnlyWhatItsStoreHasNow`, in `test/e2e`.
- **Cost.** A second listing, in that case only.
