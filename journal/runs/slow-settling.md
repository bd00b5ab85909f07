# Why `verify` settled slowly

`TestEveryKindOfFaultHasATurn` failed once beside the rest of CI, after 335 s. Only the first 34 s of its log were kept, so **its violation is unknown**.
In them the cluster "was taking long" to settle, one log "could not keep up" with 500 appends a second, and another had not finished its swap.

The runs below are of `a9b093f0` unless they say otherwise, pinned to some cores of a machine whose other cores and disk were busy. The test has three clusters of five nodes, each node on a FUSE disk.

## What it uses

Most of its clients send again as soon as they are answered, so it takes what it is given, and the cores that it was seen to use are not what it needs.

| One cluster, on | Nodes | Disk rigs | Clients and proxy | Median swap | Median probe |
|---|---|---|---|---|---|
| Nine cores | About 4.1 cores, from one node's 0.82 | 1.5 | 1.1 | 0.3 s | 0.35 s |
| Three cores | 1.49 | 0.50 | 0.34 | 1.5 s | 2.1 s |
| Three cores, `94f429be` | 1.50 | 0.50 | 0.34 | 1.6 s | 1.8 s |
| Three cores, on a tmpfs | 2.10 | 0.31 | 0.51 | 0.6 s | 0.6 s |

Each row is one run of 20 to 35 s. The last three ran at the same time under `cursor-storm`, and two of them made only four probes. The first had `wrong-clock`.

So the test can use about 20 cores, and the fourth copy, memos, tags and compression have added nothing that shows. The nodes' profile is flat, and its largest part is sending on sockets.
With three cores a cluster, a goroutine of the proxy's process waited 1.3 ms to run, on average, and a sync took 6 to 7 ms, of which the disk itself took a fraction of one.
A probe is twelve calls in a row, and to settle is to make five swaps in a row.

| The whole test, on | Took | Longest probe, of the 10 s allowed |
|---|---|---|
| Nine cores | 278 s | 6.2 s |
| Six cores | 469 s | **22.2 s**, and 14.2 s while a compiler shared the cores |

## What was found

| Sighting | Cause | What was done |
|---|---|---|
| Settling waited 9 to 10 s with "4 vote, not 5", even on a tmpfs | A member that joins proposes its name while it is being sent a snapshot, and often never sees that entry. etcd tries again after 7 s, and until then the member is neither scrubbed nor promoted | [The proposal is repeated](../../internal/meta/embedded/announce.go) every half second. Three clusters' runs had 18 such timeouts before, and none after. Whether the entry is dropped, or arrives inside the snapshot, was not told apart |
| The longest outages, and both violations | A log on `etcd` waits for a member that has restarted. That read the last 64 MB file of its write-ahead log four times, and the rig's cache is dropped at each open | It is read three times. After a restart of five nodes on three cores, the first tail check came after 4.3, 3.3 and 4.2 s, against 4.9, 4.7 and 4.5 |
| One run spent six minutes on `etcd-member`, and ended before every kind had had its turn | The fault gave the nodes 200 ms for a status, found no member, and tried again after settling. Faults of disks had the same wait | With no other fault in force they wait 3 s, as for any status |
| "Has not finished its swap" | Settling was making that swap, which took 1 to 3 s | Nothing |
| "Cannot keep up" | It means that the oldest append was over 250 ms old at each look for 3 s, as it is when the nodes wait for processors | Nothing |
| "An idle log took no new key" took 20 to 34 s | Probably 200 appends in a row that were too slow to fill the table. It was not traced | Nothing |

With these changes the whole test passed three times of three on nine cores, in 240, 268 and 264 s. The longest probes took 4.5, 5.0 and 5.5 s. It was not run on six again.

## What is left

- **A member's start still grows with its write-ahead log**, up to about a second of processor time. On two cores a cluster, under this load, that can pass the limit. Files of 8 or 16 MB would bound it.
  That was not tried: their size is a global of etcd's, the tests of full disks may depend on it, and the metadata store would begin new files where no test has made it do so.
- **A wrong guess:** that something new in the load or the product had made the test dearer.
- The rig could skip the real fsync, which the tmpfs row shows to be worth much. That would make the test easier, so it stays.
