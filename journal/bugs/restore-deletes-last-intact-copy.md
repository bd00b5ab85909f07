# A restore deletes the only intact copy of an archived segment

Found by a model testing the operator's tools, a loss. **Fixed.**

- **How it showed.** A segment was archived while one of its nodes was down, and the archive then lost a part. The running cluster kept that node's copy. A restore chose the archive, and had the copy deleted.
- **Cause.** A rebuild goes by listings, and reads no segment. Yet it dated its leftovers like the garbage of a move that has just read the new copy back, so [the collector](replaced-copy-was-the-last.md) deleted them unchecked.
- **Fix.** [A rebuild's leftovers](../../internal/meta/metastore/garbage.go) get no date. The collector then reads each one's segment first, and [mends it](repair-ignores-replaced-copy.md) from the leftover if need be. A leftover of the last segment waits until that is sealed.
- **Cost.** After a restore, each leftover costs a read of one batch, and of its whole segment if a log still has that.
- **Test.** `TestARestoreDeletesNoLeftoverThatIsTheOnlyIntactCopy` in `internal/control/repair`.
