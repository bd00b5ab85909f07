# A Python writer stops for good on an exception that is not the client's

Found by a model testing the clients, a stall. **Fixed.**

- **How it showed.** The access token's file briefly held two lines, or was not UTF-8, or a proxy spoiled one answer. Every later append timed out. On such an answer other calls returned `None`, or raised `AttributeError`.
- **Cause.** The writer's task caught only the client's own errors. The file's text went into a header unchecked, and grpcio returns `None` for a message that it cannot decode.
- **Fix.** Any exception fails the waiting batches with `UNKNOWN`, and the task goes on. Text that is no access token gets `UNAUTHENTICATED` from the node, and a call whose answer is spoiled is made again.
- **Tests.** `test_a_writer_outlives_a_file_that_holds_no_access_token`, `test_a_writer_outlives_an_exception_that_is_not_the_clients` and `test_a_call_whose_answer_cannot_be_decoded_is_made_again`, in `python/tests`.
