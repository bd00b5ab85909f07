# An HTTP request that was never served was answered `200 OK`

CLT6, a wrong answer. **Fixed.**

- **How it showed.** A call waited at the admission gate, and its client had closed its sending side, as `nc -N` and some proxies do.
  It got `200 OK` with no body, and nothing had been done. A read looked like an empty range.
- **Cause.** The handler wrote nothing when the wait was cancelled, and Go's server then sends 200.
- **Fix.** It answers `REFUSED`. Of the same kind, parts of a request were ignored: a malformed query read the whole log, and `?expect_tail=0`
  on an append was no condition. A parameter or a body that the OpenAPI description does not list for the call is now `INVALID`.
- **Tests.** `TestARequestThatWasNotServed...` and `TestNoPartOfARequestIsIgnored`, in `internal/serve/httpapi`.
- **Cost.** A script that sends a parameter which its call does not take must drop it.
