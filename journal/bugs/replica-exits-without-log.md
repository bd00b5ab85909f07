# Replicas exit when the nodes answer without their log, with writes that only they held

Found by a tester of the clients, a loss. **Fixed.**

- **How it showed.** All the nodes' disks were lost. The new machines started once, empty, before the restore. Every replica exited with "there is no log", and all 806 acknowledged puts went with them.
  They also exited when the archive was mounted ten seconds after the restored nodes had started.
- **Cause.** A replica took `NO_SUCH_LOG`, or another log of its name, for a deletion, whichever cluster said so.
- **Fix.** It waits, as it does [without a token](replica-exits-without-token.md): it keeps its state, answers nobody, logs why, and asks each second. It stops only once the cluster in which it last saw its log has another of that name.
- **Tests.** `TestAReplicaKeepsItsStateWhileAnotherClusterAnswers`, in `replica`.
- **Cost.** The replica of a deleted log stays up and unhealthy, where it used to exit.
