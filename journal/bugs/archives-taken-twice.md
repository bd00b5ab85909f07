# A retry of `take-archives` takes them from a cluster that has taken them back

Found in a review, leading to a loss. **Fixed.**

- **How it showed.** A call took the archives, and its answer was lost. The other cluster took them back, and the client's retry took them again.
- **Cause.** The client sent it with a new revision, as for a change that nothing undoes. And the node left its mark only after it had written to the archives.
- **Fix.** It is [made once](change-made-twice.md) like other changes, and the mark comes first. Only the Go client and the command have this call.
- **Tests.** `TestArchivesThatWereTakenBackAreNotTakenAgainByARetry`, in `internal/serve/grpcapi`. No test kills the node between the mark and the writes.
- **Cost.** If an attempt fails half way, the call ends with `UNKNOWN` and that attempt's error, and must be given again.
