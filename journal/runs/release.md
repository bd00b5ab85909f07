# An earlier build, and three other systems beside it

- **Question.** What do a swap and a failure cost at 150,000 appends a second, and what do Dragonboat, Aeron and Kafka do on the same machine?
- **Answer.** A swap cost about 10 ms and a failure about 26, with outliers of 238 and 74. Aeron has half the median latency, for over four times the cores. All three took at least four times as long over a killed leader.
- **Status.** It is a record. [Performance](../../docs/performance.md) has the present figures.
- **Commits.** `37f36a4`.

One otherwise idle virtual machine with 32 cores and one disk ran everything by turns, three times, each on a fresh cluster. Entries are 1 KB, with three copies, synced before the answer.
One client offered 150,000 a second, open loop. Times are in milliseconds, and every run is listed.

## With twelve readers

This is `make bench ARGS=handovers`. Each run read back over four million entries, and none was wrong or refused.

| | First | Second | Third |
|---|---|---|---|
| Calm for 5 s: p50; p99 | 3.1; 7.3 | 3.2; 5.6 | 3.0; 5.2 |
| Three swaps: the median worst latency; the highest | 11.9; **238** | 10.3; 12.0 | 8.5; 9.4 |
| The sequencer killed | 53 | 26 | 26 |
| The sequencer frozen | 74 | 25 | 26 |

In the swap of 238 ms, latency grew for 0.7 s after the handover, and for one tenth of a second nothing was answered. No further handover followed, and the cause was not found.
The freeze of 74 ms cost 37 when it began, and the rest two seconds later, as the node woke.

## Beside other systems, without readers

Each had a warm-up, 8 s of steady load, and then its leader killed. The cores are those of the servers together.

| | Switchyard | Dragonboat v4 | Aeron Cluster 1.49, spinning | Kafka 4.4, `flush.messages=1` |
|---|---|---|---|---|
| p50 | 2.9, 2.6, 2.6 | 5.5, 5.5, 6.2 | 1.3, 1.3, 1.3 | 597, 23, 23 |
| p99 | 4.8, 4.3, 4.3 | 14, 15, 14 | 3.9, 7.3, 3.6 | 721, 56, 76 |
| Cores | 3.2, 3.1, 3.1 | 3.1, 3.1, 3.1 | 14, 14, 14 | 1.4, 1.3, 1.3 |
| Worst latency with the leader killed | 25, 26, 23 | 206, 115, 106 | 441, 438, 455 | 2,186, 2,170, 2,049 |

- Switchyard had five nodes and its defaults. The others had three, and timeouts tuned for a quick failover: an election after 40 to 80 ms for Dragonboat, 200 ms of silence for Aeron, and a session of 1 s for Kafka.
- **The steady rows do not show Dragonboat and Kafka at their best.** Dragonboat's client talked to a follower, so that it would outlive the leader. The day before, on another machine and with default timeouts,
  its p50 was 1.5 to 1.7, Kafka's 3.2 to 4.1, and that of Switchyard `7b2e298` 1.7 to 2.0. We did not find why Kafka was so much slower here. In its first run it carried only 142,000 a second.
- Kafka still had about 100,000 appends unanswered when each run ended.
- The others' load came from a Java program that is not in this repository. It does not read back, and they do not all drop duplicates.
