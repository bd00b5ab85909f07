# One broken download ends `log restore` or `log backup`

Found by a model testing backups, a false failure. **Fixed.**

- **How it showed.** A bucket dropped one connection in the middle of an object. The command failed with "unexpected EOF", though nothing was damaged.
- **Cause.** The SDK repeats a request only until its body begins.
- **Fix.** [Every download from S3](../../blob/s3/download.go) asks for the rest, so archives and snapshots do too. It takes that only if the ETag and the length fit, and gives up after three connections in a row that brought no further byte.
- **Cost.** None. A server that sends no ETag or no length gets no second request.
- **Tests.** `download_test.go` in `blob`.
