# The promises, on separate machines

**Question:** with the prepared successor, do the six promises hold while real links are cut and machines lose power under load?
**Answer:** in these runs, yes: no answer was wrong, and appends resumed wherever the majorities lived. A client of a node that is cut off from its peers waits 2 to 8 s, and some rolls take two attempts.
**Commits:** "journal: the promises, checked on separate machines". Runs A to D are of `1eba3cc`, and E and F of `52781c5`.

## What was checked

Someone who had not written the code wrote a recorder on the Go client. It shares nothing with `verify` or `internal/history`. It keeps every call and its answer, and judges them at the end.
A record that was falsified on purpose failed seven of its checks.

| [Promise](../docs/guarantees.md) | Check |
|---|---|
| 1. An acknowledged append stays | Every entry is read again 45 s later or at the end, before it is trimmed. It must be at its acknowledged position, byte for byte |
| 2. There is one log | A follower at each node, and every short read, must match that second reading. No entry is there twice, and none that nobody sent |
| 3. A tail check is up to date | Each node is asked about 100 times a second, cut off or not. No tail, end of a read or `WRONG_TAIL` is below what any client knew when the call began |
| 4. No append is lost without a word | Every append is answered, in its writer's order and in real-time order, with a batch's entries adjacent. What was refused or failed its condition is not in the log |
| 5. Faults cost time | All of the above, through the faults below |
| 6. No outage | The worst latency of each second, set against the faults by hand. `status` was polled, and in the 12 s after each fault of run A it was unhealthy or silent at least once |

There were five nodes of 8 cores and a sixth machine for the clients, with default settings and no TLS. **The machines were virtual, with tunnelled links and uneven processors**, and the clients' machine lost 22% of its time to its host.
So the latencies compare faults with each other, and are no benchmark.

Three logs were loaded at once, open loop, with incompressible entries of 1 KiB: a main one at 20,000 a second with 256 MiB segments, a second at 1,000 and a third at 20. Each had eight pipelined writers that could use any node,
five small ones that were tied to one node each, and two that raced with expected tails. Latencies are those of the eight on the main log, from when an append was due. Swaps moved the main log between `quorum` and `striped`, and the others to `etcd` too.

| Run | | Entries | Violations |
|---|---|---|---|
| Calm | 60 s | 1,292,788 | 0 |
| A | 425 s, 30 faults aimed at roles, which swaps put back in between | 9,134,517 | 0 |
| B | 265 s, 20 faults during 2,225 swaps | 5,689,325 | 0 |
| C | 225 s, 8 cuts of 12 s and two restarts while a machine was gone, during 1,832 swaps | 4,834,027 | 0 |
| D | 60 s, calm, with 50,000 a second on the main log | 3,137,767 | 0 |
| E | 150 s, 9 faults during 987 swaps. The last four were losses of power, with disks capped at 1,200 operations a second and 0.2% of packets lost | 3,222,245 | 0 |
| F | As D | 3,137,736 | 0 |

## The worst latency of each fault

Calm, p50 was 21 ms, p99 50 and the worst 173. At 50,000 a second they were 47, 292 and 817 in run D, and 56, 320 and 956 in run F, for reasons that were not established. Below, in milliseconds, run A has one fault of 4 s for each figure. A cut separates nodes from each other, and clients still reach them all. A loss of power drops what was not synced.

| Run A | SIGKILL | SIGSTOP | Cut | One-way cut | Loss of power |
|---|---|---|---|---|---|
| Sequencer | 130 | 131 | 215; 146 if cut from the clients too | 168, 181 | 154 |
| Standby | 165 | 98 | 100 | 114 | 123, during a swap |
| Both | 294 | 289 | 338 | 418 (the standby had just moved) | 200 |
| Metadata leader | 203 | 163 | 82 | 107 | 164 |
| Sequencer and metadata leader | 5,358, see below | | 2,395 | | |
| Sequencer and another replica | | | 5,666 | | |
| All five | 5,401 | 4,780 | 5,963 | | 5,657 |

The metadata leader of the 5,358 was also the sequencer's fellow replica. So there, as in the row below it, the segment's majority was gone, and the log rightly waited for it.

During swaps the roles move several times a second, so these faults hit whichever role the node had.

| Runs B, C and E | SIGKILL | SIGSTOP | Cut | One-way cut | Loss of power |
|---|---|---|---|---|---|
| One node | 116 to 224 | 180 to 222 | 113 to 2,145 | 250 to 2,115 | 127 to 313 |
| Two nodes | 179 | 300, 316 | 4,166, 4,313 | 5,912, until it healed | 262 |
| All five | 5,469 | 4,238 | 5,328 | | 5,812; 5,129 and 5,190 after 3 s off |
| All five, and one stays off | | | | | 5,890; 4,917 after 3 s off |

The two nodes of the one-way cut held the majority of the open segment, so the log rightly waited.

## What was found

- **A node that is cut off from its peers holds its clients for 2 s, or 4 s if they are quiet.** The log itself fails over in about 0.1 s. But the node still tells its clients that it is alive, so they leave only on the stall timeout.
  With two such nodes, a writer on the third log waited 8.5 s and one on the main log 4.3 s. The first such wait ended as its cut healed, and looked like an outage. Run C held the cuts for 12 s, and the waits stayed the same.
- **Some rolls take two attempts.** In run D, 3 of 11 failed with "the successor has been closed or replaced", after the open segment had been closed. They paused for 33 to 43 ms, and the others for 6 to 15. The chain then says "a handover was left half done".
  Run F had none in 11, which is too few to call it cured. The likely cause, from reading the code only: once the sequencer has ended the standby's successor, the standby at once records a new one, in place of the sequencer's.
- **Takeovers in a calm minute: none**, at 20,000 a second or at 50,000, though run F once replaced a healthy replica as lost, with a pause of 10 ms. In run A there were four that no fault explains. Three came about 4 s after a cut had healed, and one just after two nodes had restarted. They paused the log for 15 to 97 ms. [Two causes have since been removed](penalty.md).

## The repeat, on `d037208`

Promises 1 to 5 held over 11,410,969 entries, 23 faults and 2,840 swaps at 20,000 a second. In a calm minute at 50,000 a second none of 11 rolls failed, and one healthy replica was dropped.

**Promise 6 did not hold as it is worded.** Two nodes were cut off in the middle of a swap, and a log waited for the whole 20 s of the cut, although the open segment in its chain and the metadata store had their majorities.
The two nodes were a majority of the successor, which had apparently begun. Nobody may go on without knowing that, so the wait is safe. But the chain does not show that the log has come to depend on those nodes, and a planned successor
that has not begun also blocks every handover while its nodes are out of reach. This is not fixed.

## What it does not show

Old, empty and damaged disks, fences, named writers, TLS, the archive and loads near the target were not tried. Conditions almost always lost their race, so few successful ones were checked. No fault was aimed at one step of a handover; the simulator does that.
