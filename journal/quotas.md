# Quotas

**Question.** How can tenants share a cluster, so that one can neither [fill the disks](bugs/appender-fills-disks.md) nor take all the throughput, when no append may wait for the metadata store?

**Answer.** The sequencer refuses, after the check for duplicates. Every node keeps its own account of each quota, and asks the others ten times a second what has changed. This stands.

All figures are from the simulator, or from three cores of a busy machine. Only the chosen design was built: the others were turned down by reasoning.

## Who refuses

| Option | Verdict |
|---|---|
| The gateway, as for full disks | It saves forwarding the bytes. But it cannot tell a retry of an append that has landed from a new one, and ten gateways would share even one log's quota |
| Delay in place of a refusal | A full tenant's appends would hold credit and memory for hours, and look like a stalled sequencer |
| **The sequencer** | It is exact for one log. The answer is `REFUSED` with `no_room_for_oldest`, after which every released client backs off and starts again with one batch |

A sequencer proves its answers by committing a batch, even an empty one. That takes 4 KiB of each disk, so a full tenant's retries could go on filling them at about 6 MB a second for each log.
A log with a quota therefore answers after a tail check when it has nothing to write.

## Who counts

| Option | Verdict |
|---|---|
| Counters in the metadata store | They stop with the store |
| One node owns each quota and leases out shares | It needs a failover of its own, and the first append after a pause waits for a lease |
| An equal share for each node | A tenant with one busy log would get a fifth of its quota |
| **An account on every node** | Nothing moves in a failover. A prefix overshoots by what the other nodes admit in 0.1 s, and a rate pays that back |

Nodes exchange totals for each log and segment, not for each quota. A sum for each quota would count a dead sequencer's open segment twice once the chain has its end, or not at all.
Copies of a plain token bucket drift apart, and the node whose copy is fullest would take everything. So what a log has appended in the last second counts twice against it.

## What counts as stored

Whole segments count, with the chain's estimate of their padding. The entries' bytes alone would let a trickle of small appends take twenty times its quota.
To count a partly trimmed segment by its positions would let a tenant keep any amount behind one last entry. In return, a log rolls at a quarter of its quota, so that a trim frees something.
The estimate is too high where small batches share a write, which retention corrects by asking the replicas and a quota does not.

## Results

| Run | Result |
|---|---|
| Simulated: three logs on three nodes offer 7.5 times their rate | They got 1.00 of it, in shares of 33%, 34% and 33% |
| The same, with the metadata store down and one sequencer killed | 1.00, in shares of 33%, 36% and 31% |
| Simulated: the same logs under 2 MiB stored | They stopped 1.1% over, and their refusals wrote nothing |
| Three nodes: 60 clients on six logs offer 20 MB a second under 1 MiB | `quota list` showed 1.0 MiB a second, and 0.99 with the clients of `110b5a70`. Every acknowledged entry was read back |
| Another log beside them, at 2,000 appends a second | None was refused. Its longest pause was 48 and 21 ms, against 28 ms alone, in one run each |

A copy sent its whole window of 64 MiB again after each refusal. It now starts again with one request.
