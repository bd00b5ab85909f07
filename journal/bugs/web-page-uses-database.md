# A web page can use a database that has no certificates

SEC13, access. **Fixed.**

- **How it showed.** A replica on loopback took a cross-site `text/plain` POST to `/v3/kv/put`, and answered to any `Host`, so a page could write to
  it, and read it by DNS rebinding. The test sends a browser's headers; no browser was used.
- **Cause.** The JSON gateway had none of the checks that a node's HTTP port has.
- **Fix.** A replica refuses any POST from another site. One on loopback without `--certs` also answers only to an address, `localhost` or the host of
  `--advertise`. One that was told `--insecure` on another address cannot know its names, and lets in whoever reaches it, as that flag says.
- **Tests.** `TestAPageOfAnotherSiteCannotUseADatabaseOnLoopback`, in `test/e2e`.
- **Cost.** A proxy in front of a replica on loopback must send one of those names as `Host`.
