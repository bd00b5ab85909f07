# By default, two disks that lose their last write drop an acknowledged entry

Found by a model testing the log, a loss. **Fixed.**

- **How it showed.** On five nodes, two replicas of three were killed just after an append and came back without it, while the third was paused with it. The entry was gone, its position was given again, and `status` was healthy. That happened in 3 runs of 3. A log with the `witnessed` rule kept the entry.
- **Cause.** 0.2.0 gave every new log the [`fast` rule](../commit-rule.md), under which no witness hears of a batch that all three replicas have synced. The guarantees listed the case as an exception, though `110b5a70` had detected it.
  With five replicas the rule took four acknowledgements, so even a minority of older disks could hide a batch: two that lose it and the one that was late make a majority. A try on real processes showed nothing, because no disk is vouched for while two nodes are silent. The simulator shows it if one of the two answers as a witness, and only the seal misses it.
- **Fix.** A new log gets `witnessed`, and `fast` has to be named. Under `fast` a batch skips the witnesses only once all its replicas have synced it. A log keeps the rule that it has, since nothing records whether it was chosen, so the changelog has a step for the logs of 0.2.0.
- **Why the checks missed it.** The simulator's seeds let two disks go back only to a moment that every node has heard past, and the scenario with two disks named `witnessed`. The model had two older disks only of three.
- **Tests.** `TestALogWithDefaultSettingsKeepsAnEntryThatTwoOfThreeDisksLose` and `TestAMinorityOfOlderDisksLosesNoEntryOfFiveReplicas` in `test/sim`, and `spec/commit.pml` with `N=5 OLD_DISKS=2`.
  Each scenario on five nodes or more that names no rule now runs under both. `verify` draws a rule at each swap, and the recorder's logs have the two by turns.
- **Cost.** On five nodes or more an append waits for three fsyncs in series and not one. These are the medians of [three runs beside 0.2.0](../runs/cost-of-witnessed.md), and include the other fixes since then.
  One writer's p50 went from 1.1 to 3.5 ms at 1,000 appends a second, where the nodes' cores went from 2.1 to 4.5, and from 2.6 to 5.7 ms at peak. It went from 3.9 to 6.6 ms for twelve writers, and from 13 to 22 ms for 60,000 TLS clients.
  The highest rate went from 446,000 to 326,000 a second, with ranges that overlap. Failovers differed less than the runs did. After a blackout under the 60,000 clients, one backlog of three had not gone within a minute.
  Under `fast`, one late replica of five now makes appends wait for the witnesses until it is replaced.
- **What it does not change.** A log that asked for `fast` kept the risk, until [the fourth copy](../fourth-copy.md) took that name. Under either rule, a replica and its witness that go back together pass unnoticed while the only other node that heard from them is silent.
