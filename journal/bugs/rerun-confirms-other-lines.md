# `append --writer` under a name that was used before confirms lines that are not in the log

Found by a model testing the clients, a loss. **Fixed.**

- **How it showed.** One run had appended 10,000 lines. A second, with the same name and 1,000 other lines, printed 1,000 dashes and exited with 0. None of its lines was in the log.
- **Cause.** The log keeps the digests of a writer's last 4,096 batches. It answers `ALREADY_LANDED` to any bytes under an older token, and the command took that for success.
- **Fix.** A run fails if it ends on such an answer, since none of its lines has then been compared. A true repeat reaches the lines that the log remembers, and another input that is as long fails there with `TOKEN_REUSED`.
  That left a repeat in which only earlier lines had changed. So the command also looks for every forgotten line in the log, in order, backwards from the first position that it was told.
- **Cost.** A repeat of over 4,096 lines reads them back, and keeps 8 bytes for each. It fails, after appending the rest, if it has no grant to read or they have been trimmed. A changed input is searched for down to the trim point.
- **Later.** The log now [compares the forgotten lines itself](flush-confirms-other-entries.md), so the command reads them back only if it has no sum for them.
- **Tests.** `TestAppendLandsNoHalfLineAndConfirmsNoOtherRunsLines` and `TestAppendDoesNotConfirmAnEarlyLineThatHasChangedSinceTheFirstRun`.
