# A second reading of the last changes before 0.2.0

A tester who wrote none of these changes looked for lost entries, wrong answers and stuck logs. No run lost an acknowledged entry, landed a token twice or forgot a fence.
All runs were on three shared cores of a busy machine. Their scripts were for one use, and are not in the repository.

| Change | What was run | Result |
|---|---|---|
| [Omitted checkpoints](../bugs/checkpoints-pass-retention.md), since removed | Three real nodes with 8,000 keys and a rising fence. 36 rounds of swaps, each ending in a kill, a trim, a move to an archive, a new policy, a restore, a copy or another protocol. An upgrade from 0.1.0, and a return to it | Sampled keys kept their positions, and the fence held. Nothing was omitted before the upgrade was confirmed |
| The same | An accepted loss of one part of the last checkpoint, on simulated nodes | **A bug.** The loss took no position, so the log wrote no new checkpoint. After a restart of all nodes, the retry of an old key failed. The bug went with the mechanism |
| A roll drains for up to a second | 132 simulated runs: eleven cases (ten faults, and none) at three moments, on two protocols, with slow links or slow disks | All passed the checker. In 99 the sequencer was still draining at that moment. The other 33, which were `striped` on slow disks, missed the drain. The next append took up to 9.8 s, on a full link of 100 Mbit/s |
| A busy loop asks less of witnesses | The seeds never have a busy loop, so it was forced for three quarters of the time: 200 seeds, and 600 more in which most checkpoints were omitted too | All passed |
| The same | 32 scenarios, mostly of witnesses and older disks, with both forced | One failed, `TestALogThatLacksOlderEntriesKeepsItsLastOnes`. It passes with the busy loop alone, and was not traced further |
| The same | Two runs of 45 s on three real nodes at saturation, with 24 freezes, limps and kills | 22 million appends were read back with no violation. Nothing recorded whether the loops counted as busy, and no disk was rolled back |
| Writers expire in a copy | The Go client and bare gRPC, at a copy of a copy that took the first log's name | Keys and named writers got `EXPIRED`, and a leader got `FENCED`. But a writer that names the first log's ID first gets `NO_SUCH_LOG`, and a pipeline with no name or fence then goes on, as in a new log |

## Only read

Nothing was found in the changes to late disks, unlinked archived segments, the manifest's new records, a dead node's retirement, the metadata watch, broken calls, the disk's queues, or waking in turn.

One suspicion was not tested. A swap of a log with `--retain-bytes` waits for the open segment's checkpoint, which takes one commit for each 64 KiB. With a large table on a full link, that may outlast the command's timeout.
