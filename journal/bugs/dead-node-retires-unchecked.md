# A dead node retires with the only intact copy, if the others are damaged in place

Found in a review, a loss. **Fixed.**

- **How it showed.** A node was dead, and its copy of a segment was replaced. Then the segment's only live replica was damaged, or both sides of its mirrored archive were. The node retired, and its machine was said to be safe to remove.
- **Cause.** Garbage did not say which segment it was. To bound the reads, the node that checks for a dead one read only unmirrored archives, but all of those. While one failed, it read the others again every half second: 2,156 batches a minute for a log of three segments.
- **Fix.** The key of garbage names its segment, in a part that earlier versions pass on unread. Only those segments are checked, and each is read unless two whole copies are in reach. The segment that failed last is read first. Garbage that names no segment has every segment checked in that way.
- **Rejected.** Reading every segment that the node held takes two hours for a terabyte at the default rate, just after repair has copied it. Matching garbage by its placement's ID cannot tell a trimmed copy from an archived one, so one trim would have the whole archive read.
- **Later.** To trust two whole copies was [a bug too](dead-node-retires-despite-shared-damage.md), so every segment that the node held is now read after all.
- **Tests.** `absent_test.go` in `internal/control/repair`.
