# Two database replicas that disagree both keep answering

Found later, a wrong answer. **Fixed.**

- **How it showed.** By reading. With one replica against one, or two against two, both sides raised an alarm and went on answering linearizable reads and writes, although one side was certainly wrong.
- **Cause.** Only a replica that was outvoted lost its trust. A tie stopped snapshots and nothing else.
- **Fix.** A tied replica answers nothing, with `ErrTied`, until another replica sides with it. Snapshots go by a trust of their own, which outlasts a tie: they wait for the remaining reports, and an operator can vouch for a tied replica after a loss.
- **Watches.** A wrong replica is tied before it is outvoted, and its watchers must list again. But a right replica is tied too, if the wrong one reports first, and its watchers should not. So the config database waits up to `--log-timeout` for the tie to end before it says which.
- **Tests.** `TestInATieNobodyAnswersOrSnapshotsUntilAnotherReplicaBreaksIt` in `replica`, and `TestTwoReplicasThatDisagreeServeNothingUntilAThirdComes` in `configdb`.
- **Cost.** A database with two replicas is down while they disagree. With more, a right replica refuses stale reads between the wrong replica's report and the next, and holds other calls for up to two seconds. To fail those at once, as the first fix did, let one wrong replica cost the right ones their results.
