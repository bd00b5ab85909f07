# `accept-loss` gives up entries that are whole in the archive to which they were moving

Found by a model testing the operator's tools, a loss. **Fixed.**

- **How it showed.** A move to an archive waited, since the mirror was full. The segment's three machines were then lost, and the mirror was mended. The move never ended, and `accept-loss` gave up all the entries, though every node could read them in the archive.
- **Cause.** Repair did nothing for a segment whose nodes were out of reach, and neither it nor `accept-loss` read a move's target.
- **Fix.** [Such a move goes on](../../internal/control/repair/plan.go), and fills each location from the other. `accept-loss` refuses while the archive has all of the segment.
- **Turned down, on paper.** To switch to the one location at once. The nodes may only be down, and would then delete their copies while the mirror has none.
- **Cost.** The entries cannot be read until the mirror takes writes, or [another is named](stalled-move-keeps-its-mirror.md). A target that has only part of a segment is set aside by an accepted loss, as before.
- **Test.** `TestAMoveThatWaitsForItsMirrorOutlivesTheSegmentsNodes` in `internal/control/repair`.
