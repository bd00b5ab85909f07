# Moving to a new authority cuts off every running command for good

Found by a model testing the operator's tools, a stall. **Open.**

- **How it shows.** After [the steps for a new authority](../../docs/security.md), `status` is healthy. But a running copier or `append` gets "unknown authority", and `switchyard db` answers 401 to everyone.
  Copiers and replicas do not exit, so no service manager restarts them.
- **Cause.** [A command](../../cli/credentials.go) reads `--ca` once, as it starts. By reading, so it is with the files of `--as-node`.
- **Not tried.** No fix has been tried yet. Try verifying each handshake against the file as it is then, as the nodes do.
- **Test.** `TestARunningCommandFollowsTheClusterToANewAuthority`, in `test/e2e`, which is marked.
