# `db skip` takes away a write whose replica died before it reported

Found by a tester, a loss. **Fixed.**

- **How it showed.** A replica acknowledged a write and stopped before its next report. `db skip --yes` with that position was not refused.
  And between `db rejudge --yes` and the end of the replay, the command took any acknowledged write behind the entry that was left out.
- **Cause.** The command took the lack of a report for proof that nobody had applied the entry. But a replica that failed on a command left the same log as one that answered it and was killed.
- **Fix.** A replica that stops on an entry records that in the log. Only the replica that proposed a command answers it, so the command asks for `--accept-loss` unless it finds that replica's record.
  The record is an optional field, which `110b5a70` ignores.
- **Considered.** To ask every time needs no record. But operators would then add the flag by habit, and a mistyped position would lose a write as before.
- **Tests.** `TestASkipAsksAboutAWriteWhoseReplicaDiedBeforeItReported`, `TestASkipAsksNothingAboutACommandOnWhichItsProposerStopped` and `TestASkipDuringAReplayAsksAboutAWriteOnWhichNobodyFailed`, in `test/e2e`.
- **Cost.** Each stop on an entry appends one entry, and waits up to ten seconds for that. A command that hangs or kills its replica needs the flag.
