# Patient readers, and one measure of pressure

- **Question.** Why did twelve readers fall seconds behind on links that had room for them, and how can readers and repair stay out of the appends' way?
- **Answer.** The remedies made the load. A reader moved a late server's slots to servers that had no room for them, and asked again for what it already had. It now waits.
  Each node measures its waits for a processor, its link and its disk in one place, and readers and repair are held back by those three figures.
- **Status.** The readers' targets on shaped links are met. On [separate machines](runs/where-the-time-goes.md) they are not. The targets for appends beside repair and a late follower are met at half of peak, and **not shown** at peak.

## The problem

On [separate machines](runs/peak-on-separate-machines.md) the readers fell behind from 75,000 appends a second. A review by a model reproduced that on shaped links, and tried two switches. These are the readers' p99 lags in ms, of three runs each.

| | Links 87% full | 74% full, with dips of 100 ms |
|---|---|---|
| 0.2.1 | 2,720, 4,588, 4,620 | 1,384, 2,130, 6,226 |
| No limit on readers at all | 6,488, 14,877 | 934, 1,688 |
| Late servers keep their slots for 1 s | 2,605, 78, 2,310 | 144, 807, 205 |
| Both | 56, 446, 676 | 184, 185, 171 |

The servers sent up to 15.6 times the log where 12 were needed. With four servers that are 85% full, the three that take over a fourth's slots are 113% full, so one is soon late too.

`bin/benchmarks shaped` now has that setting: seven nodes, 30,000 appends of 1 KiB a second, and one queue on each link. Every half second the next link falls to a tenth for 100 ms.
It also runs a bare relay over the same links. The relay's lag is the floor, and is nearly all the dip itself.

## A reader keeps its servers

| Option | Why not |
|---|---|
| Always wait for the cluster's verdict, or for seconds | The simulator requires an escape within 100 ms from a server that is slow, or that answers and fetches nothing. The cluster sees neither |
| Ask a second server too, and take what comes first | It adds traffic exactly when there is no room. Not built |
| **Wait, unless all the other servers have been prompt for 10 s** | Chosen. If another is then late too, the slots go back |

- A server passes on each change of the cluster's verdict with its next chunk. A server that is doubted loses its slots only if it is late as well, since a dip can make the cluster doubt it.
- A dropped request's chunks are kept, and its slots are asked for from the last of them. Chunks may now overlap, and the reader skips what it has had.
- A reader gives its stripes up after half a second only if the log has gone quiet. Otherwise it waits 2.5 s.
- A follower used to turn to stripes once its one stream had been fast for 8 MiB. On a full link that stream is slow, and it was 1.5 s behind by then. It now goes by the log's rate.
  Stripes never come from the sequencer's node, so that also takes a heavy reader off that node sooner.

These ran by turns on 32 cores, with links 85% full. The host withheld up to a core in the third run of the old build. Times are in ms.

| | Before | All of this page | The bare relay |
|---|---|---|---|
| Steady: the readers' p99 lag | 39, 27, 1,270 | 28, 33, 37 | 6 |
| With dips: the same | 2,392, 1,212, 741 | **209, 261, 175** | 100 |
| With dips: the appends' p50 | 22, 222, 21 | 9, 9, 13 | |

The relay ran on four shared cores at 24,000 a second, with links to scale. There the patient reader alone, with the old limiter, had a lag of 145 with dips, and with the new limiter 151. So the gain is the reader's.
In that setting the readers followed 28,800 a second and the relay 31,200, which is 0.92, in one run with steps of 1,200 for 8 s each.
The link allows Switchyard 0.955 of the relay, since its servers also forward appends. A step that short lets either exceed its link by a few percent.

### What patience costs

`bin/benchmarks -size 0.8 escapes` harms a stripe server on links that have room. This is the readers' worst lag in ms, of two or three events each, on four shared cores.

| The server is | Before | Now, if the others have been prompt | Now, if another was late within 10 s |
|---|---|---|---|
| Killed | 38, 62 | 23, 28 | The same, by the cluster's verdict |
| Frozen | 76, 84 | 37, 41 | The same |
| Left a third of the link that it needs | 67, 71 | 87 | **1,909, 1,935** |
| Cut from the readers only | 72, 73 | 67 | **2,347, 2,724** |

The first version counted two seconds of lateness without a break, and then took half of the slots. A short wait for another server began that count anew, and readers stayed up to 5.6 s behind.
Each server now has a balance of the time for which it was late and was not. A server that is silent, a second behind, or condemned again loses all its slots.

