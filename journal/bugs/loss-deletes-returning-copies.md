# An accepted loss destroys the copies that return

Found in a review, a loss. **Fixed.**

- **How it showed.** A log's three replicas were stopped, and the loss was accepted. They came back with 20 acknowledged entries, and had deleted them all within 30 s.
- **Cause.** A placement that was given up became garbage like any other.
- **Fix.** [Such copies are set aside](../given-up.md) until an operator purges them.
- **Tests.** `givenup_test.go` in `internal/control/repair`, and `TestEntriesThatReturnAfterAnAcceptedLossCanBeSavedUntilTheyArePurged` in `test/e2e`.
- **Cost.** The space stays in use until `switchyard given-up purge`.
