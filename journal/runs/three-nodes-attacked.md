# Three nodes, the memo and the witness, attacked

A model that had not written [these changes](../memo.md) ran them on real processes, on a machine that was heavily overloaded. Each node had a network namespace and a tmpfs of its own.
Writers appended to a log under each commit rule throughout, and every acknowledged entry was read back at its position. **No entry was lost, and no position was given twice.**

## What was run

- Each row of [the table](../../docs/guarantees.md#what-serves-and-what-waits) but the last, on three nodes and on three with a witness, some with TLS, zones or a log on `etcd`. The column for five nodes was not run.
- Older disks, whole or only `segments` or `metadata`, with the memo and without, each started twice. The log always waited.
- A disk that ran on another machine under the same address, and then the first machine with its memo. It waited if the copy had voted.
- Random rounds of a lost machine, and restarts or reboots of the others, around the moment of its removal.
- A witness that joins beside 0.2.1 (refused, with the reason), retires, or is absent from a restore. An upgrade, a return to 0.2.1 that leaves memos behind, and a second upgrade.

## What broke

All are fixed. The first two broke the table's promise that three nodes and a witness serve.

| What happened | Cause | Fix and test |
|---|---|---|
| The witness was useless for good, in a cluster that `status` called healthy | A voter returned after its removal had been announced, and the leader dropped the removal. The others went on reckoning with three voters | They remind the leader, which finishes it. An announcement cannot be taken back, since the removal may be proposed late. `TestARemovalThatWasOnlyAnnouncedDoesNotCostTheWitnessForGood` |
| A power cut just after `status --wait` needed a vouch | It returned at the fourth voter's promotion, before the others had saved any witnesses | It waits for that. `TestTheWitnessCountsAsSoonAsTheWaitForRedundancyEnds` |
| `node vouch --all` said that no node waits, while one did. Another time it vouched for a node that needed no word | It believed a node that was cut off | It asks one that hears a majority. `TestVouchingForAllGoesByANodeThatHearsAMajority` |
| After a reboot beside a dead disk, no error named the command | The diagnosis looked only for nodes that are down | `TestBesideADeadDiskARestartServesAndARebootNeedsOneCommand` |
| Damage was repaired, and raised no alert | It was found as the copy was opened, which was not counted | `TestDamageIsNotTakenForATornEnd` |
| A restore disabled a log that had just been created | No node had saved its record yet | A creation waits up to a second for its own node's save. To wait for two nodes would cost a whole save for each new log. `TestALogThatWasCreatedJustBeforeTheStoreWasLostGoesOnByItself` |
| A pod would have been renamed at a renewal, by reading | `secret.sh` took the last name that it had issued, even in a run that was never applied | The secret records the names. This has run only against a stand-in for `kubectl` |

The alert and the disabled log had each failed a test once, under load. In that run of the alert's test the cluster was also unhealthy at the end, which was not seen again and is not explained.
A third test, `TestAnOlderDiskFromWhileOthersWereDownLosesNoEntry`, failed once in 30 starved runs. Two false failovers had moved its log to the two nodes that it then killed, so it now puts the log back first.

After the fixes, 77 random rounds on three nodes and a witness all served. Before, three rounds had stalled in two shorter runs.

## The changed tests

They are as strict as before, given that three voters now stay three, with two exceptions that are mended. The plan's exhaustive test had no case of four voters.
And `verify` began its limit on an outage when the rebooted nodes were ready, and not at the vouch.

## What is left

- A node whose memo shows that its disk has gone back is treated as rebooted. It decides nothing, but its advice still offers `node vouch --all` "if no disk was put back".
- Between the return of a voter and its promotion, there are three voters and no witnesses. `status --wait` outlasts that.
- Another user who makes `/dev/shm/switchyard-UID` first denies the node its memo, with a warning. By reading, no other user can write one.
