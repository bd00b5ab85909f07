# Beyond 4,104 followers or writers in one client, the rest got nothing and no error

CLT9, a hang. **Fixed.**

- **How it showed.** Of 4,500 followers in one Go client, five had no first entry after 40 s. Each took the node for stalled and moved the whole client, so an append took 6 s.
- **Cause.** A node allows a gRPC connection 4,096 streams, and the client had one such connection. gRPC queues the rest without a word.
- **Fix.** The Go client opens another connection when one has 4,000 calls. The Python client refuses a read or a writer beyond 4,000, and says to use another client.
- **Tests.** `TestEveryFollowerOfOneClientIsServedOrRefused`, in `test/e2e`, and `python/tests/test_streams.py`.
- **Cost.** None in Go. Python has a documented limit where it had a silent one.
