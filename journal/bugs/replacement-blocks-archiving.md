# A lost copy for which no node has room keeps its segment out of the archive

Found by a model testing the operator's tools, a hang. **Fixed.**

- **How it showed.** A node was lost, the spare was short of room, and `archive` never moved the segment.
- **Cause.** A replacement comes before a move, so the segment waited for the room that its move would have freed.
- **Fix.** A segment that is due for an archive goes there if no node has room for the copy. A replacement that fails for another reason still comes first.
- **Test.** `TestASegmentIsArchivedThoughNoNodeHasRoomForItsLostCopy`, in `internal/control/repair`.
