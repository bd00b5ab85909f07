# `status` never names `accept-loss` for an open segment that is damaged on every replica

Found by a tester, an outage that was explained badly. **Fixed.**

- **How it showed.** Every node was up, and `status` said to bring back those that were down, or to swap the log. Swaps hung. `accept-loss` worked at once, and lost one batch.
- **Cause.** The command was named only if too few replicas answered. Damaged ones do answer.
- **Fix.** A seal says so if every replica has answered, and not even an operator's word for their disks would decide the tail. Only then does the failed handover name the command.
- **Tests.** `TestStatusNamesAcceptLossOnceEveryReplicaHasAnsweredAndIsDamaged`, in `internal/control/repair`.
- **Cost.** None. While a replica is away, `status` still says to bring it back, since it may have the batch.
