# Cursors and access tokens

- **Question.** Where do cursors and 60,000 access tokens live, so that appends and handovers do not notice them?
- **Answer.** In the metadata store, under a key each, outside the chain. A log may have about a thousand cursors, and those that a node makes at once share a transaction.
- **Status.** It stands.
- **Commits.** `8b4aa60`, `8ca5592`, `08cf468` and `ad27bb9`.

**The problem.** Cursors were in a chain's head, which a handover must win by compare-and-swap after it has sealed. With 500 readers moving once a second a failover took
6.9 s, and with 1,000 a swap never happened. Each move rewrote all the cursors, so one reader filled the store's 2 GiB in 94 s. Each poll of a database replica copied and
sorted all the access tokens on the loop, and with 60,000 the answer was too large to send.

## Cursors: a key for each

The first answer, below, was built for 10,000 cursors that each move once a second. It took a compacting log inside etcd with a writer of its own, and still doubled the appends' p99.
Its limits were counted across the cluster, so the admin of one log could use up the name `snapshots`, which every database needs. And a reader's 32,768 cursors made each `GetChain` a weapon.
Kestrel has 12 readers, so that target was withdrawn. `acf8db0` is the last commit with the records.

A cursor is now a key, and the [admission gate](admission.md) limits how often they are written. The floor stays. What needed care was who competes for it:

| Option | Result |
|---|---|
| Every change compares and writes the floor's key | Simplest, but all of a log's moves then go one at a time, across five nodes |
| Changes only compare it, and write a second key that a trim compares | Nothing competes, but the limit on their number is no longer exact |
| **A move forwards compares only its own key. Everything else writes the floor's, in [one group commit at a time](#a-group-commit-for-new-cursors) from each node** | Chosen. Of a thousand readers that start at once, one would otherwise win each round |

One guarantee was given up. A deleted cursor leaves no tombstone, so a node that froze while it was creating a cursor can create it after its reader has deleted it. That holds a trim back, and loses nothing.

## A group commit for new cursors

At first a node's calls took turns at the floor, so a thousand new cursors were a thousand commits, one after another. A caller that timed out joined the queue again at its end.
`TestACursorStormHoldsUpNoHandover` waits a minute for each cursor, and failed in about one full run of the checks in three.

Creations that do not compete at all are the second row above, and would give up the exact limit. So [the calls that wait at a node](../internal/meta/metastore/floorqueue.go) now share its next
transaction, 120 at most, since etcd allows 128 operations. Each is planned on a copy of the log's cursors that has the writes before it, so the floor and the limits are checked by the
same code as before. A refusal waits for the commit too, because it may rest on one of those writes. The price is that a group fails together, and is planned again if any of its keys has changed.

In virtual time, 1,000 cursors took 1,000 transactions, and now take fewer than 20. These are all the runs of the storm, unchanged but for a count of the cursors, with five nodes under the race detector:

| | Cores | Until all 1,000 had been made | The test |
|---|--:|---|---|
| Turns | 4, the first time shared with builds | Never, in runs of 153 s and 112 s | Failed twice |
| Turns | 4 | 248 after 11 s, 674 after 32 s, 762 after 65 s | Failed |
| **Group commit** | 4 | **3.5 s and 4.4 s** | Passed in 38 s and 44 s |
| Group commit | 3 | 5.4 s | Passed in 81 s |
| Group commit | 2 | 614 after 11 s, 996 after 60 s, all after 133 s | Passed in 163 s |

`make test` allows four cores for each test that it runs at once. On two the nodes made only 67 moves a second of any kind, where four made 326 and 400, so the test could still fail on a machine that starved.
The likely cause is that a move from the Go client costs three reads of the store as well as its commit. That was not measured.

## Cursors as records, which were replaced

| Option | Why not, or why |
|---|---|
| A key for each cursor | 10,000 puts a second, each kept for two minutes and sent to every node. A trim would have to compare against all of them |
| Pages of cursors, by a hash of the name | When all move once a second, every page is dirty at every flush |
| Acknowledge a forward move from memory | It is safe for trims, but readers also use a cursor to find their place again |
| An internal log, as Kafka has | It needs its own compaction, repair and restore, and freeing a full disk would depend on appending to one |
| **Records of changes in the store, compacted as they are written** | A move costs about 25 bytes. Backups and failover come with the store |

A node gathers its clients' calls into rounds, off the loop. It sends each round to one node, which puts what has arrived into one transaction: at most 50 a second, and 1 MiB a second.
The same transaction deletes the oldest records once most of what is stored has been replaced, and carries over what has not.

| In the tests, with 10,000 cursors | |
|---|---|
| All move each second, for 10 s | 510 transactions and 2,520 KiB. Nine were on the chain, for the trim that followed the cursors |
| The same with names of 128 bytes | The budget holds them back: 13.4 s, 110 transactions, 13,771 KiB |
| 5,447 KiB of moves, spread over all of them or over only 200 | 5,622 or 7,211 KiB written |
| One cursor moves 1,000 times | 845 KiB written, since the 9,999 others are carried round |

