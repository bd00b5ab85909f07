# Sixteen gigabytes in one replica

**The question:** how does a replica hold 16 GB in under 32 GB, and write a snapshot of it without doubling the p99 of puts?
**The answer:** a large heap grows by only a quarter between collections, and a snapshot reaches the disk a megabyte at a time, without fsyncs.
**The commits:** "cli: a large database's heap grows by a quarter, and --max-request", "blob: a large object is written back a megabyte at a time, without a journal commit", "replica: a machine in memory drops its state before it restores".

## Memory

A key with a value of 1,000 bytes takes about 1,300, so 16 GB is a live heap of some 21 GB, which Go would let double. The nodes already had a way to bound their heap's growth, and the database now uses it.
Keeping values outside Go's heap would save the remaining quarter, but responses share them, so each would need a count of references. That was not tried.

A replica that the log was trimmed past built its new state beside the old, which at this size is over 40 GB. It has no use for the old one by then, and now drops it first. History was one slice, copied whole under the lock whenever it filled, and is now in blocks.
Both came from reading, and neither was measured alone.

## The snapshot

The snapshot and the nodes share one disk here, which is the worst case. `kestrel capacity --scale 0.08 --phase 2s` on a quiet 32-core machine, one run each, at 10,000 puts a second:

| How 1.3 GB is written | Seconds | p99 before, during and after, in ms |
|---|---|---|
| An fsync every 8 MiB, as it was | 11.9 | 11.8, **20.0**, 6.3 |
| An fsync every MiB, and then a pause as long | 10.8 | 6.0, **12.8**, 6.3 |
| `sync_file_range` every MiB, and a pause as long | 9.6 | 6.2, **7.4**, 7.2 |
| `sync_file_range` every MiB (chosen) | 7.5 | 6.8, **7.8**, 19.6 |
| To memory, for comparison | 4.7 | 6.9, **8.6**, 11.7 |

So the cost was in the fsyncs, and not in the bytes or in the replica. Pausing, which I had expected to need, added little.

## At full size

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
