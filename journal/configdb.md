# The config database

- **Question.** How does one goroutine apply 150,000 puts a second behind etcd's API, and hold 16 GB?
- **Answer.** A hash map takes the puts, a B-tree serves only ranges, and watches have no queues.
- **Status.** It stands. The target for visibility at peak was [missed](runs/visible-on-all.md), and has been withdrawn.
- **Commits.** The store is `4894b44`, with `3c14c9f` and `4a799e1`. The work for 16 GB is `bf4103a`, `27e2f8c` and `38f615c`.

The problem: every replica applies every put, 150,000 a second of 1 KB, on one goroutine. That leaves 6.7 µs for each, beside
5,000 watches and a snapshot.

**Unless it says otherwise, every figure here is from a shared 32-core machine while other work ran**, with a load average of 50 to 150. They compare options. They do not say what the database can do; `make kestrel` and `make compare-etcd` on a quiet machine do.

## The store

- **Not etcd's `mvcc` package.** It marshals each version into bbolt, and is built around that file. It was not measured here. Only etcd's API types
  and its interval tree are reused, and the same random requests go to both to keep the answers equal. That test's one finding: we had
  guessed wrong about how etcd's check for duplicate keys treats a delete whose range is empty.
- **A hash map for puts, and a B-tree only for ranges.** A copy-on-write tree alone would make snapshots trivial, but puts a tree
  descent on the applying goroutine. Versions are immutable anyway, so a snapshot only pauses pruning while it gathers pointers.
- **A put costs cache misses.** 1.6 µs in the store's benchmark on an idle machine; 2.9 to 3.9 µs with random keys, decoding and
  pruning; 7.5 µs in a loaded replica, where the profile was all first touches of memory. Keeping a key's few versions inside its record
  gave 5.4 µs in the next profile. Plain puts have since been decoded by hand, which was not measured alone.
- **Huge pages for the heap were not kept.** With two of four replicas using them in one run, those took 8.0 s of CPU against
  8.8 s. That is not worth tricking the Go runtime; set transparent huge pages on the host instead.
- **Compaction only moves a number**, and pruning follows in steps of 512. So no compaction stalls a write, and a watch that is
  a moment behind is not canceled by one.

## Watches have no queues

A watch is idle, or knows the revision from which to read history, and a put only wakes the idle ones. Catching up and following are
then the same code, and a key with 8,000 watches that are all behind costs a put nothing.

History is short at peak: about three seconds in the scenario. A quiet watch that resumed from its last event would be told that it was compacted. So
progress notices come every five seconds, and once more as a replica shuts down. In a full-size run 4,998 watches moved from a stopped replica,
and none was compacted. After a crash at that rate many would be, and would have to read their key again.

## Leases go through the log

etcd renews at its leader, in memory. There is no leader here, and electing one only for leases would bring back its failover. So a renewal is a command,
and any replica may propose an expiry, which names the renewal that it saw last. The price is one small entry for each renewal.

## What one machine carries

| Run | Offered | Carried | Cores: nodes, replicas, clients |
|---|---|---|---|
| 3 replicas, 6,000 services, puts in tens | 15,000/s | 14,960/s | 2.4, 1.4, 0.7 |
| 3 replicas, 6,000 services, single puts | 15,000/s | 14,505/s | 3.7, 3.4, 2.0 |
| 6 replicas, 30,000 services, single puts | 75,000/s | 69,030/s | 4.5, 11.1, 5.3 |
| 12 replicas, 60,000 services, puts in tens | 150,000/s | 49,190/s | 2.7, 10.5, 3.0 |

No run saw a stale read or a missed event, and in those that ran to the end the checksums agreed. In none of these was the killed node retired: that step has run only at a fiftieth of the size, or less.

- **The gRPC call is the cost, not the put**: about 80 µs in the replica and 60 µs in the client, for each request or event. By that
  sum the full scenario with single puts needs some 44 cores, so its writers send ten puts to a transaction unless told otherwise.
- **The last row was held back by something else.** Other work took half the cores. Also, a quarter of a replica's CPU went to touching fresh memory,
  and memory grew in a straight line, at about 0.65 GB/s over all twelve, which is near what this virtual machine hands out. The
  scenario now fills history at a fifth of the peak before it rises.

## The whole scenario at full size

**On an idle 32-core machine `make kestrel` carried the whole peak**: 149,790 puts a second, ten to a request, with none shed, through the
node's retirement and the replica's return. It was one run, on 24 cores. At peak a put waited 9 ms at the median and 78 ms at p99, and was
visible on all twelve replicas in 10 and 86 ms. None of 891,819 reads was stale, none of 2,660,778 events was missed, the checksums agreed,
and no replica held more than 1.9 GB for a log of 11.6 GB. The worst latency, 1.8 s, came in the first chapter, and was not traced.

An earlier run, while a simulator took 12 of the 32 cores at the lowest priority, carried 107,000 puts a second of the 150,000
offered, ten to a request, and 75,000 in its last chapters. The nodes, replicas and clients took 16 cores between them; what held
it there was not traced. It swapped from `etcd`, killed and retired a node, and stopped, trimmed past and brought back a replica. None of 1,011,650 reads was
stale, none of 2,253,541 events was missed, and the twelve checksums agreed. No replica held more than 1.9 GB, for a log of 9.8 GB.

