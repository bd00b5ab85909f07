# A read that is cut short looks complete

Found by a model reviewing the code, a wrong answer. **Fixed.**

- **How it showed.** Behind a gRPC proxy that ends a stream with the status OK, a read in Go or Python ended early with no error. In asyncio, a timeout around `anext` made the next `async for` end at once in the same way.
- **Cause.** Go and Python took the end of the stream for the end of the read. And an asynchronous generator is over once it has been cancelled.
- **Fix.** A read is complete only at the `end` that its node named, and otherwise resumes. The asyncio reader goes on where it was after a cancellation, and raises an error again at every later step.
- **What the first fix missed.** A model testing it found two more. Python's blocking read was still a generator, so a loop that tried again after an error ended cleanly with 1,000 of 60,000 entries. And the asyncio reader opened a new stream at each cancellation, so a timeout below the round trip starved it.
  Both readers now keep their step until a caller has taken its result.
- **Tests.** The conformance cases `read/clean-end`, `read/raised` and `read/impatient`, and `python/tests/test_resuming.py`.
- **Cost.** In Python, a task for each chunk. A read whose caller has stopped waiting keeps its stream until it is closed or dropped.
