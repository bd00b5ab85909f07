# `append --writer` under a name that was used before confirms lines that are not in the log

Found by a model testing the clients, a loss. **Partly fixed.**

- **How it showed.** One run had appended 10,000 lines. A second, with the same name and 1,000 other lines, printed 1,000 dashes and exited with 0. None of its lines was in the log.
- **Cause.** The log keeps the digests of a writer's last 4,096 batches. It answers `ALREADY_LANDED` to any bytes under an older token, and the command took that for success.
- **Fix.** A run fails if it ends on such an answer, since none of its lines has then been compared. A true repeat reaches the lines that the log remembers, and another input that is as long fails there with `TOKEN_REUSED`.
- **What is left.** A repeat in which only lines before the last 4,096 have changed still exits with 0.
- **Turned down, on paper.** To look for the forgotten lines in the log: that needs a grant to read, and fails after a trim.
- **Left to try.** Have the table keep a running digest of all of a writer's batches, for the command to compare with its input's.
- **Tests.** `TestAppendLandsNoHalfLineAndConfirmsNoOtherRunsLines`. `TestAppendDoesNotConfirmAnEarlyLineThatHasChangedSinceTheFirstRun` is marked as expected to fail.
