# Ctrl-C on a pipe into `append` lands half a line

Found by a model testing the clients, a wrong answer. **Fixed.**

- **How it showed.** After Ctrl-C on `cat | switchyard append --writer import`, `pay account 170 1000000` was in the log as `pay account 170 1000`, in 9 to 31 rounds of 150. The import could then not be run again. An atomic batch could be cut short in the same way.
- **Cause.** The signal ends the producer too, and so the input. What was left was taken for a whole line, and sent before the signal had cancelled the command.
- **Fix.** With `--writer`, text from a pipe that ends without a newline is refused, which also covers a producer that crashes. Without it, the command waits 100 ms for an interrupt before the end of a pipe completes a line or an atomic batch. A file is taken as it is.
- **Turned down.** To refuse such a line without `--writer` too. `printf hello | switchyard append` gives the command exactly what a crashed producer does, and such a run makes no promise of being repeatable.
- **Tests.** `TestAppendLandsNoHalfLineAndConfirmsNoOtherRunsLines` and `TestAnInterruptThatComesJustAfterTheInputsEndCompletesNoLineOrBatch`. The first also shows that `read --follow` with `--to` or `--limit` no longer exits with 0 when it is stopped short.
- **Cost.** 100 ms for a piped `append` that is atomic, or lacks its last newline.
