# A busy loop mistakes its own delays for faults

- **Question.** In [the headline](headline-bottleneck.md) the sequencer's loop is over 90% busy, and [most of the latency is there](cold-connections.md#the-sequencers-loop). What should come off it?
- **Answer.** Its reactions to its own lateness: calls for witnesses, and relaying. Small batches and system calls come next. The encoding is not worth moving.
- **Status.** It stands, but for the mesh, which [now writes after the loop has been let go](sequencer-loop.md) whether or not that is busy. On quiet hosts the calm p99 is 23 to 37 ms, against a target of 25. A kill still misses 150, and so does [a freeze that follows one](early-spares.md).
- **Commits.** The busy loop is `ae313411`, with a longer patience that `1cac628c` removed and `dcb31945` replaced. The variants that lost are `349c69c8`, which `bcf95dd1` removed.

## The problem

At 135,000 appends a second, a typical period had 700 batches a second, of which 615 were relayed, and 790 calls for witnesses. No link was full and no disk was slow: a sync took 0.8 ms.
But an acknowledgement spent 2.5 ms on its way, and both rules act on a delay of 2 ms. The witnesses' writes alone cost the nodes 1.7 µs an append.

## Each change's own gain

Earlier series had lost such variants in a host's noise. So a scratch build switched nine of them independently, in a balanced random design of 42 periods of 1.5 s within one run.
A robust regression on the logarithms, with a term for drift, gave each one's effect. The run had 60,000 TLS clients, twelve readers, nine nodes and 135,000 appends a second on 32 cores.

