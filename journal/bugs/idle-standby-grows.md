# An idle standby grows by its copiers' reports

Found by a model trying other systems' reported faults, a loss. **Fixed.**

- **How it showed.** A source and its standby had ten entries and `--retain-bytes 64KiB`. After 40 idle seconds the standby had none. With a quota, idle standbys stopped their tenant's other logs.
- **Cause.** Each copier reports every five seconds, and each report became a batch, which counts as 4 KiB. So did each append that the standby refused, and each import that another copier had made already.
- **Fix.** A report is written only if it raises the source's tail, generation or epoch. The sequencer keeps the time of any other in memory.
  A standby writes no batch for a cut that has no record, and confirms the answers with a tail check, as a log with a quota does. The fix is in the node, so it covers the copiers of 0.2.0.
- **Cost.** After a handover of an idle standby, its lag counts from the source's last change until a copier reports, which takes up to six seconds. It is never shown too low.
- **Tests.** `TestAStandbyOfAnIdleSourceDoesNotGrow` in `test/sim`. `verify` ends idle with a copier at work, and requires that nothing grows.
