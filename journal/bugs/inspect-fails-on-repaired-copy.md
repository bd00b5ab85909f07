# `inspect` fails on a copy that has been repaired

Found by a model testing repair, a false alarm. **Fixed.**

- **How it showed.** A batch was garbled on one disk, and repair wrote it again. `inspect` dumped all the copy's entries, and still failed with "it has lost batches that it once synced".
- **Cause.** A copy stays marked as damaged for good, so that no seal takes its word on what it never had. A stopped node cannot tell whether a copy is whole, since only the chain has a segment's length.
- **Fix.** When repair's write makes a copy whole, [its sidecar](../../internal/storage/disk/sidecar.go) records that, until any further damage. `inspect` then says "repaired", and passes.
- **Cost.** One spare byte of the sidecar, which 0.2.0 ignores. A copy that 0.2.0 repaired, or whose node died before it had saved the sidecar, has no such record.
- **Test.** `TestACheckTellsARepairedCopyFromADamagedOne`, in `internal/control/repair`.
