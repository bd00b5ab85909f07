# A log with a long chain cannot be given a policy, or have a loss accepted

STOR9, a broken promise. **Fixed.**

- **How it showed.** `log policy`, `cursor list`, `chain` and `log accept-loss` timed out at 20,000 to 45,000 segments, where the store is meant for 300,000.
- **Cause.** `GetChain` sent all the segments in one message, and clients take 4.25 MiB.
- **Fix.** `GetChain` has pages of about 1 MiB, which the Go and Python clients put together. A call without `page_token` gets the whole chain, as HTTP does.
- **Tests.** `TestALogWithALongChainCanStillBeGivenAPolicy`, in `test/e2e`. `test_a_chain_is_put_together`, for Python.
- **Attack.** Python's paging was run through a trim and a new log between pages, and the other callers were read. Nothing was found.
- **Cost.** Two new fields in the API. A long chain is no longer one snapshot: its older segments may be a moment older than its head.
