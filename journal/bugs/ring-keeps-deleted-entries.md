# Trimmed and deleted entries stay in a ring, and a restore sets them aside

Found by a model testing the operator's tools, a wrong answer. **Fixed.**

- **How it showed.** One log was deleted and another trimmed, and 40 s later their entries were still in the holders' rings. An unrelated log had once had a loss accepted, so a plain restore moved them under `given-up/`, and `given-up save` returned them.
- **Cause.** Forgetting wrote nothing, and a quiet ring never writes over its blocks. So each restart brought the batches back, and nothing says whose they were.
- **Fix.** Every five seconds, a quiet ring frees the blocks that have had a forgotten copy and have no live batch, and fills them with zeros. A holder also sets aside nothing below the trim point of a segment that its log still has, unless the operator had to choose a history.
- **Rejected.** A record for each forgotten copy would have to outlive every block with one of its batches, and would leave the bytes.
- **Cost.** Two syncs and one block of zeros after a quiet log's segment has ended, for which a fourth copy may wait. A ring that takes over 64 writes in five seconds is never erased, so a busy append's path is unchanged.
- **The second fix.** A busy ring keeps old bytes until it writes over them, and so does any ring whose node stops within seconds. So a holder's manifest now names the log and segment of each copy that its ring may still have.
  It marks the copy as spent in the same save that records the trim or the deletion. A restore sets aside no spent copy, unless a record of an accepted loss names its segment.
  A node that was away from the trim or the deletion until the restore cannot tell it from a loss, and keeps those batches, as a late disk keeps its copies.
- **Also rejected.** Marking every forgotten copy. A sealed segment's batches in a ring may be its last copy, if the restore then misses its replicas.
- **Its cost.** About 80 bytes in a manifest for each copy that the ring has bytes of. Earlier releases ignore the field.
- **Tests.** `TestAQuietRingErasesWhatItHasForgottenAndKeepsTheRest` in `internal/storage/ring`, and `TestARestoreSetsAsideNothingThatAHolderSawTrimmedOrDeleted` in `test/sim`.
