# A restore just after an accepted loss asks about a backup that it was not given

Found by the simulator, a needless question. **Fixed.**

- **How it showed.** In seed 42002127 of 0.2.0, a restore with no backup said that the backup was of history `detached`, and waited.
- **Cause.** A machine that had missed the loss rebuilt the chain first, from segments 10 to 13, which had been given up. The log had gone on in a new segment 8. By their numbers alone, the chain had trimmed all that the other disks knew.
- **Fix.** That comparison goes by eras first, as the others do. With that change alone, the seed passes.
- **Test.** `TestAChainOfSegmentsThatWereGivenUpIsNotDetached`, in `internal/recovery`.
