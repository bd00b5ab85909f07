# HTTP ignores a read's body, and a body that names another log than the path

Found by a model testing the clients, a broken promise. **Fixed.**

- **How it showed.** A read with the body `{"from": 2}` began at 0. A trim of `l` with the body `{"log": "scratch"}` trimmed `l`.
- **Cause.** Reads do not pass the check that the other calls do, and four calls overwrote the body's fields with the path's.
- **Fix.** A read with a body is `INVALID`. So is a body whose log, cursor, quota or revision differs from the URL's.
- **Tests.** `TestABodyMayNotContradictTheURL`.
- **A regression.** The fix at first refused an empty chunked body too, as a model testing it found. The node now reads one byte of such a body. `TestAReadMayHaveAChunkedBodyOnlyIfThatIsEmpty` shows it.