## Yielding to a backlog

After a pause, each entry of the backlog was sent to twelve followers while the rest waited for the same processors. The review's prototype stopped the followers, and in one run a backlog that had stayed for a minute went in 8.4 s.
Now all of a node's reads get 32 MiB/s while its appends take over 60 ms. That leaves light readers alone, and gives heavy ones enough to keep their servers.

It began after any such append, which [put the readers seconds behind in a failover](after-a-kill.md), so it now takes a pause of a second.

A flood would starve the readers for good, which [earlier attempts](bugs/backlog-drains-slowly.md) did. So they yield only after an append that took twice as long as any before it, and for at most four times that long.
Pauses that recur can renew that without end, so beyond 30 s readers yield for at most half of the time.
A follower that is behind then gets 2.5 times the log's rate, up from 1.5, with which a reader that is 15 s behind needs 30 s.

With 8,400 clients on four cores, the backlog of a freeze of 5 s went in 1.4 s, and the readers were level 2 s later. That is one run, and the yielding's own gain was not measured.

## One measure

| Was | Is |
|---|---|
| The limiter's own timer, to learn how late the node runs | `health`'s wait for a processor, from its ticks |
| The heartbeats' round trips | `health`'s wait for the link |
| Nothing for the disk | `health`'s wait for the disk: what syncs take beyond twice the least |
| Repair's comparison of the appends' p99 with a calm one, once a second | The worst of those three at any node, from each heartbeat |

Followers at the tail are no longer held back for a queue that the processors explain, which only put their work off. Readers of history now yield to the disk too.

**Not merged.** Claims stay: each reader that is behind needs a rate of its own, and the simulator's scenarios need the noise that claims learn. The appender now [asks the kernel](cut-to-commit.md) whether to relay, and the loop still times its own duty.
A gateway's `lagging.go` compares nodes, which is another question. It takes its figure for the processor from `health`.

## Repair

`bin/benchmarks retire` kills and retires a machine at peak, with a log that is not trimmed. Five nodes share one disk, which seems to take only about 350 MB/s once 8 GB have been written. The appends alone need 450.

| The design | Calm p99, ms | The p99 while retiring | Repair took, s |
|---|---|---|---|
| Half the rate at least, by the appends' p99 | 12, 11, 16 | 52, 210, 2,441 | 11, 18, 26 |
| Each replica delays repair's reads and answers, down to 32 MiB/s | 12, 11, 18 | 119, 13, 934 | 13, 9, 25 |

The second is the commit "headroom: hold repair back at the nodes that it reads from and writes to". Its floor could not be lower, or calls would time out and count against the copy.
So the node that copies now waits between chunks. Its slowdown is the square of the worst wait over 3 ms, up to 32, so a full device keeps a short queue.
[A low floor once starved repair](repair.md#what-the-tests-found). So if the slowdown has averaged over 16 for seconds, repair was not the cause, and takes half its rate for 10 s.

That was the commit "headroom: repair keeps a third of its rate on a disk that appends alone saturate". It broke the half that 0.2.1 documents.
Syncs that wait a steady 11 ms never reach that average, and left repair a thirteenth of its rate for good. A full link left it an eighth.
**So the slowdown is at most 2 again**, by the new measure. The figures below are from before that.

A later build was run once at peak with `-scale 0.45`, on a disk that took 900 MB/s. Repair took 18 s, the p99 was 15 ms and the worst append 27. So the waits of about 9 s that had been seen did not come back, but no slower disk was tried.

That third design has not been timed at peak. At half of peak the disk has room, and both it and the first are harmless, so **its own gain is not shown**. These ran by turns on 32 cores.

| At 75,000 a second | Calm p99, ms | The p99 meanwhile | |
|---|---|---|---|
| Retiring, by the first design | 14, 10, 11 | 10, 8, 8 | Repair took 8.8, 8.5 and 10.5 s |
| Retiring, by the third | 10, 12, 11 | 9, 9, 10 | 10.5, 8.5 and 8.5 s |
| `far-behind`, with a follower 2.4 GB behind | 9, 10, 13 | 16, 15, 15 | It gained 10 times the log's rate |

Each of those retirements had one handover for a lost replica that the benchmark counts as unasked. That was not traced, and may be the killed node.
At 30,000 a second on four shared cores, that follower raised the appends' p99 from 7 to 26 ms.
History is held back only once frames wait 10 ms, which is too late where the calm p99 is under that. Try a target in proportion to the calm wait.