The same load then ran twice on 25 virtual machines of 8 cores with tunnelled links: 7 nodes, 12 replicas, and 6 that each ran
`kestrel load --scale 0.16667`, for 60,000 services in all.

| Run | Puts a second | Put latency, p50 | Visible on all 12, p50 and p99 |
|---|---|---|---|
| Calm, 50 s | 111,000 to 131,000 | 1 to 5.5 s, all backlog | 0.4 to 0.9 s, 0.6 to 1.1 s |
| Again: the first 10 s | 149,000 | 28 ms | 39 ms, 197 ms |
| Then a node killed, and a replica stopped and started: 20 s | 123,000 to 147,000 | 0.8 to 1.7 s | 0.5 to 0.6 s, 0.7 to 0.9 s |

So the peak is about all that these machines carry, and they do not always. The likely limit is their links: twelve readers of the
whole log are 1.8 GB/s from seven nodes. Neither run had a stale read or a missed event, and the checksums agreed. Five of 5,009 watches
that moved were told that their history was compacted. The swap, the retirement and trimming past a replica were not repeated here.

## Beside etcd 3.7.5

One run of `make compare-etcd ARGS='--phase 4s'` on the same busy machine: the same client, single puts of 1 KB, synced on two of three.

| | etcd | Switchyard | Target |
|---|---|---|---|
| Most puts a second, three servers | 42,057 on 9.3 cores | 138,083 on 9.6 cores | 3 times: **3.3** |
| Linearizable reads a second, servers of one core | 36,264 on 3 | 35,319 on 1; 78,506 on 3; 127,152 on 6; 159,377 on 12 | They grow |
| Visible on all, p99, at 1,000 puts a second | 101 ms on 3 | 7.4 ms on 12 | 10 ms: met |
| At 10,000 | 16 ms | 9.3 ms | Met |
| At 50,000 | | 78 ms | **Missed** |
| At 150,000 | | 1,024 ms; 115,597 carried | **Missed** |

## Sixteen gigabytes in one replica

How does a replica hold 16 GB in under 32 GB, and write a snapshot of it without doubling the p99 of puts? A large heap grows by only a quarter between collections, and a snapshot reaches the disk a megabyte at a time, without fsyncs.

### Memory

A key with a value of 1,000 bytes takes about 1,300, so 16 GB is a live heap of some 21 GB, which Go would let double. The nodes already had a way to bound their heap's growth, and the database now uses it.
Keeping values outside Go's heap would save the remaining quarter, but responses share them, so each would need a count of references. That was not tried.

A replica that the log was trimmed past built its new state beside the old, which at this size is over 40 GB. It has no use for the old one by then, and now drops it first. History was one slice, copied whole under the lock whenever it filled, and is now in blocks.
Both came from reading, and neither was measured alone.

### The snapshot

The snapshot and the nodes share one disk here, which is the worst case. `kestrel capacity --scale 0.08 --phase 2s` on a quiet 32-core machine, one run each, at 10,000 puts a second:

| How 1.3 GB is written | Seconds | p99 before, during and after, in ms |
|---|---|---|
| An fsync every 8 MiB, as it was | 11.9 | 11.8, **20.0**, 6.3 |
| An fsync every MiB, and then a pause as long | 10.8 | 6.0, **12.8**, 6.3 |
| `sync_file_range` every MiB, and a pause as long | 9.6 | 6.2, **7.4**, 7.2 |
| `sync_file_range` every MiB (chosen) | 7.5 | 6.8, **7.8**, 19.6 |
| To memory, for comparison | 4.7 | 6.9, **8.6**, 11.7 |

So the cost was in the fsyncs, and not in the bytes or in the replica. Pausing, which I had expected to need, added little.

### At full size

One run of `kestrel capacity` on the same kind of machine: 15,748,000 keys, 16.0 GB.

| Step | Seconds | Put latency: p50, p99, max in ms | Most memory so far |
|---|---|---|---|
| Fill | 192 | | 23.7 GB |
| Write 40% again | 42 | | 27.4 GB |
| Before the snapshot | 19 | 4.4, 20.9, 57 | 27.4 GB |
| During it | 89 | 4.3, 11.2, 39 | 27.6 GB |
| After it | 10 | 4.0, 21.0, 77 | 27.6 GB |

That the p99 is lower during the snapshot means only that the two short calm stretches each met a stall, which was not traced. Against the calmest figures of the small runs, 6.0 to 6.9 ms, it is 1.6 to 1.9 times.
The run was stopped before its last step, so a restart from the snapshot has been checked only up to 1.3 GB.

## Details that the manual leaves out

- A past version takes about 130 bytes beyond its key and value, a watch 512 bytes and its keys, a stream 16 KiB, and an open call or idle connection 32 KiB.
- Go's collector takes as much again as the heap under 2 GiB, and a quarter from 3 GiB on, unless `GOGC` is set. The 16 GB above needed `--quota 24GiB`.
- An unread answer counts from 16 KiB. Beyond the limit on those, a stream fails after ten seconds. Reads of over 512 keys take turns.
- After an outage of the log a lease's holder gets two seconds to renew, or 13 if the replicas had counted as cut off. A write that was under way at a cut times out after 7 s.
- `db rejudge` lists transactions that compare or read a past revision, puts that need a lease or an existing key, the commands on leases, imports, and writes of about 1 MiB or more.
- Until `db upgrade`, a transaction that takes a lock is refused if it also names a revision, which none of etcd's recipes does.