| Change, in % | p50 | p99 | A commit | The nodes' CPU | The loop's time | Kept |
|---|--:|--:|--:|--:|--:|---|
| *With none, as fitted* | *19.3 ms* | *39 ms* | *8.8 ms* | *95 µs* | *93%* | |
| *Rough standard error* | *4* | *6* | *5* | *1* | *1* | |
| 30 ms of patience before the witnesses | −20 | −23 | −22 | −4 | −4 | [No](#the-same-gain-without-the-longer-wait) |
| Batches 1.5 ms apart | −13 | −17 | −14 | −1 | −3 | Yes |
| No writes from the sequencer's loop | −13 | −7 | −14 | +2 | −11 | Yes |
| No relaying | −12 | −7 | −16 | 0 | −1 | As a threshold of 8 ms |
| Submissions 1 ms apart | −4 | −5 | −7 | −1 | −2 | No |
| Gateways compute the digests | −2 | 0 | 0 | 0 | −1 | No |
| That, and another thread encodes the batches | +4 | +10 | +17 | 0 | −3 | No |
| The loop's own follow-up work before new posts | −1 | +5 | 0 | +1 | 0 | No |
| Eight threads for the sequencer | +3 | +5 | −1 | +2 | +1 | No |
| A poster keeps the loop for only 0.3 ms | +10 | +13 | +9 | 0 | 0 | No |

The first four would each slow a light load, or the answer to a real fault. So they apply only while [the loop is busy](../loop/busy.go).
The simulator's seeds never have a busy loop. One scenario does, and 30 seeds of the first version passed with loops that were busy by turns.

**Three wrong guesses.** Encoding had seemed the obvious thing to move, but with the digests it is 0.5 µs of the loop's 5.9, and the hand-off costs more. A reader that runs the loop leaves its socket unread, but to hand the loop on sooner was worse.
And a cache of the last principal's count saved nothing, because each client is a principal.

## The first version at the peak

This version had 20 ms more patience. A scratch build switched the busy loop's rules and the draft's read-ahead on and off by turns, six times each for 1.5 s, within one run at 150,000 a second. The host withheld under 0.1 cores, and was better than those of the earlier pages.

| | p50, ms | p99 | The readers' p99 lag | The nodes' CPU, µs | The load's | The loop's time | Bytes allocated |
|---|---|---|---|---|---|---|---|
| Off | 13.1–18.3 | 25–42 | 26–44 | 87–89 | 69–72 | 86–89% | 779–846 |
| On | 9.5–12.0 | 18–24 | 19–26 | 84–87 | 73–74 | 66–74% | 625–685 |

That run's kill then cost 183 ms. A second run, with the rules on throughout, had a p99 of 20.9 over ten calm seconds. Neither had a violation or an unasked handover. No fault of the headline ran with the rules off on this host.

Other loads ran once each, off and then on. Twelve writers had a p99 of 6.8 and 6.9 ms, and a kill cost them 31 and 41. The maximum throughput was 785,000 and 839,000 a second.

## The same gain without the longer wait

The guarantees say that a stalled replica costs the first append 2 ms. To make that 22 was a weaker promise, so it was taken out. The gain had not come from waiting, but from asking less: once one batch was late, every batch was asked about, though the third replica nearly always answered before the witnesses.

Two more such designs compared ways to ask less, each on a busy loop. The first had 30 periods at 135,000 a second, and the second 24 at 140,000 on a quieter host. Standard errors are 3 to 7%.

| Against asking about every batch, in % | Run | p50 | p99 | The nodes' CPU | Calls for witnesses |
|---|---|--:|--:|--:|--:|
| 20 ms more patience | First | −26 | −34 | −4 | −100 |
| One call out for each replica at a time | First | −13 | −16 | −1 | −84 |
| 20 ms more patience | Second | −18 | −33 | −5 | −100 |
| **One call for all that is out, only when the oldest batch has waited 2 ms, until the witnesses commit a batch** | Second | −16 | −26 | −4 | −77 |
| The same, even after they have | Second | −18 | −30 | −3 | −85 |

The last would make every append wait 2 ms for a stalled replica. The one in bold was kept. Its price is paid once when a replica stalls: a batch that is sent while the first call is out is asked about only when that returns.

In the first run the busy loop's other three rules together took 16% off the p50 and 17% off the p99. Poller rounds 1.7 ms apart added 16% to the p99. Submissions 1.5 ms apart, eight threads for the sequencer and no relaying at all were within the noise.
Three threads for the other nodes took 13% off the p99, but that is a setting of the benchmark. An earlier attempt at that run was lost to a host that withheld 14 cores.

The first version's slower kill with twelve writers did not recur. By turns within one run, kills cost 35 and 43 ms with the rules and 38 and 54 without, and a freeze 37 and 40.
Of the 35 ms, 12 were detection, 3 the seal and the replay, and 6 the begin. The other 14 came after the pause, while the backlog committed with witnesses.

## Garbage

In a profile of all nine nodes, the room for submissions' records was 14% of what was allocated. One list kept it, up to a limit, and the likely cause is that a handover's large submissions filled that. It is now kept by size.
The block that a witness saves was 6%, and is reused. With those and the fewer calls, a calm append allocates 455 to 522 bytes on a quiet host, and not 800. The fewer calls alone are 22%; the other two were not measured apart.

## Where the rest goes

| At the peak, on a quiet host, in ms | Until sent | Until read | Until the sequencer has it | Until cut | Until committed | Until the gateway has the answer | Until the caller has it |
|---|--:|--:|--:|--:|--:|--:|--:|
| All appends | 0.7 | 1.1 | 1.2 | 1.1 | 4.1 | 1.2 | 1.8 |
| The slowest 1% | 4.3 | 2.3 | 3.0 | 1.4 | 8.2 | 2.8 | 4.4 |

That period had no garbage collection, and a p99 of 23 ms. The next run's had four, and 37. A segment also rolls every 3.4 s, which paused appends for 9 to 29 ms on another host.

At 135,000 a second `perf` put 50 of the nodes' 97 µs in the kernel. Writing answers to the clients' sockets alone is 17. Encrypting and copying for readers and the mesh are 13, and nothing else in user space is over 2.

## The deduplication table

It took 2.3 µs of the loop for an append. The draft's writers are now read ahead like the table's, and a profile from another run then showed 1.7. A table that has plenty of room also skips the account's lookup. Neither has been shown to shorten the latency.

## Followers that are behind

A follower's reads from a replica allocated each reply, and each read of the disk. Both now use the pool, and large replies are checked away from the loop.
With followers 11 to 18 s behind, the nodes allocated 840 and 1,111 bytes an append in two periods. Earlier runs with followers a second behind had about 7,000. That is no like-for-like gain, since these followers were also reading more slowly.

That run's host withheld 4 to 10 cores for a minute, and the backlog grew for as long as it did. So this removes a cost, but leaves no margin for such a host.

## Why a freeze pauses for longer than a kill

In that run the frozen sequencer's handover paused for 446 ms: 28 to end the segment, 33 to replay, 82 to begin, and so 303 to detect. The other nodes had seen it 78 to 118 ms late, and allow three times that.
Heartbeats were 30 to 120 ms late in every second, so a shorter timeout would have caused false failovers. It was left alone.

On the quiet host a freeze alone paused for 47 ms, and its worst append took 138. One that came 6 s after a kill paused for 99, but its worst append took 1,681. That was not traced. The likely cause is that so soon after a kill [some clients have no spare yet](client-append-path.md#the-clients-share-of-a-failover). Those left only after 1.5 s of silence. [A later page](early-spares.md) confirms that.
