# One reader's slow bodies get other principals' HTTP appends refused

SEC9, a broken promise. **Fixed.**

- **How it showed.** A holder of `read:guest.*` kept 52 requests one byte short, each for another log that did not exist. Another principal's append
  of 1 KB got 429.
- **Cause.** The 96 MiB for bodies was shared out by the name in the path, and each new name could take half of what was left.
- **Fix.** It is shared out by principal, and within a principal's share by log. Without access control it is by log as before, since anyone may then
  make as many logs as they like.
- **Tests.** `TestSlowBodiesForLogsThatDoNotExistStopNoOtherLogsHTTPAppends`, in `test/e2e`.
- **Cost.** With access control, one log's HTTP bodies in hand at a node may take 24 MiB, where they could take 48.
