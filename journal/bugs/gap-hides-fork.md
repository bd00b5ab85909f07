# A lost or trimmed position hides a fork

Found by a tester, a wrong answer. **Fixed.**

- **How it showed.** A reader had positions 3 to 7 of another history. The log had other entries from 3 to 6, and had lost 6 to 9. The reader got `LOST`, went on at 9, and never learned of the other entries.
- **Cause.** The node compared only the entry just before the reader's position, and did so after it had checked the trim point.
- **Fix.** `FORKED` comes first whenever the chain shows that another segment wrote that entry, or wrote an earlier one after the reader's segment had ended.
- **What no fix covers.** If the entry is lost or dropped and the chain does not know the reader's segment, that segment may as well have been lost or dropped itself. The reader gets `LOST` or `TRIMMED`, which say that its past is unchecked.
- **Test.** `TestAReaderIsToldOfAForkThoughItsPositionIsLostOrTrimmed` in `internal/control/repair`.
