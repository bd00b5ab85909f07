# After a half-done upgrade, a limit on age trims young entries

Found by a model testing the operator's tools, a loss. **Fixed.**

- **How it showed.** One node of five still ran 0.2.1, and changed a log's chain twice. Another was cut off over the second change, and later became the sequencer. With `--retain-age 45s` it trimmed entries that were 13 s old. Every clock was right.
- **Cause.** 0.2.1 drops the log's [stopwatch](../clocks.md) with each change, and a newer node starts it again. Both starts had the same three values. A mirror may skip steps, so the node that was cut off saw no change, and went on measuring from the first start.
- **Fix.** Each start has an ID, which is the chain's version, and a stopwatch is the same only with the same ID.
- **Rejected.** To measure anew after every change of the chain needs no field, but a log that rolls often would never age.
- **Beside `94f429be`.** That release keeps the stopwatch and drops only the ID. The other nodes then measure anew, so an age is too low by the unsaved time, once.
- **Cost.** One more field in a chain's head. A start still sets the age of the last dated segment back to zero, so entries can stay longer while a node of 0.2.1 runs.
- **Test.** `TestANodeThatMissesARestartOfTheStopwatchMeasuresAnew`, in `internal/control/repair`. Its first form passed without the fix: it left the restart to the node, which takes a second, and the mirror read the store in between.
