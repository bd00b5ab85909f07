# A copier refuses an encrypted backup in which 0.2.0 has replaced a part

Found by a model testing the fixes to backups, a refusal. **Fixed.**

- **How it showed.** A follower of each release wrote one backup, and the older replaced a part with a smaller one of the same entries. After a trim, the newer copier refused the backup for good.
- **Cause.** [The check for cut parts](backup-vouches-for-cut-part.md) applied one copier's size to the other's part, and had no key with which to read it.
- **Fix.** The name that records a size has a hash of the part's age header, which is random. A size counts only for the part with that header.
- **A wrong first fix** kept the header inside that record. A model reading it saw that a second copier would write over the record, so that a cut part passed.
- **Test.** `TestACopierWithNoKeyTellsAnotherCopiersSmallerPartFromACutOne` in `internal/logcopy`.
