# An HTTP reader that resumed was given the entries of the next log of the name

CLT8, a wrong answer. **Fixed.**

- **How it showed.** A reader went on from its last position, as the documents said, after the log had been deleted and made again.
  It got two entries of the old log and one of the new, without a word. A retried append could land in both.
- **Cause.** Over HTTP neither a read nor an append took a `log_id`, and a read gave none.
- **Fix.** A read answers with a `Log-Id` header, and takes `log_id`. So do an append with a token, and the deletion of a cursor.
- **Tests.** `TestAResumedHTTPReadCanKeepToItsLog` and `TestARetriedAppendCanKeepToTheLogThatAReadNames`, in `internal/serve/httpapi`.
- **Cost.** None. A reader must send the `log_id` to be protected, as in gRPC.
