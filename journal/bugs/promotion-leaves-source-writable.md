# A promotion leaves its source writable

Found by a model reviewing the limits, a loss. **Fixed.**

- **How it showed.** A standby was promoted while its source ran. Both logs acknowledged position 1, after a warning. Appends that had not been copied were missing too.
- **Cause.** Stopping the writers and waiting for the copier were steps in a document, and nothing checked them.
- **Fix.** `log promote` [copies what it can, stops the source, copies the rest](../../internal/logcopy/switchover.go), and promotes only at the stopped source's tail. If it cannot, it fails, unless it is given `--source-lost`.
  A standby records its source's endpoints, so the command needs no new flag between clusters without TLS. No node can reach the source, so the bare `Promote` call must be confirmed.
- **The stop** is a reset of the fence to its highest value, at which a sequencer now refuses every append. Only cluster version 4 proves that every sequencer does.
- **Attack.** A model testing the fix promoted a second standby of the stopped source. Both copies acknowledged one position, and the command said that nothing was missing. Only a sentence in a document forbade that.
  Now a promotion sets a cursor on the source between the stop and its last step, and fails if it finds another standby's for that tail. Of two at once both may fail, and each names the cursor to delete.
  Refusing every source that is stopped already would have refused a command that is run again, too.
  A second attack found that a source with no room for the cursor was stopped before the command failed. The command now tries a cursor first.
- **Tests.** `switch_over_test.go` and `two_standbys_test.go` in `test/e2e`.

| How to stop a log | Verdict |
|---|---|
| Raise the fence, as 0.2.1 allows | Equal fences pass, and `Lead` appends with the present one. So a candidate would write to the stopped log |
| A flag in the metadata store | A sequencer does not ask the store, so it would take a handover too. A restore from a backup would undo it |
| A new kind of record | It needs a new checkpoint format, its own way across a lost checkpoint, and a call to undo it |
| **Let nothing pass the highest fence** | It is ordered with the appends and outlives failovers and restores, as any fence does. Every client knows `FENCED`, and `log reset-fence` undoes it. No program can use that one fence any more |
