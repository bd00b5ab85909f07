# A restore goes on from a clone's archive if the live segment has lost its first stripe

Found by [the stories of restores](../restore-stories.md), a loss. **Fixed.** It is a case that [the check for clones](clone-passes-for-live.md) missed.

- **How it showed.** Story 32 failed once, and then passed 20 times. Two live disks of five were left, and a clone had archived segments. The restore asked nothing about that archive.
  After the `accept-loss` that `status` advised, the log had the clone's entries at positions where the live log had acknowledged others.
- **Cause.** The live log's last segment was striped, and the stripe with its description was on the lost machines. The two manifests named the segment, but from before their nodes had heard of a commit in it.
  So it did not count as written, and the clone's segment of the same number passed for the continuation of the one before. With the surviving disks chosen for that, about a quarter of the runs failed.
- **Fix.** A segment that a manifest names counts as written if any copy of it has a batch. And an archived segment is detached if a manifest has another of the same number.
- **The same kind.** A manifest may be 10 s old. If none that is left names the live segment, and no copy of its first batch is left either, the disks look as if they ended where the clone began, which has [a fix of its own](clone-continues-lost-segment.md).
- **Tests.** `TestAClonesSegmentIsDetachedThoughTheDisksOwnHasLostItsDescription`, in `internal/recovery`.
