# A restore from a backup that is older than an accepted loss can undo that loss

Found by a model attacking the search for late entries, a wrong answer. **Open.**

- **How it shows.** A backup is made while segment X is open. X's replicas die, and its loss is accepted. The backup is then restored without the nodes of the segment after X.
  X's positions block readers where they should answer `LOST`. In one run on real processes, with two logs, they gave their entries again once one of X's nodes returned. That run had no control, and came before the last changes to the search.
- **Cause, not confirmed.** The record of the loss names only the segment after X, and that is missing. So the rebuild cannot tell where the loss ends, and takes X for intact, or its positions for part of the missing stretch.
- **To try.** Let that record carry the range that was given up. It was found too late to try.
- **Test.** `TestALossStaysThroughARestoreFromABackupThatHasItsSegmentOpen` is marked. It shows the blocked read, and not the entries' return.
