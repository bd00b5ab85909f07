# Requests without batches use up a node's credit for good

Found by reading, before any release had it. **Fixed.**

- **How it showed.** While a node is behind, a stream gets credit for a large request before that is read. Suppose that the request has no batches, only padding, and that
  the stream's next large request gets its credit within a quarter of a second. The first credit then never came back. Any principal that may append could repeat that until the node
  refused every log's appends, and only a restart helped. No shipped client sends such a request.
- **Cause.** An account has one reservation, which `Take` or a timeout ends. A request without batches calls no `Take`, so the next reservation overwrote it.
- **Fix.** `Expect` first gives back what is reserved, as `Take` does.
- **Tests.** `TestCreditThatNoRequestTookComesBack`, in `internal/flow/credit`, was left holding a megabyte. The loss was not reproduced on real processes.
- **Cost.** None.
