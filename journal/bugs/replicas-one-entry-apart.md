# Replicas that stopped an entry apart keep none of what the log has lost

DB9, a loss. **Fixed.**

- **How it showed.** Three replicas held 101, 102 and 103 commands that the log had lost, and went on with none.
- **Cause.** A state was saved only if another replica had the same checksum at exactly the same position.
- **Fix.** A replica keeps its latest commands: 8 MiB in memory, and 2 KiB with a durable machine's applied position. At a gap it passes them on to one that is behind,
  which checks them against the history's hash and applies them. Then the two compare as usual. A contradicted replica restores the snapshot that the others write.
  If two hold lost commands and neither can be confirmed, all wait, and log the `db vouch` that chooses one.
- **Why they wait.** Take two states at different positions, without the commands between. Whichever has gone wrong since the last check, or neither, the replicas see the same.
  So any rule either can spread a wrong state or gives up acknowledged commands.
  `TestChaos` came to such a wait once, with one replica inside the gap and one beyond it, and had no operator. It now vouches, but only for the furthest, and only if a restart has cost that the commands which the next lacks.
- **Tests.** All of `replica/gap_apart_test.go`, such as `TestAWrongReplicaThatStoppedFurthestAndRestartedDoesNotSpreadItsState` and `TestReplicasThatCannotCompareTheirStatesWaitForTheOperator`.
- **Attack.** Two earlier fixes let the furthest replica save its state unconfirmed, as a last resort. A replica that had gone wrong and stopped furthest gave its state to the others. That rule is gone.
- **Attack.** A tester found that the furthest replica's commands were dropped if it came 5 to 10 s after the others: up to 71 acknowledged puts. The others had saved a snapshot by then, and so asked for no more.
  A replica that stands at a snapshot now asks too: `TestAReplicaThatComesAfterTheOthersHaveSavedTheirStatePassesOnItsCommands`. The tester's runs at 0 to 8 s then lost nothing.
- **Cost.** Each command is copied once more, into up to 16 MiB. An applied position has about 3 KiB. Replicas with state on disk that were restarted after a loss under load will often wait for the operator.
  The messages at a gap have new optional fields.
