# Replicas wait for ever on a question that the log has lost

Found by a tester, an outage. **Fixed.**

- **How it showed.** The replicas waited for `db rejudge`, and the cluster was restored from older disks. `db rejudge` then said that the list had 0 commands instead of 27, and advised a restart. The replicas' memory was the only copy of what the log had lost. No release had this.
- **Cause.** A waiting replica kept the correction that it had read, and repeated its question, though the log had neither that correction nor the list.
- **Fix.** A replica that meets a new gap while it waits drops the question, and reads the log again from its own position.
- **A second way.** `db rejudge` said that nobody was waiting, if the log's last 256 entries began between a correction and a void copy of it. It now tells such a copy by its `MadeAt`.
- **Tests.** `TestAQuestionEndsIfTheLogLosesItsCorrection` and `TestAQuestionIsFoundWhenOnlyAVoidCorrectionIsAmongTheLastEntries`, in `replica`.
