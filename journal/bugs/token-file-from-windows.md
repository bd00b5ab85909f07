# A token's file from Windows looks like an outage

Found in a review by a model, a misleading error. **Fixed.**

- **How it showed.** With a file in UTF-16 or with a byte order mark, commands retried until their timeout, and reported "connection error: EOF" at each node.
- **Cause.** The Go client sent any bytes as a header, and the nodes hung up.
- **Fix.** Go reads tokens, certificates and keys through [one function](../../internal/process/textfile/textfile.go) that honours the mark. All three clients fail at once, and name the file, if it does not hold one line of ASCII text.
  Python skips a UTF-8 mark, also in the authority's file, where a tester found that it still looked like an outage. It and Rust do not decode UTF-16, which would take a detection of their own or a new dependency.
- **Tests.** `credentials_test.go`, in `client`.