**A trim never passes a cursor** although they no longer share a key. Each log has a floor beside its cursors. A trim records its target in the chain, raises the floor as far as the cursors
allow, and only then raises the trim point. A cursor below the floor is refused. The price is that a held trim follows a cursor within about a second, and not in the same call.
We first meant to leave retention's target out of the chain, but then a node with a stale policy could raise the floor.

**Forwarding made a new race.** The writer may freeze with a request in its queue, while the sender writes it by itself and the reader goes on. A late deletion would then remove a cursor
that had been set again. So a request names the revision at which it began, and does not touch a cursor that has been written since. Our first rule counted such a change as done. That
could acknowledge a move and not make it, so the caller is now told to ask again.

**On real processes**, five nodes with TLS on a machine with four times more work than cores, bare gRPC calls made 9,955 of 10,000 moves a second, with no error and no handover. The nodes
used 2.4 cores together. The same 10,000 readers sharing five Go clients made only 1,325 to 2,856. Every waiting call probed its node by itself, so slow answers brought more probes.
Calls now share a probe, and two runs made 8,742 and 7,032. We did not see the Go client reach 10,000 on that machine.

## Access tokens

Each has a key, but no longer under `live/`, where every `status` had etcd scan them all. The mirror keeps them in order of revision, so a poll costs what it returns, and long answers come in pages.
A token is deleted a minute after it expires or is revoked, by [a majority of the clocks](clocks.md). A replica that was away for that minute cannot hear of the revocation any more. Tombstones would
only move that problem, so one key records the last revocation that has been deleted, and a replica that is behind it reads all the tokens again. Expiry itself goes by the cluster's time
wherever a machine's own is more than 10 s out.

## The other ways to fill the store

A log's admin could name one node a million times in a swap, which was stored, or add a key with each swap or each segment of 4 KiB. A swap request now names at most 128 nodes. Once the logs have
300,000 segments, no log is created, and those with more than half the average are not swapped on request and roll only at 512 MiB. Failovers are never held back. The tombstone of a
deleted log's name still stays for ever.

## Beside peak appends

`benchmarks metadata-load` runs 150,000 appends a second with 12 readers and TLS, on five nodes of one 32-core machine. It measures one cluster calm, then with 60,000 access tokens and 12 database replicas,
and then with 10,000 moving cursors as well. Three runs, in milliseconds, with four kills of the sequencer in each part:

| | p99 of the appends | Median failover | Cores of the nodes |
|---|---|---|---|
| Calm | 11.9, 5.3, 6.6 | 46, 29, 62 | 8.1 to 9.1 |
| Access tokens and replicas | 14.4, 8.2, 10.2 | 47, 31, 61 | 10.9 to 11.5 |
| Cursors too | **147, 71, 80** | 73, 68, 82 | 15.6 to 15.8 |

The access tokens added about 3 ms to the p99 in every run, which is less than the calm runs differ, and nothing to a failover. **The cursors missed the target.** All 10,000 moves a second were made, but the machine was near its limit,
and their clients shared a process with the load that was being timed. Three causes have been dealt with since:

- A move was three calls: one to identify the log, a probe, and the change. The probe is gone. Each node also asked the store up to 600 times a second, and now spaces out rounds that many callers share.
  At 1,000 appends a second on a busy machine, the nodes had used 8.7 and 8.8 cores with the cursors, and then used 4.2 to 5.4.
- The access tokens keep 85 MB alive, which left a node at peak 60 MB for garbage. It collected every 200 ms, for 30 to 60 ms. The heap's bounds now grow by 3 KiB for each token. At 30,000 appends a second that about halved
  the collections, and the largest node went from 464 to 579 MiB.
- The cursors have a process of their own.

One repeat, before the change to the heap, fell on a contended host, where even the calm p99 was 10 to 2,146 ms. Three runs of `d3e064d` then had a quiet one:

| | p99 of the appends, over 6 s | Median failover | Worst of the four | Cores of the nodes |
|---|---|---|---|---|
| Calm | 6.1, 6.6, 5.3 | 27, 27, 28 | 27, 40, 40 | 8.6 to 9.2 |
| Access tokens and replicas | 7.3, 7.4, 7.8 | 32, 33, 32 | 47, 69, 56 | 9.7 to 10.6 |
| Cursors too | 11.7, 13.6, 11.8 | 35, 39, 39 | 73, 42, 40 | 13.1 to 13.5 |

The cursors made 9,987 to 10,028 moves a second, and now cost far less. **But both rows miss the target**, which is to change neither figure by more than the calm runs differ: 1.3 ms in the p99, and 1.5 in a failover.
The access tokens add 0.8 to 2.6 ms to the p99 and 4 to 6 to a failover. With the cursors the p99 doubles, and a failover takes 9 to 11 ms more.
