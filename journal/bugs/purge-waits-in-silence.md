# `purge-archives` waits in silence while the next archive is unreadable

Found by a model testing the fixes to archives, a stall. **Fixed.**

- **How it showed.** A segment had moved to an archive that was then unmounted. The purge rightly kept the earlier copy, but retried for up to an hour and said nothing.
- **Cause.** That reason reached the client as an error that may be retried.
- **Fix.** The command fails with the reason.
- **Test.** `TestAPurgeSaysWhyItKeepsTheCopyInAnEarlierArchive` in `internal/control/repair`.
