# `archive` goes from three copies to one file without asking

Found in a review, a risk of loss. **Fixed.**

- **How it showed.** `archive --to file://...` without `--mirror` gave up three replicas for one file, and `status --wait` passed. `log policy --archive-to` did the same. `log policy --archive-after` alone succeeded, and printed "archive: never".
- **Cause.** Only dropping an existing mirror needed a confirmation. A node discards the age of a policy that has no archive.
- **Fix.** A directory without a mirror needs `--yes`, unless the log's policy names it already. A bucket does not, since its store keeps several copies. The command line refuses `--archive-after` without an archive.
- **Tests.** `TestLeavingOneCopyInAnArchiveNeedsAConfirmation`, in `test/e2e`.
- **Cost.** Scripts that archive to a directory need the flag.
