# An idle log never reports a fork, and a dead standby looks up to date

Found by a model testing the operator's tools, a wrong answer. **Fixed.**

- **How it showed.** A source was restored to before its standby's end. The copier failed, was restarted, and then ran on in silence. `log promote` said that nothing was missing.
- **Cause.** A read beyond the tail checked for a fork only when the sequencer next spoke, and an idle one does not. The copier meanwhile reported the standby complete, since that was the longer.
- **Fix.** The read checks after half a second. The copier checks the target's history before it reports anything or moves a cursor.
- **Tests.** `idle_fork_test.go`, in `test/e2e`.
- **Cost.** One more read as a copier starts.
