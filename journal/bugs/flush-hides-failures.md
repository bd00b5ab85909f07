# A flush succeeds although batches have failed

Found by a model testing the clients, a loss. **Fixed.**

- **How it showed.** In three ways. When threads shared a writer, one flush got the failure and the others succeeded, in all three clients. After a Go `Append` had timed out and then failed, `Flush` returned nil and the next batch landed past the hole. And Go's `Flush` returned `ErrAlreadyLanded` for a replay whose new batches had all failed.
- **Cause.** The first flush or append to meet a failure used it up, and restarted the pipeline. Go also left out any batch that had a `done`, and kept only the first error, even a harmless one. Rust and Python reported nothing for an independent writer.
- **Fix.** A writer keeps its first failure for good. Every flush returns it, and a pipeline takes no more batches. `Resume` returns another writer, which shares the queue, the tokens, the log and the generation. `replica` never flushes, and the examples stop at a failure.
- **Rejected.** A `Resume` that clears the failure in place: one thread resumes, and another's flush then succeeds for a batch that failed. A client cannot tell which thread sent what, so only a second object can keep the two apart.
- **Tests.** The `flush` cases of the conformance suite, for every client, and `test_a_flush_tells_of_a_send_that_a_close_overtook`. `verify` compares each flush of its write-ahead logs with the batches' answers.
- **Cost.** A program that goes on after a failure must call `Resume`. A thread's flush also fails for another thread's batch.
