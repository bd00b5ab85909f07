# The `etcd` protocol's members

- **Question.** How does the `etcd` protocol become as safe as `quorum`, without a cost to clusters that never use it?
- **Answer.** Its members run inside the nodes, under the code that guards the metadata store's, from its first use until its last segment has gone.
- **Status.** It stands.
- **Commits.** `8321550`, `ec85261`, `269b29e`, `746a663`.

## The problem

The members were processes of their own, started by `switchyard etcd`, and nobody watched them. With one member down for maintenance
and another back on an empty disk after a power cut, those two formed a majority. In the reproduction the tail went from 100 to 2, position 2 was
given again, and `status` listed no problem. A destroyed member was never reported or replaced, and `retire` knew nothing of these segments.

## Where the members run

| Option | Verdict |
|---|---|
| Keep the processes, and give them a guard | Vouching needs witnesses, a transport and a list of peers, and replacement needs spare machines. That is a second kind of node |
| Put the entries in the metadata store's cluster | Every failover would wait behind the appends, and a log could fill the store |
| **A second embedded cluster** | A second `members.Host` on each node. The witness, the peers' table and the certificates are the node's own |

The flag for an operator's own etcd went too. It would have kept the unguarded path, and nothing could have reported its members.

The price is two more ports, and that the members share a process, a heap and a disk with the node. The initial members are chosen away from the
metadata store's members where the zones allow.

## When the cluster exists

Starting three members in every cluster would be simplest, and would have each of them keep a write-ahead log and send heartbeats for nothing.
So the first `Place` has a record written to the metadata store by compare-and-swap. It names three nodes *and the identities of their disks*.
That does the work of the metadata store's tickets: an initial member that lost its disk has forgotten that it ever started, but it has another
identity, so it waits for a majority to give it a new membership. An initial member on an older disk has the same identity, and waits for its witnesses like any member.

A node that is down is an initial member only where there is no other, and only beside two that are fit. At first founding waited for three fit nodes, so
the first swap to the protocol hung on a cluster of three with one frozen.

Founding with one member and growing from there was rejected on paper. A disk put back to the time when its member was alone would be a
majority by itself, and would need no witness.

The cluster retires once no segment has needed it for `--repair-after`. That was not in the first design, which had no way out for a cluster
that had lost its majority for good: `status` would have complained for ever, and its dead members could never have retired. One rule
now covers that case and the ordinary end of a migration. Retirement takes two steps, as a node's does. The record first says *retiring*, and a
change to a chain that brings in a placement is conditional on the record, so that a read which then finds no segment is final. A timeout in
place of the first step would lose entries to a handover that stalls between its prepare and its compare-and-swap.

Generations use the same ports, so a client checks the cluster ID of every answer. A backup of the metadata does not have the record.
Every node remembers it, and puts it back into a store that is behind, [unless that has placed segments since](bugs/late-machine-erases-etcd.md).

## What the tests found

- `migrate` could not leave a dead protocol, though `swap` could: it began with a tail check, which that protocol had to answer. A migration that swaps now skips the check.
- On three nodes, the test with an older disk failed: the member voted. Its disk had gone back to the moment at which its only witness in reach went down, which is the
  first of [the exceptions](../docs/guarantees.md) and holds for every protocol. The test has a fourth node, which is no member but hears the count.
- Reads were linearizable, so one surviving member could serve nothing, where one copy of a `quorum` segment is enough. A batch never changes, so any member's copy is now taken.
- That went too far: on a busy machine the conformance suite read a deleted segment from a member that had not yet applied the delete. The first page of a read is linearizable again, and takes any
  member's copy only when no majority answers within a second, or the majority is known to be lost. Making `Delete` wait for every member was rejected on paper, since one dead member would block every delete.

## The general checks

`verify`'s `wipe` and `roll-back` now hit members too, since members are nodes. But a lesser disk does harm only when it makes a majority with members that are behind, and
etcd refuses a second founding if it can ask a peer as it starts. `etcd-wipe` and `etcd-roll-back` arrange both, by cutting only that protocol's ports.

The simulator cannot run an etcd server, which has goroutines, sockets, timers and a memory-mapped file of its own, and `members.Host` calls that server directly. So it models only how far each
member's Raft log reaches, on the simulated disk, and lets the shipped `MayFound` and the shipped witness say who votes. It fails a run in which a majority may vote without a committed
write. It does not run the founding, the replacement or the retirement. The race between a retirement and a handover has a scripted test in `metastore`.

| Planted bug | The simulator, 500 seeds | `verify`, 20 s |
|---|---|---|
| An initial member founds again on an empty disk | seed 40, and seed 111 after other faults were added | caught: reads never finished |
| A member keeps its membership when its disk is refuted | missed: that line is in package `node`, which it does not run | caught in both runs with five members, and missed in the one with three |

