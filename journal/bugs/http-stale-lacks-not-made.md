# Over HTTP, `STALE` never has `not_made`

Found by a model testing the clients, a wrong answer. **Fixed.**

- **How it showed.** Two scripts read the revision, and one trimmed. The other's `STALE` lacked the field on which the manual tells it to take a new revision, so it could never send its change again.
- **Cause.** HTTP's errors were a struct of their own, with three of the API's fields.
- **Fix.** The body and its schema are made from the API's message, so a new field cannot be left out.
- **Test.** `TestAChangeThatHasLostARaceIsToldThatItWasNotMade`.
