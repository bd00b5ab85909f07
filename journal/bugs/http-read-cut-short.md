# Over HTTP/1.0, a read that was cut short looked whole

CLT7, a wrong answer. **Fixed.**

- **How it showed.** `curl --http1.0` got 3 of 10 entries and exit status 0, when its node stopped. Reverse proxies often speak 1.0 to their upstreams.
- **Cause.** A read relies on chunked encoding to mark its end. HTTP/1.0 has none, so the close of the connection is the end.
- **Fix.** A read over HTTP/1.0 is `INVALID`, and the message names nginx's setting. A last line would not do, since a node that is killed sends none,
  and no existing reader looks for one.
- **Tests.** `TestAReadThatIsCutShortDoesNotLookWholeOverHTTP10`, in `internal/serve/httpapi`.
- **Cost.** A proxy in front of the nodes must speak HTTP/1.1 to them for reads.
