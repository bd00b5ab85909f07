# Fresh memory

- **Question.** Why was a node slow just as it took a log over, and how much memory may it use?
- **Answer.** The first touch of a page can cost more than a sync, so a node keeps its heap resident. Its limit follows its machine or container.
- **Status.** It stands, but for the ceiling, which went with the limit of 1 GiB.
- **Commits.** The page is of `7638d2d`. Huge pages are `da6f3f3`, and the limit is `d5d5b90`.

**The problem.** Some swaps had writes of 12 to 126 ms on all three replicas at once, and a node that had just restarted was slow to take a log over. The disk
was blamed. Then a test of something else, whether huge pages would speed up a crowd, took 7.3 s to touch 512 MiB.

| In this virtual machine | Small pages | Huge pages |
|---|---|---|
| First touch of 512 MiB | 0.44 s | 7.3 s, or 28 ms a page |
| A read that misses the caches | 513 ns | 242 ns |

The guest hands large free blocks back to its host, which must find memory for them again: 55 µs for each 4 KiB. Small pages are quick only while they come from scraps.

**Write buffers.** A group over 1 MiB was given a buffer of huge pages, mapped on demand. Such a group comes just after a pause, on every replica at once. Now groups
stay small until a large buffer has been made in the background, by the kernel: a goroutine that is stuck in a fault would hold up a collection, and so the whole node.
That this was the cause of the long writes is likely and not proven. The disk has stalls of its own.

**The heap.** An idle node had 50 MiB resident and a busy one 220, so it touched the difference just as it took a log over. A node now sets its collector for a heap of
256 MiB, and makes garbage at its start, and when idle, until that is resident. This replaced a ballast, and `GOGC` turns it off. The price is an idle node of about 240 MiB.

Two alternating pairs, of the first 3 s at 150,000/s on a new cluster with its data in memory: p99 3.4 and 3.0 ms before, 2.7 and 2.1 after.

**A ceiling.** With every queue full, under faults and more load than the disk could take, the heap doubled from there and nodes reached 570 to 680 MiB. It now grows
by less as it nears 320 MiB, down to a quarter. What is live then is mostly large buffers, which are cheap to collect. A crowd raises the ceiling as it does the floor.

**Huge pages for that heap** (`da6f3f3`) lost. With 60,000 connections at 80,000/s the nodes used 12.1 cores against 12.0. The p99 was 32 ms against 51, in one run each
of a figure that varies as much by itself. They cost seconds of a core at each start.

## The limit

A node used to promise 1 GiB. With 60,000 clients and TLS that left the collector no room for garbage, and to fit at all took an allowance for each connection and token, the ceiling above, and small TLS records.
All three are gone. The limit is now a share of the machine's or the container's memory, or `--memory`, and [the guard](overload.md#the-guard) still closes the connections that hold most as a node nears it.
In the headline benchmark a node grows to about 2 GiB.
