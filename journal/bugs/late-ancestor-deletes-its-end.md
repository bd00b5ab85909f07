# After a wrong `--from`, a live disk that comes late deletes what it wrote last

Found in a review, a loss. **Fixed.**

- **How it showed.** A restore named a rehearsal as its parent, and the log went on before the one live disk had joined. The live log had run on in the segment that the rehearsal had ended.
  A trim or a repair condemned that copy, before or after the disk joined, and the node deleted it. Its copies of later segments stayed in `segments/`, where `given-up list` did not show them.
- **Cause.** Only a log's rebuild [kept what the chosen history lacks](../restore-parent.md), and a log that has gone on is not rebuilt again.
- **Fix.** A disk that missed the named parent lists in its manifest the copies that it brought. Each is [set aside](../given-up.md) in place of being deleted. Those that no chain names are set aside when the restore ends.
- **Rejected.** To record, as a log goes on, what each silent node may hold. Every such restore without a machine would then warn of entries given up, and the next restore would forget the records.
- **Cost.** After a right `--from` too, a machine that missed the parent keeps its old copies until `given-up purge`. That is at most what its disk held.
- **Second fix.** If no disk was of the parent, a disk counted as late only if some log had gone on when its node started. One that started in time and was then cut off kept nothing. Now every disk of such a restore keeps its copies.
- **Upgrades.** The list is written only from cluster version 2 on, at which every restore of this build begins.
- **Tests.** `restore_late_ancestor_test.go` in `test/sim`, and on real nodes `TestALateLiveDiskKeepsItsEndAfterAWrongChoice` in `test/restores`. A rare event shows that the seeds reach the fix.