The two faults were one at first, with a coin to choose the disk, and 20 s of it missed the second bug. It has time for only one or two rounds, so that bug can still get through it.
`TestAMemberOfTheEtcdProtocolDoesNotVoteFromALesserDisk` is the sure check.

`verify` also found a crash that this work had brought in. A member that hears of its own removal closes its database by itself, and one of the new reads that need no majority then
dereferenced a nil transaction and ended the node. A linearizable read had nearly always failed before it got that far. The server's stop now waits for its users, whoever begins it.

## Under an overload

At 30,000 appends a second of 1 KiB on machines of eight cores, a log on `etcd` had not drained a minute after its load stopped, and nodes grew to 1.2 GiB. We first blamed a lack of flow control, but the
appender has one transaction in flight, and the windows before it did hold the writers back. What went wrong is that etcd became slower the more it was given, for three reasons.

- **Every member keeps its last 600 Raft entries in memory**, and in an overload each was a full transaction of 1.25 MiB. That is 750 MiB, in a node whose limit was 864.
- **A compaction reads and hashes every value**, however little it drops, and the leader asked for one each second. They were then made to come only so often that they read 128 MiB a second, in parts of 128 keys. [That was not enough](#compactions-that-never-ended).
- **A member defragmented under load** as soon as a trim had emptied half of its file. It applies nothing meanwhile, and queues all that arrives. A large member now waits until it is idle.

These runs offered 80,000 appends a second of 1 KiB for 15 s, to five nodes on one overloaded machine, so the rates are rough. There was one run of each, and two at 320 KiB.

| Build | Appends a second | Worst latency | Anonymous memory of the largest node |
|---|--:|--:|--:|
| Before | 62,500 | 8.3 s | 1,392 MiB |
| Fewer compactions | 59,500 | 9.8 s | 1,388 MiB |
| And transactions of 320 KiB | 39,800; 26,000 | 22.1 s; 15.0 s | 1,810; 548 MiB. The other nodes stayed near 350 |
| **Transactions of 576 KiB, and no defragmenting under load** | 74,500 | 3.5 s | 617 MiB |

Keeping fewer entries would also have saved the memory. But a member that falls further behind than that needs the whole database, and at a light load 100 entries are a fifth of a second.

### Compactions that never ended

[The sweep](runs/sweep.md) then saw the failure again. It was reproduced with `verify --secure` at 30,000 a second of 1 KiB, on three cores, with the data in memory and 9 ms added to every fsync.

**The backlog is in the clients.** The nodes held about 30,000 entries, which is their budget. But each of `verify`'s eight writers buffers 64 MiB before `Send` blocks, so half a gigabyte is still to be sent when the load stops.
That takes a minute at 9 MB/s. A writer that wants to be pushed back sooner sets `BufferBytes`.

**The protocol had slowed down to less than that.** In profiles of a drain, compactions took 21 to 45% of each node's processor time. etcd commits after each part of a compaction, which is two syncs, and then sleeps for 10 ms.
So one takes as long as the keys are many and the disk is slow, and a pace that went by bytes asked for the next before the last had ended. The leader now waits for its compaction, and then rests nine times as long.

| With 9 ms added to every fsync, on three cores | Paced by bytes | Paced by time |
|---|---|---|
| Three nodes, 2,000 small appends a second for 15 s: p50 | 44.3, 43.9 ms | 20.5, 21.6 ms |
| Then as many of 1 KiB as they take, for 30 s | 11,900 and 11,500 a second | 21,300 and 22,200 |
| The worst latency in the first of those runs | 6.0 s | **8.7 s** |
| `verify`, one run of each: the rate after the load had stopped | 2,300 to 9,700 a second | 10,000 to 19,000 |
| Its writers were flushed | Not within a minute, and two probes had waited over 10 s | In about 30 s, with no violation |

**The memory was the mapped database.** `verify` gives its nodes a `--memory` of 1 GiB, which leaves 864 MiB to Go's runtime. In three overloaded runs, sampled every 2 s, no node's anonymous memory was seen above 855 MiB, and two heap profiles showed 321 and 384 MiB live.
But nodes had up to 1,579 MiB resident, of which 727 were mapped files. etcd maps its whole database when it opens it, and each compaction touches all of it. Those pages are the kernel's cache, which it takes back when memory is short.
`verify`'s check counts them all the same, and was left as it is. So a run that keeps more than about 100 MiB on `etcd` can fail it.

What is left:

- A compaction still slows the writes while it runs. Where its pages had to be read from the rig, it nearly stopped them for 3 to 4 s.
- Space comes back later on a slow machine, since the rest is longer there.
- A member that applies more slowly than the majority commits has its queue in memory. The writes [slow down for it](bugs/etcd-overload-memory.md), but do not stop.
