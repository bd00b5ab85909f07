# `status` offers `accept-loss` for an archive that no node has mounted

Found by a tester, bad advice. **Fixed.**

- **How it showed.** With an empty directory in an archive's place, `status` named `accept-loss`, and the scrub wrote the log's owner records into that directory.
- **Cause.** Every object was "not found", which counted as an answer. The owner records would have shown the difference, since nothing deletes them, but a fill wrote them before it knew that it had anything to write.
- **Fix.** A location without the log's owner records is out of reach. A fill claims the log only once it has read its first batch, and every node has shown that it sees the location. An archive that really was emptied can still be given up.
- **Limit.** `log policy` and `metadata take-archives` claim a log on the operator's word, even in a bare mount point.
- **Tests.** `unmounted_test.go` in `internal/control/repair`.
