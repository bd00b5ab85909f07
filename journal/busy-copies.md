# Handovers that nobody asked for, under 60,000 clients

- **Question.** Three full-size runs of `4a8b79b9` each had one or two such handovers, where 0.2.1 had none. What were they, and can the busiest nodes be given less to do?
- **Answer.** Of the three whose reason has been seen since, two were false verdicts that the sequencer was lost, and one replaced a copy as slow. A busy copy now has three seconds to catch up. **The false verdicts remain**, and no work was moved.
- **Status.** The longer wait stands. **Its gain at full size is not shown**: the hosts were crowded, and the old rule would not have acted in the six runs that had the new one.
- **Commits.** "quorum: give a busy copy three seconds to catch up before it is replaced". "journal: keep the trials of busy copies" has the tracer and the variants, as a patch.

## What the handovers were

The benchmark now prints the time and the reason of each. It also no longer counts the replacement of a holder that it has itself failed. The reasons in the three runs of `4a8b79b9` were not kept.

| Build | Runs | Cores that the host withheld | Unasked handovers |
|---|--:|---|---|
| The old rule | 1, without faults | 4.7 | The sequencer was lost, 1.1 s after the rate reached its peak. A copy was slow, 6.5 s later |
| The new rule | 6, with a swap, a kill and a freeze | 0.1 to 5.7 | In one run the sequencer was lost, 0.3 s after the rate reached its peak |

Four more runs with the old rule did not finish in 130 s, on a host that withheld 7 cores or more, and their traces were lost.
In two of the six, the sequencer was also taken for lost while the clients were connecting, which the benchmark does not count.

**The false verdicts were not traced.** The detector has not changed since 0.2.1. It gives a node three times its longest recent delay, so it is most easily misled just as the load rises.
The first roll comes at about that moment too, and so may [the light clients' leaving](waiting.md#light-clients-leave-the-sequencers-node), which is new.

## A copy that is only busy

[The rule](degraded.md) replaced a copy whose every answer for 400 ms took twice the majority's time and 4 ms more. The six runs had four such stretches, of 451, 783, 1,173 and 1,333 ms, and each ended by itself.
All were of a holder that also served readers. The rule's other conditions, that the witnesses are being asked and the link is not congested, kept the verdict back in those four.

| Option | Verdict |
|---|---|
| Undo "quorum: the members' hiccups do not excuse a copy that limps" | No. A limping copy would again hold every append. Whether that commit made the verdicts more frequent was not measured |
| Excuse a lag up to the node's wait for a processor | Not built. That wait is the longest of late, so it would excuse a limping disk for as long as the node is busy. It also misses a backlog |
| **Three seconds, if the node says that its traffic is heavy or its links unsteady** | Chosen. It is twice the longest stretch, and excuses nothing for good. The witnesses still stand in after 400 ms |

A log at peak rolls every 3.4 s, and sooner above that. So the three seconds are counted across segments, or a limping disk could stay for ever.
The price is that a busy log commits on its witnesses for 2.6 s longer beside a disk that really limps. `TestAHeavyLogLeavesALateCopyOnlyIfItStaysLate` fails without the wait, and also without the count across segments.

**A wrong guess.** A new holder's ring has to grow, which was thought to make it lag. But a ring reached 16 MiB within about half a second of a handover, and each stretch began more than a second after one.

## Moving work

`pprof` sampled a calm phase on a quiet host. No function of ours stands out: what is not sockets and ciphers is spread in parts of 1 to 4%.

| % of a node's time | A server of readers, 1.28 cores | The holder, which also serves them, 1.56 cores |
|---|--:|--:|
| Writing answers; reading requests and polling | 24; 7 | 18; 5 |
| The mesh's system calls | 16 | 13 |
| Writing to readers | 11 | 11 |
| Go's scheduler | 7 | 5 |
| Decrypting; the ring | 1; 0 | 5; 6 |

**Keeping readers off the holder** was [tried again](cut-to-commit.md#keeping-readers-off-the-holder), by turns, and this time also once a node was down. Times are in ms.

| | The holder serves readers | It does not |
|---|---|---|
| Cores that the host withheld | 0.41, 0.40, 5.7 | 5.3, 0.13, 0.09 |
| From the cut to the commit, mean | 9.8, 11.2, 42 | 35, 4.9, 7.5 |
| p50 | 24, 20, 77 | 53, 10, 15 |
| p99 | 93, 59, 266 | 467, 57, 54 |
| The worst in a swap | 550, 109, 230 | 3,017, 175, 105 |
| In a kill | 2,075, 615, 599 | 7,415, 351, 577 |
| In a freeze | 2,918, 3,636, 576 | 14,324, 757, 1,186 |
| Stretches in which the holder lagged | 3, 0, 1 | 0, 0, 0 |

It shortens the commit again, though it also had the quieter host. But its three quiet runs so far have a p99 of 54 to 57, where six quiet runs of the usual layout had 34 to 48, on other hosts. The slowest appends wait at the other servers, and each of those gets a fifth more to send. **Not kept.**

| Also considered | Result |
|---|---|
| Readers on the replicas too; eight threads; a patience of always 20 ms; a loop that counts as busy from 30% | Switched within one run, four times each, on a host that withheld 4.7 cores. The usual build's p99 ranged from 61 to 1,475, so that decides nothing |
| Stripes from the sequencer's node | Not built. It has idle cores only because `-own-cores` gives it four. It uses 2.0, and the others 1.3 to 1.6, so on equal machines it is the busiest, and its link carries every copy |
| Leaving the light clients on the sequencer's node | Built, and **not run**. It would take a ninth of the clients off each other node, and spare 7,000 handshakes. Try it next, with half a share of stripes for the holder |
