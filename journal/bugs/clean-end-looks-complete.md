# A read that is cut short looks complete

Found by a model reviewing the code, a wrong answer. **Fixed.**

- **How it showed.** Behind a gRPC proxy that ends a stream with the status OK, a read in Go or Python ended early with no error. In asyncio, a timeout around `anext` made the next `async for` end at once in the same way.
- **Cause.** Go and Python took the end of the stream for the end of the read. And an asynchronous generator is over once it has been cancelled.
- **Fix.** A read is complete only at the `end` that its node named, and otherwise resumes. The asyncio reader goes on where it was after a cancellation, and raises an error again at every later step.
- **Tests.** The conformance case `read/clean-end`, and `python/tests/test_resuming.py`.
- **Cost.** A cancelled step opens a new stream.
