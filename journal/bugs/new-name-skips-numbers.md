# A new name may start at any sequence number

Found by a model testing the clients, a wrong answer. **Fixed.**

- **How it showed.** `append --writer never-used --sequence 500` landed in a log that had forgotten some other writer. Sequences 0 to 499 then got `EXPIRED`. A model testing the first fix found that a forgotten name could still skip in that way.
- **Cause.** A writer that the table has forgotten may go on with its numbering. The table allowed that to every writer that it did not hold, although the fingerprints give each name's next number. The clients relied on it, since they pass over the number of a batch that was `EXPIRED`.
- **Fix.** A name without a fingerprint must start at 0, unless its principal's fingerprints have been given up. A forgotten one passes over numbers only on its word, in `settled`, that it has their answers.
  The clients gave that word for whatever number a program began at. They now ask for the name's next number first, and fail with `OUT_OF_SEQUENCE` if the program has begun beyond it.
- **Undone.** `5ffeabb6` held a forgotten name to its fingerprint, and had the clients use up the expired numbers. But 0.2.0 documents passing over them, so its clients and programs that use HTTP got `OUT_OF_SEQUENCE` for good after one `EXPIRED`.
  The log cannot tell such a request from one whose `settled` is false, since an expired batch leaves nothing behind.
- **Rejected.** Giving those numbers to the next batches. A program that counts its sends would replay them under other tokens, and a late attempt of the old pipeline could land behind them.
- **Cost.** None. No table changes.
- **Tests.** `TestANamePassesOnlyOverNumbersThatItCanHaveSettled` in `internal/log/dedup`, and the conformance case `expiry/numbers`.
- **Not fixed.** [Other cases](../../docs/known-issues.md#without-a-test-yet) remain, and have no marked test yet.
