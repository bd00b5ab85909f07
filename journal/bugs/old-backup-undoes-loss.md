# A restore from a backup that is older than an accepted loss can undo that loss

Found by a model attacking the search for late entries, a wrong answer and a loss. **Fixed.**

- **How it showed.** A backup is made while segment X is open. X's replicas die, and its loss is accepted. The backup is then restored without the nodes of the segment after X.
  X's positions blocked readers where they should answer `LOST`, and gave their entries again once one of X's nodes returned.
  A second run on real processes showed worse. When the missing nodes came too, their segments no longer fitted behind X, so they stayed missing, and `accept-loss` gave up intact entries.
- **Cause.** A manifest recorded a loss only as a corrected link of the segment after it. With that segment missing, nothing said where the loss ended, and `walk.standIn` guessed from other links.
  Each of two earlier guesses had erred in one direction.
- **Fix.** The manifests record each gap by its positions, with the link to the segment before it. No walk follows a link into a gap, takes a commit point inside one, or stretches a stand-in across one.
  A stand-in may therefore begin at a gap's end, and the search now fills such a stand-in too. It used to refuse.
- **The same mistake elsewhere.**
  - No backup is needed. If X's nodes returned and every later segment was missing, X was the log's last segment, and its entries could be read while the log was recovering.
  - A gap before a stand-in had no record at all, since a stand-in has no link.
- **Removed.** The guess that followed links backwards. Two exact cases stay, for manifests that an earlier release wrote.
- **Rejected.** Putting the range into the link's own record. A stand-in has no ID to file it under, and an earlier build would misread a record without one.
- **Tests.** `internal/control/repair/final_test.go`. Its seeded stories take a scattered log through two restores, and want `LOST` at exactly the positions that were given up. Two of the first twelve failed before the fix, and 80 pass with it.
- **On real processes.** The run that showed the bug passes: 18 logs on ten nodes, with random placements. So does one with an own etcd.
  A third, with two restores, undid no loss. Its checker wanted two entries readable that had to wait, since the segment after them was missing, and they returned later. That segment was not in its model, probably because it had no entries.
- **Cost.** About 100 bytes in each manifest for each gap that is not yet trimmed. Earlier releases ignore the field.
