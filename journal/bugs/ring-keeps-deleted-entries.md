# Trimmed and deleted entries stay in a ring, and a restore sets them aside

Found by a model testing the operator's tools, a wrong answer. **Partly fixed.**

- **How it showed.** One log was deleted and another trimmed, and 40 s later their entries were still in the holders' rings. An unrelated log had once had a loss accepted, so a plain restore moved them under `given-up/`, and `given-up save` returned them.
- **Cause.** Forgetting wrote nothing, and a quiet ring never writes over its blocks. So each restart brought the batches back, and nothing says whose they were.
- **Fix.** Every five seconds, a quiet ring frees the blocks that have had a forgotten copy and have no live batch, and fills them with zeros. A holder also sets aside nothing below the trim point of a segment that its log still has, unless the operator had to choose a history.
- **Rejected.** A record for each forgotten copy would have to outlive every block with one of its batches, and would leave the bytes.
- **Cost.** Two syncs and one block of zeros after a quiet log's segment has ended, for which a fourth copy may wait. A ring that takes over 64 writes in five seconds is never erased, so a busy append's path is unchanged.
- **What is left.** A busy ring keeps old bytes until it writes over them or falls quiet. If its node stops before then, or within ten seconds of the segment's end, a restore of a cluster that has ever given anything up may still set those batches aside.
- **Test.** `TestAQuietRingErasesWhatItHasForgottenAndKeepsTheRest`, in `internal/storage/ring`. `TestARestartBringsBackNothingThatABusyRingHasForgotten` is marked.
