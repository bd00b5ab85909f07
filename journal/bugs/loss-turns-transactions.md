# An accepted loss turns transactions that the log still has

Found later, a loss. **Fixed.**

- **How it showed.** One put was lost, and the replicas were restarted. Two intact transactions behind it had compared its key. The write of the one that had been answered "failed" appeared, and that of the acknowledged one vanished. Nothing said so.
- **Cause.** The log holds requests, and not their outcomes. The replicas crossed the gap by themselves, and judged both transactions again without the put.
- **Fix.** A transaction whose inputs were lost has no right outcome. The replicas [stop and list such commands](../verdicts.md), until the operator runs `db rejudge`.
- **Tests.** `TestReplicasStopAndListTheTransactionsWhoseInputsWereLost` on real processes, `replica/question_test.go` and `configdb/verdicts_test.go`.
- **Cost.** A database that loses entries in the middle of its log, with no replica or snapshot beyond them, is down until an operator decides. So is one with conditional commands behind a skip.
