# The scrub of a large archive slows repair a thousandfold

SUITE2, a broken promise. **Fixed.**

- **How it showed.** With a scrub that could not keep up, a repair took 6 minutes instead of 21 s. Simulator seed 10700007133 failed for it.
- **Cause.** Scrub and repair took turns at `--repair-rate` by the call: a whole segment for the scrub, and 1 MiB for the repair.
- **Fix.** A turn of the scrub is as large as what was copied since its last, or else a sixty-fourth of a second's worth. The simulator's deadline had allowed for the starvation, and now gives the scrub half at most.
- **Tests.** `TestAScrubThatNeverRestsLeavesRepairItsShareOfTheRate`, in `internal/control/repair`. The seed passed after the fix.
- **Cost.** None.
