# A name that was not UTF-8 made the Go client leave healthy nodes without end

CLT11, a hang. **Fixed.**

- **How it showed.** An append to such a log gave `UNKNOWN` at its deadline, and not `INVALID`. The log's shared writer then tried for ever,
  and each try moved the whole client. In Python the writer's task ended, and the append waited until its timeout.
- **Cause.** Both transports report a request that cannot be encoded as they do a broken connection.
- **Fix.** The Go client checks that a request can be encoded before it hands it to either. The Python client checks the names of logs and writers.
- **Tests.** `TestANameThatIsNotTextIsInvalidAndHarmsNoOtherCall`, in `test/e2e`, and `python/tests/test_names.py`.
- **Cost.** The Go client encodes the request of a single call twice. Append streams are not affected.
