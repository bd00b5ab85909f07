# A loss that was accepted during a restore is forgotten by the next

Found in a review, a wrong answer. **Fixed.**

- **How it showed.** A sealed segment was given up while its log was still recovering. The restore was repeated, with the missing machine, and positions that had given `LOST` had entries again.
- **Cause.** Manifests took nothing from a recovering chain but its counts of salvages, and the command did not wait for those.
- **Fix.** They also take its gaps and cuts, which are no guesses, and the command waits for two nodes to save them, as at other times. Only the nodes that remember the log can, so it asks all that are up.
  That wait showed a second fault: once such a log was no longer recovering, and before its first handover, `accept-loss` opened a gap after a last segment that had lost nothing. It now leaves that alone.
- **Tests.** `TestALossThatIsAcceptedDuringARestoreOutlivesTheNext`, in `test/sim`, and `TestAcceptingTheLossOfMissingSegmentsLeavesNoGapAtTheTail`, in `internal/recovery`.
- **Cost.** During a restore too, the command answers `UNKNOWN` while two nodes cannot save their manifests.
