# A bad disk is a failed machine

- **Question.** How does a cluster notice a disk that hangs, dies or limps under a process that answers every ping?
- **Answer.** Each node judges its own disk by the fsync that it makes for its count, and that verdict decides placement, metadata membership and repair.
- **Status.** It stands.
- **Commits.** `0d69a5b`, `cae48f6`, `dab593c`. The handler of SIGBUS is `816f6d1`.

## The problem

A disk counted as degraded only while a segment's write had waited for a second, or for 30 s after one had failed. Once the logs had left, nothing wrote
to it, so a hung disk was "healthy" again and kept its metadata membership. Nothing repaired a dead one. A disk that took 250 ms for each fsync was
never noticed, and a sequencer on it handed its log over to itself again and again, since it always prefers its own node.

## What is measured

| Option | Why not, or why |
|---|---|
| The segments' own fsyncs | An idle node makes none, and a busy node's are large, so two nodes cannot be compared |
| A probe of its own | One more fsync a second beside the appends, to learn what the count's fsync already shows |
| **The count's fsync** | It is small, and every node makes one to four a second, on the same beat |

The time is taken away from the loop, so that a busy loop is not mistaken for a slow disk. A disk is *hung* once one fsync has taken a second, and *dead* while the
last one failed. It is *slow* if for 4 s the median of the last five is above 40 ms and ten times that of the second fastest other node. Two faster disks are what it takes
to make a faster majority; where all disks are slow, or only one is fast, nothing is gained by moving. The floor and the factor are judgements, not measurements.

The node itself decides, and the verdict travels in its pings, so all nodes act on the same one. It includes how long the fault has lasted, counted from the first bad
fsync, so the few seconds that it takes to notice are part of `--repair-after`.

A disk can be slow only because it is busy. Its logs then leave, it recovers within seconds, and its copies stay, since those move only after `--repair-after` without a
break. Its penalty keeps the logs from coming straight back.

## One penalty for each node

The controller kept separate records for a node that had dropped out, had come back, or had been too slow. They are now one `penalty`, which a bad disk
also feeds. The damping of repeated takeovers went too: see [zones](zones.md). [One penalty](failure-detection.md#one-penalty) finishes that.

## What the tests found

- **An outage was recorded as damage.** The simulator's new `disk-dead` fault failed 3 of 1,000 seeds, with acknowledged entries that no copy would serve. A read that gave EIO
  struck the block from the copy's index for good, which is right for a bad sector and wrong for a volume that is away for a moment. Two such moments on two disks lost entries
  whose bytes were intact. A block now counts as bad only if it fails again after the disk has synced the copy's sidecar.
- **A hung leader goes on believing that it leads.** On real processes the others elected a new metadata leader and replaced the member, but the hung one never
  heard, and `status` repeated its stale opinion for ever. A member on a failed disk now neither leads nor reports.
- **A disk was degraded for 30 s after it had healed**, because of the memory of failed writes, and its zone got no copies meanwhile. That memory is now 2 s.
- **A very slow leader cannot hand over.** In `verify`, the `etcd` protocol's leader had a disk of 800 ms an fsync and kept the lead for the 17 s that the fault lasted, so a log did not serve.
  The other members now depose it by an election. They stand on the same beat of their clocks, which is what makes a majority; after 5 s they ask for a handover as before.
  A test that slows each of three disks in turn took 66 s with handovers alone, and takes 24 s now; one run each, on a busy machine.
- **A dead disk can end the process.** etcd's bbolt reads its file through a memory map, the kernel answers with SIGBUS, and Go cannot recover from that in another's goroutine. The crashes that were read all came from the
  rollback of a failed commit: 5 in a run of two minutes. The member is now wedged before that rollback, at the message that bbolt logs. The same seed then had 1 crash in 9 dead disks, whose stack was not kept.
  The next section deals with what is left.

## The memory map

Any of etcd's goroutines can touch a page that the disk fails to supply, and then the kernel sends SIGBUS.

| Option | |
|---|---|
| Lock the database in memory | It needs a limit on locked memory that a service does not have by default, and the `etcd` protocol's database may reach 32 GiB |
| `debug.SetPanicOnFault` | It holds for one goroutine, and etcd starts several that read the database and recover nothing |
| Stop the node at the first I/O error | It races with the fault, and one passing error on two disks would stop a majority |
| Run the members as child processes | The node would survive, but the members' calls use the server's internals, and each node would be three processes |
| **Handle the signal, and stop** | It covers every goroutine, and takes thirty lines |

The handler writes one line and exits with status 74, since nothing else is safe outside a goroutine. The node is then a failed machine, which is what its disk had made it already.
`verify` used to excuse any crash that mentioned SIGBUS. It now allows only that exit status, and any crash is a violation. In 62 dead disks in one run no node stopped,
so the regression test cuts the database's file short, which faults every time.

## A deletion that never returned

In `verify`'s seed 31014 a disk stayed slow after it had been healed, and then a deletion hung. The first was [a fault of the disk rig](runs/relaxed-checks.md#tests-that-failed-now-and-then), which left the disk slow. The second was the product's:
**while any node's disk was hung or very slow, no log could be deleted.**

A deletion seals the log, has every node record the deletion, and then swaps the chain for a tombstone. It waited a second for the node with the bad disk. After 250 ms the sealed log's sequencer took that for a handover left half done,
and opened a new segment. The deletion's compare-and-swap then failed, and it began again. `verify` had never held a bad disk in place until a deletion finished, so it saw this only by the rig's mistake.

| Option | Verdict |
|---|---|
| Record the deletion before the seal | A deletion that then failed would leave a working log looking deleted to a restore |
| Go on once any two nodes have recorded it | A restore would have less evidence after every deletion, not only beside a bad disk |
| **Wait for a disk that is known to be bad only if fewer than two others have answered** | Kept. The deletion succeeds once the disk has been judged, which takes up to a few seconds |

Only the last was built. `TestALogIsDeletedThoughOneNodesDiskIsBad` failed first in the simulator, and `verify` now requires a deletion while a disk is bad, which fails on the old code.
A log whose only copy is on a hung disk still cannot be sealed, and so cannot be deleted until its loss is accepted.
