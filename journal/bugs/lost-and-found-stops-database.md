# `lost+found` stops a database from starting

Found later, an outage. **Fixed.**

- **How it showed.** An unprivileged replica had `--dir` or `--snapshots` at the top of a volume. It exited with `open lost+found: permission denied`.
- **Cause.** A directory's listing entered every subdirectory, even those that could not match its prefix.
- **Fix.** A listing enters only the subdirectories that can hold a match. If one of those is closed, the listing still fails, since it must not pass for empty.
- **Tests.** `TestClosedDirectoriesBesideAndAboveAStoreAreLeftAlone`, in `blob`.
- **Cost.** None.
