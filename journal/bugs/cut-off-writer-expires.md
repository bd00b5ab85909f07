# A client that is cut off for longer than the window gets `EXPIRED`, which is not retryable

REC8, a broken promise. **Partly fixed.**

- **How it showed.** A writer was cut off for longer than the deduplication window, with batches unanswered. The first got `EXPIRED`, though the table was nearly empty.
  The 119 behind it got `UNKNOWN` with the text "the batch was not appended", and matched `ErrStopped` too.
- **Cause.** A writer without a name left the table when its window ended, whatever room there was. The error of the others wrapped its cause.
- **Fix.** The second part is [fixed](landed-batch-reported-stopped.md). A writer without a name now outstays the window until its room is needed: until the table is half full, which takes 190,000 writers, or such writers
  take a quarter of the log's equal share of its node's memory for tables. Beyond two thirds the table would refuse live writers for the sake of those that have gone.
  The first tries kept 128 KiB and then an eighth of the table, for small checkpoints. The recorder's `expiry` scenario has too many clients for the one, and a fleet of 60,000 for the other.
- **The limit.** No bounded table can answer after any absence. It cannot tell a client that is cut off from one that has crashed, so it would have to keep an answer for every client that ever crashed, or refuse new ones for good.
  A goodbye from the others would only put that off. So `EXPIRED` stays, for the writer that has been away longest when the room is needed, and [the guarantees](../../docs/deduplication.md) say when.
- **Two runs.** In one, a writer's batch lands and its answer is lost. In the other, the request is lost, and another writer appends the same bytes. In both the writer is then cut off while others come and go, and the log is trimmed.
  With more such writers than the cluster keeps bits, two of these pasts leave the same state. The retry must land in one and not in the other, so the only true answer is that the outcome is unknown for good. That is `EXPIRED`.
- **What is left.** A model checking that argument found that it holds only once the log is trimmed. Until then the log itself has the tokens, and could be searched from the writer's epoch on.
  There was no time to try that. `TestAWriterThatTheTableHadNoRoomForGetsItsAnswersFromTheLog`, in `test/e2e`, is marked.
- **Tests.** `cutoff_test.go`, in `internal/log/dedup`, and `TestAWriterThatIsCutOffForLongerThanTheWindowGetsItsAnswers`, in `test/e2e`. The tests that need a writer to be forgotten on time now use a table of 64 KiB.
  The recorder's `expiry`, seed 2, which first showed it, now holds.
- **Attack.** A cut beside 60,000 writers, and then a swap. It held, where the earlier build expired the writer.
- **Cost.** A log whose clients come and go ends up with 32 MiB of writers in memory, and 8 MB in each checkpoint, which every handover writes. A smaller `--dedup-bytes` lowers both.
