# Pushing to followers: feeds, parcels and shares

- **Question.** Twelve readers of 150 MB/s cost the nodes 26 µs for each append, where a bare program spends 10, and their p99 lag was 500 to 1,600 ms. What should replace the polling?
- **Answer.** A replica feeds each batch to the readers' nodes before it commits, and the sequencer pushes the commit point. A node packs a batch once. A heavy reader has one standing read at each node.
- **Status.** It stands, and replaced [ranged stripes](fan-out.md) in the Go client. `318b4d9e` is the last commit with their schedule. Nodes still serve ranged stripes, for clients of `110b5a70`. **It has not been run on separate machines.**

## The problem

For each batch a node asked the sequencer for the commit point, and then asked a replica for the batch. For each stripe it took a call from every reader, and looked the stripe's start up at a replica.
Every reader had a task spawned for each batch, and took the batch's records apart on the loop. TLS then made a system call for each 16 KiB.

The floor is twelve encryptions and twelve copies into the kernel for each byte, which the bare program does in 10 µs for an append. Everything else is overhead for each message or each batch.

## The choices

| Who sends the batch to the readers' node | For | Against |
|---|---|---|
| The sequencer, at the commit | One message, for any protocol, and nothing uncommitted leaves the replicas | Its link, which is the fullest, carries the log once more for each zone. Kept only for batches of up to 8 KiB |
| A replica, once it hears of the commit | One message | A replica hears only with the next append, and the appender's commit is not yet the sequencer's |
| **A replica as the batch arrives, with the commit point from the sequencer** | The transfer and the packing overlap the fsync | Two messages, and a cache that holds uncommitted batches. Readers are bounded by the commit point as before, and the cache drops what a segment leaves out |

A feed is only a hint. A batch that does not come is read as before, so a lost source, a full link or a protocol without a feed costs time and needs no other path.

| Who deals the batches among the nodes | Against |
|---|---|
| The replica, to the shortest queue, as in the bare relay | A reader that is behind, or that has a weak link to one node, needs a second mechanism. Not built |
| Each reader, stripe by stripe, as before | 3,600 calls a second, a lookup for each stripe, the batch at each edge fetched twice, and bursts of 512 KiB for each reader |
| **Each reader, by sixty slots for a whole segment** | To move slots costs a connection, so a reader adapts to a weak node more slowly and more coarsely |

Slots count batches and not positions, so that no batch is split and a replica need not know positions. A share ends with its segment. That is when the servers change anyway, the connections are kept, and
entries of two histories cannot be merged after a restore. One mechanism also serves history, with longer stripes.

## What each change gained

All figures in this table are single runs on four cores of a machine whose load average was over 50, with seven nodes, TLS, 19,500 appends a second and twelve readers. Only differences over twofold mean anything.

| | Lag p99, ms | The load's garbage, bytes for each append | Times that readers moved slots |
|---|--:|--:|--:|
| Ranged stripes | 1,950 | 960 | |
| Feeds, parcels, shares and one system call for each message. A server is blamed after 50 ms | 2,490 | 1,973 | 93 |
| The same, but a server must also be three times as late as most others have been | 102 | 165 | 13 |

The four changes in the second row landed together, and were not timed apart. The simulator separates them by messages: at the tail a busy log's nodes now make no read at all, where they made one or two for each batch.

On a quiet machine of 32 cores, with 150,000 appends a second from twelve writers, the lag's p99 went from 15 to 10.8 ms, the nodes' time for an append from 48 to 40 µs, and their garbage from 5,440 to 520 bytes.
With 60,000 TLS clients, which saturate that machine, the lag's p99 went from 586 to 131 ms beside an appends' p99 of 120. Those are single runs, and **other changes to the data path landed between them**.

In the simulator, with nine nodes in three zones and readers that prefer their own, a byte crosses between zones under 2.1 times. Real nodes had measured about 11.

## What failed

- **A fixed 50 ms before a server is blamed made a busy machine worse than before.** Every server was late by turns. Each blame opened connections that were later still, and readers that disagreed had each batch fetched several times.
  The simulator's tests all passed with that rule, because its nodes are never short of processor time.
- The first limit on claims took the readers' own bursts for noise, and the second never got low enough to measure any. [The bug's page](bugs/catch-up-slows-appends.md) has both.
- Holding the claims back for a probe, again and again, wasted more than a nearly full link had to spare, and every follower fell behind in four seeds of four. A hold now ends once the queue has drained, and the next is put off for up to 16 s.
- Letting a reader of history wait 2 s instead of 0.5 before it returns to one stream saved a third of its requests on such a link, but its slowest follower fell twice as far behind, in one seed. It was not kept.

## Limits

- A node packs a pushed batch on the loop, which is one checksum and one copy. Only reads of over 256 KiB are packed on another thread.
- A batch that is read, and not pushed, arrives in memory that is not reused.
- On one link that all nodes share, with 5% to spare, followers may not make up for a pause of 5 s, since their claims now yield to the appends. In four simulated seeds, 50 s later, they had caught up in one and stayed about 1.5 s behind in two.
  In the fourth, half of them stayed 6 s behind and the slowest fell to 15 s. The appends' backlog was gone in all four.
- Only the `quorum` protocol feeds. Followers of `etcd` and `striped` get the commit point pushed, and read each batch.
- A reader's zone is that of the node that it begins at, so it must use `InOrder`. A reader in a zone that has only the sequencer reads from the others.
