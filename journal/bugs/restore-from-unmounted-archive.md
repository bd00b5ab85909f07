# A restore from an archive that is not yet mounted ends with no logs

Found by a tester of the clients, a wrong answer. **Fixed.**

- **How it showed.** New machines were restored with `--archive`, and the directory was mounted 10 s after they had started. `status` was healthy, and every log was `NO_SUCH_LOG`.
- **Cause.** An empty listing counted as an answer, and nothing else named the logs.
- **Fix.** If no node remembers the old cluster, the restore waits until each archive that the operator has named shows a segment, and `status` says so.
- **Tests.** `TestARestoreFromAnArchiveAloneWaitsUntilThatIsMounted`, in `internal/recovery`.
- **Cost.** A restore that names an archive which really is empty must be repeated without it.
