# Moving to a new authority cuts off every running command for good

Found by a model testing the operator's tools, a stall. **Fixed.**

- **How it showed.** After [the steps for a new authority](../../docs/security.md), `status` was healthy. But a running copier or `append` got "unknown authority", and `switchyard db` answered 401 to everyone.
  Copiers and replicas did not exit, so no service manager restarted them.
- **Cause.** [A command](../../cli/credentials.go) read `--ca` once, as it started, and likewise the files of `--as-node`.
- **Fix.** Each new connection uses the files as they were at most a second ago, as the nodes do, and a change forgets the sessions that could be resumed.
  The clients take certificates and not files, so a Go program does the same with `client.WithTLSFunc`, and any other dials again.
- **Test.** `TestARunningCommandFollowsTheClusterToANewAuthority`, in `test/e2e`.
- **Cost.** One more option in the Go client.
