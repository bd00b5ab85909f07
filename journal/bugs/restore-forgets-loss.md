# A restore forgets the accepted loss of a sealed segment

Found by a tester of the tools, a loss. **Fixed.**

- **How it showed.** A sealed segment was given up, and the log went on. A later restore, with every disk and no newer backup, left it read-only, and ended the segment before the gap at its commit point.
  A second `accept-loss` then took six intact entries out of the log.
- **Cause.** Only the store had the cut. The next segment's description still linked to the lost one, and nothing else said where the segment before that ended.
- **Fix.** Manifests have the link that each segment after a cut or a gap would have now, and two nodes save that before the command answers. A restore follows the earliest link that it finds.
  A second bug showed meanwhile. If a round's segments did not fit together it stored only the last, and the next round took all the others for given up. Such a chain now says that it is no evidence of that.
- **Tests.** `TestARestoreKeepsToALossThatWasAcceptedBeforeIt`, in `test/sim`, and `TestSegmentsThatDidNotFitInOneRoundAreNotTakenForGivenUp`, in `internal/recovery`.
- **Attack.** A tester read that a backup of such a chain no longer said so. It does now: `TestABackupOfAChainWhoseSegmentsDidNotFitStillSaysSo`, in `internal/meta/chain`.
- **Cost.** Optional fields in manifests and chains. `accept-loss` of a sealed segment answers `UNKNOWN` while two nodes cannot save their manifests.
