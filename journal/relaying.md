# Relaying

- **Question.** On separate machines every byte crossed the sequencer's link three times. How can it be two, without a slower failure or a weaker seal?
- **Answer.** Above 16 MiB/s the sequencer sends each batch down a chain of replicas, over four connections. Each replica answers directly, and a silent relay is bypassed after a commit's usual latency and 2 ms.
- **Status.** It stands, but only [while the link needs it](cut-to-commit.md#relaying-for-a-link-that-had-room).
- **Commits.** `07eadde` has every variant, and `1314f96` keeps the chain that takes turns. The star is in `7b2e298`.

## The problem

A bare relay on seven 8-core virtual machines carried 126,000 entries/s as a star, 304,000 as a chain, and 203,000 as a chain with one connection between
each pair (`switchyard sizing relay`). One connection carried 106 to 324 MB/s, and four 205 to 496. So both the shape and the single connection were limits.

**These machines drift by a factor of two within minutes.** The same bare chain gave 287,000 to 387,000 in four later runs. Small differences below mean nothing.

## Why the seal is as safe as before

A replica's rule has not changed: it acknowledges a batch after it has synced that batch and all before it, if it is still unsealed then. The acknowledgement is the
reply to the appender's own call, which a relay only delivers (`rpc.Forward`). An offset has one value, so it does not matter who brings it.

| A relayed batch comes | The replica |
|---|---|
| Early | Holds it in memory, unwritten and unacknowledged, for up to a second. It then passes the same checks as any other. |
| Twice | Ignores the repeat. The first answers for both, since acknowledgements are cumulative. |
| After a seal, a deletion or a restart | Answers that it is sealed |

The model already lets writes be lost, late and repeated, so it needed no change. Half of the simulator's seeds relay every batch and deliver them out of order, and a fault
cuts only the relays' links. There are four planted bugs: a hundred seeds caught two, and the other two needed scenarios of their own. The conformance suite runs both ways, with three replicas and with five.

## Options

| | Result | Chosen |
|---|---|---|
| Relay always, or only under load | At 2,000/s: p50 6.95 and p99 21 ms, against 6.47 and 11.6. A commit can no longer take the quicker of two followers | Under load |
| A chain, or batches dealt over both orders | At 150,000/s: p50 13.1 and 12.1 ms, 2.05 and 2.04 crossings. Dealing makes every commit wait for both followers, and leaves no replica with a free link to feed readers | A chain |
| One connection, or four | At 150,000/s, two runs each by turns: p50 21 and 20 ms with one, and 11 and 8 with four. In an earlier pair, on faster links, one connection was better: 7 against 13 | Four |
| Four in turn, or the next only when one is full | p50 11 and 8 ms, against 16 and 7 | In turn, which needs no socket option |

Several connections are also how the buffers grow with the round trip. Linux caps a send buffer at 4 MiB, and a process without privileges that asks for more gets less, since that ends the autotuning.
Acknowledgements and pings have a connection of their own, as before.

## A frozen relay

On one quiet machine at 150,000/s with 12 readers (`benchmarks follower-frozen`), three runs of five freezes each, by turns. The benchmark does not choose between the relay and the last replica.

| Worst latency of a freeze, in ms | Median of each run | Worst of each run | Calm, median |
|---|---|---|---|
| `7b2e298` | 11.9, 5.9, 5.5 | 35, 8.0, 8.0 | 14.8, 5.2, 5.3 |
| `cbd2f5a` | 10.5, 10.0, 7.7 | 13.7, 10.4, 11.5 | 6.3, 5.4, 6.1 |

So a freeze stays within 15 ms, but now costs 2 to 5 ms over calm, where in a star it cost almost nothing. That is the bypass's timeout.

## What failed

**The first version fell back to a star just when the link was fullest.** A replica with 16 MiB unacknowledged left the chain and was sent its batches directly. At maximum throughput the last replica
always got there, because no commit waits for it. It then shared the sequencer's link equally and never caught up. The sequencer's link had 2.45 to 2.9 crossings, and replicas dropped out every few seconds.
We suspected false alarms of the bypass, but a count showed that those were under 2% of the bytes, and catching up was 24 to 60%.

| At maximum throughput, two runs each | Crossings | Replicas that dropped out or were lost |
|---|---|---|
| As first built | 2.45, 2.49 | 2, 1 |
| A chain ignores that limit | 2.12, 2.49 | 0, 5 |
| And a replica that is behind may lead the chain | 2.12, 2.08 | 0, 0 |

The last row is what remains, except that the limit still holds for what the sequencer itself sends to a replica. When commits queue, the two followers take turns to lead, so each relays half and neither falls far behind. The same rule
finds a relay whose link is slow: the other one leads, the queue goes, and the order stays. Throughput in these runs was 193,000 to 300,000/s with no order among the rows.

The same trap had a second way in. With a larger window both followers' limits filled, and each was later sent its backlog directly: 2.99 crossings in two runs of two.
Batches that have waited now go down the chain like any others.

## One log without readers

Seven servers, 12 writing connections on two other machines, a closed loop, 6 s after 4 s of warm-up, and everything read back. The log was pinned to three servers.
The bare relay dealt chains over six replicas, in the same minutes. Figures are thousands of appends a second.

| Bare relay | `7b2e298` | Relaying, window of 12 MiB | Window of 32 MiB | The same, with a pinned machine down |
|---|---|---|---|---|
| 390, 421 | | 309 | 388 | |
| 451, 329, 330 | | 285, 234 | 352, 293 | |
| 271, 310, 327 | | | 277, 188, 198, 180 | |
| 364, 370, 293 | 159, 171, 98 | | 123, 311, 215 | 187, 230, 184 |

The rows are in order of time, over 15 minutes. In the first two rows and in half of the third, a replica's own limit was raised to 40 MiB too.
`striped`, with two stripes, gave 303 and 347 beside the first row, so it is no help where the sequencer's link is the limit.

**The aim was 90% of the bare relay, and that was met only in the good runs.** The first two rows reached 89 to 96% of the mean of the bare runs on either side, and the third 57 to 95%. The last reached 34 to 84%, and 51 to 63% with a machine down. What stood in the way:

1. **The window.** A commit takes 30 to 50 ms on a loaded link, so 12 MiB allowed 240 to 400 MB/s. A window of 32 MiB gave a quarter more in three pairs of three.
   But at 200 MB/s it outlasts the 100 ms for which a roll drains. So the window now opens beyond 12 MiB only to what was answered in the last 100 ms. That form has not been run on separate machines.
2. **A saturated sequencer is taken for a weak one.** Two seconds into every run the log moved to the next machine, so its figure is not of the machine that the bare relay used.
   In the runs at 187 and 215 the chain was intact (2.1 to 2.2 crossings) and that machine carried no more.
3. **A replica that is a little slower than the sequencer drops out**, where the bare relay slows down for it. In the runs at 180 to 198 in the third row that happened about once a second,
   and each time cost a handover and a repair.

None of these is the number of crossings, which is 2.03 to 2.06 at 150,000/s. The design in which payloads bypass the sequencer was not built.
