# Long chains and idle nodes

- **Question.** How can a handover cost the same with 10,000 segments as with ten, and an idle node cost little?
- **Answer.** A change copies one path of a trie, and its readers look only at the difference. An idle node's timers share one beat.
- **Status.** It stands.
- **Commits.** The trie is `7119136`, the shared beats `7f395e3`, and the fix of the warming `5b29da1`.

**The problem.** The `segments` benchmark could no longer build its chain of 10,000: after a minute it had 1,248. A handover is an
append's latency, so whatever it does for each old segment, a log that keeps 2 TB pays at every swap.

The suspects were the repairer's scans and the copy of the chain. The profile's largest item, a quarter of the sequencer's CPU, was neither.

| What grew with the chain | Now |
|---|---|
| **Asking etcd what is new in a log**, before every handover and trim. To filter a range by revision, etcd reads all of it | Read the head alone. If the mirror is behind, wait for the watch about as long as the range would take, and only then read it |
| Each change copied the list of segments | A binary trie on their numbers, of which a change copies one path. It also sums their bytes, for retention |
| After each change, both of the repairer's lanes looked at every segment | They look at the difference between two tries, and keep lists of what is due. Only a node's coming or going, or a new goal or policy, costs a full look |
| A retirement searched for a segment that still needed the node | It first tries the one that it found last time |
| A swap searched the whole chain for its own retry | The last 256 segments |

Status, metrics and `chain` still visit every segment, but give the loop back after each 128. Status, listing the logs and a
retirement's progress still make etcd read every key, and so does a refresh on a node that neither watch nor hint reaches.

## Measurements

Five nodes had 8 cores of a shared machine, at a load average of 5 to 15. These are four runs of `segments`; the first is from before the beats described below.

| | A short chain | 10,000 segments |
|---|---|---|
| Building it, in seconds | | 86, 81, 138, 72 |
| An append's worst latency in a swap, median of 30 (ms) | 5.0, 31, 9.6, 6.9 | 6.1, 6.6, 12, 5.2 |
| the worst of them | 19, 55, 27, 15 | 27, 13, 688, 16 |
| The busiest node when idle (% of a core), after 10 s | 4.9, 3.5, 2.7 | 6.0, 5.5, 3.9 |
| after 70 s, in the last run | 3.2 | 3.2 |
| The largest node's peak memory (MiB) | | 309, 299, 298, 333 |
| Restart (ms) | | 386, 474, 390, 487 |

The other work moves these more than the chain does. So one cluster swapped a log of 11,400 segments and one of at most 100 by turns, 100 times
each. The median pauses were 5.4 and 5.2 ms, the 90th percentiles 8.0 and 8.4, and the worst 317 and 134. What caused those, and the 688 above,
was not established. Idle CPU stays higher for about a minute after the chain is built, and then falls to where it began.

## Memory that came while idle

Later runs had a node at 486 MiB, and idle at 10 to 15% of a core. The suspect was something that grows with the chain, and that was wrong. With 10,000
segments the sequencer's live heap was 83 MB, of which 40 were recent batches, 7 the chain and 4.5 the disk's records of its copies. No idle profile showed a pass over the segments.

Sampling every node's memory showed that the peak came a minute or more after the last append, in one step, with a burst of CPU. That was the
[warming of the heap](memory.md), which made garbage in pieces of 1 MiB until the next collection. Many small appends had left the live objects scattered. The pieces did not fit
between them, and the runtime does not count gaps towards its goal, so the garbage took new pages, and each was a fault. The benchmark measured idleness for 10 s, and warming
comes every 45, so it gave 4% or 12% by luck; one run gave 13% with the *short* chain. It now measures for 45 s.

| Warming | The largest node's peak (MiB) | Idle with a short chain (% of a core, over 45 s) | With 10,000 segments |
|---|---|---|---|
| Pieces of 1 MiB | 481, 515; alone, 417, and 511 while profiled | 3.6, 4.6 | 5.8, 4.4 |
| Pieces of one page | alone, 401: gaps within pages still cost some nodes 60 to 70 MiB | | |
| **and only until the pages in use reach the heap's goal** | 370, 366 | 4.2, 5.1 | 5.3, 4.8 |

Except where it says alone, the first and last builds ran at once on the same 8 cores, at a load average of 5 to 15. The idle figures differ by less than their noise.
A warming now takes about a quarter of a second of CPU, or 0.6% of a core; one that took new pages took up to 0.8 s.

Two things follow the rate of recent swaps, here 70 to 120 a second, and were left. About 40 MiB of what a member still holds is etcd's mapped file, grown by the history of
those changes. And the minute of higher CPU after the chain is built goes to timers; by its length, these are the ones with which each replica drops a prepared copy that is never used.
A real load of large batches on a heap so scattered might take new pages as the warming did. That was not measured.

## An idle node

`perf` showed almost no work: the time went to waking up, 450 to 880 times a second counting all threads, for timers and pings that each
had a phase of their own. Pinging less often would have slowed the finding of failures. Instead all that recurs now keeps to
multiples of its interval on the clock, so that one wake-up serves several tasks, and the nodes' messages arrive together. No interval grew.

Two clusters at once, on the same cores; one run of 15 s for each row. The figures are percentages of a core.

| | Metadata members, before | after | Other nodes, before | after |
|---|---|---|---|---|
| One log | 4.1 to 5.2 | 2.1 to 3.0 | 2.3, 2.6 | 0.9, 1.0 |
| 1,000 logs | 7.4 to 9.4 | 4.0 to 4.2 | 5.9, 6.3 | 2.3, 2.3 |

The earlier build took 3.2% on a quiet machine, where this one has not been measured. Most of what is left is on the members, so it is etcd's.
