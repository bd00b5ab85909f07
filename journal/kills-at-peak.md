# Why a kill at peak costs several times its pause

- **Question.** Under 60,000 clients a killed sequencer pauses the log for about 100 ms, and the worst append takes 400 ms to several seconds. Where does the rest go, and what of it can be removed?
- **Answer.** Three causes were our own rules, and are gone. The rest is a shortage of processors: a node has about a quarter of its time to spare, and a failover, a restart and a garbage collection each need more than that.
- **Status.** It stands. **The targets of 200 ms for the median kill and 500 for the worst are missed.** [The runs](runs/thirty-kills.md) have the figures.
- **Commits.** "client: let a quiet writer send each append without waiting for earlier ones", "health: soon forget the delays that a recovery has caused" and "sequencer: keep the window open when a lost replica is replaced". "journal: keep the trials of kills at peak" has the counters and most of the switches, as a patch that the next commit removes.

Unless stated, the trials had 26 cores of a machine whose host was busy at times: seven nodes on their own cores, 46,800 TLS clients, 117,000 appends a second and nine readers.
That loads a calm node as the full size does. After a kill it is harsher, since a seventh of the nodes is gone and only two or three serve readers. Times are in ms.

## The least that a pause can cost

Kills differ too much to compare small changes. So one trial froze all the nodes for 120 ms, once a second, with the variants in random order. That has a failover's backlog and nothing else of it.

| Median of five freezes | p99 | The worst |
|---|--:|--:|
| Before | 193 | 276 |
| No limit on a quiet writer's requests | 197 | 275 |
| No [question](idle-question.md) | 200 | 236 |
| Neither | 185 | 216 |

So a pause costs its own length and about 70 ms, in which the first of the backlog is read, committed and answered. **The worst appends cross the backlog twice**, because they wait for an answer before they are sent. There are three kinds.

| Kind | What was done |
|---|---|
| A quiet writer's fifth append, since it had at most four requests out | The limit is gone. A writer that sends more than a few is no longer quiet, and all still hold back after a second. By itself that gains nothing, since the next kind takes as long |
| An idle writer's, behind its question | Kept. See below |
| One that was sent to the lost node | Kept. It joins the backlog at the verdict, near its end |

**The question stays, and costs up to 60 ms.** When calm it waits only for the gateway's next answer, and no commit of its own. In a pause there is no next answer. To answer it sooner, the gateway would have to know that this pause will not end in an accepted loss.
A round that finds the replicas unsealed nearly shows that, but not if an earlier segment with the table's checkpoint is lost too. It would also gain nothing in a kill, where the third kind takes as long.

**A second lane for the last two kinds was not built.** The sequencer serves its senders in turn, so a second stream from each gateway would pass its queue. In a traced kill those appends spent 30 ms before the gateway's window and 39 in that queue, of 339.
It would have to keep each writer's order across two streams, for a gain that leaves the target out of reach.

## A recovery made the next loss go unnoticed

A node is given three times its longest recent delay, which halves every 20 s. After a kill the nodes are saturated, and their heartbeats were late by up to 260 ms.
So the next kill, 18 s later, had its votes after 212 to 376 ms, where the first had them after 52 to 59. That backlog made the nodes later still. This loop was one cause of the slow kills.

| Option | Verdict |
|---|---|
| A short memory for all delays | [Tried before](after-a-kill.md#what-failed). It gave false verdicts |
| The long memory may only double in one episode | Not built. A host that stalls now and then would cost two false verdicts, and not one |
| Heartbeats from a thread of their own | Not built. A goroutine cannot keep a processor, and waits for one as the loop does |
| **Within 15 s of a loss or a return, what exceeds 25 ms halves every 2 s** | Chosen. Nothing changes at other times |

A hiccup does not count as a return, or nodes that all have them would never earn longer timeouts. In the detector's test, a loss ten seconds after a recovery is noticed within 86 ms, and was after 486.
**On a quiet host at full size its gain is within the noise**, since the aftermath is milder there. And [one kill in 60](runs/thirty-kills.md#by-turns) was followed by a false verdict on the sequencer, which the long memory might have prevented.
We kept it because it leaves no node with a shorter timeout than calm would have earned it.

## The second handover began with a small window

Half a second after a failover, a second handover replaces the lost replica. Its reason is a failure, so its window began at 512 KiB, as it must if the old segment stalled on a full link.
With commits of 80 ms it took 400 ms to open, and in a traced kill the wait for a batch rose from 6 ms to 109 just as the first backlog was going.

It now begins as after a swap if the old sequencer closed with prompt commits. In the simulator a burst of 2 MB after that handover takes 104 ms, and took 256.

## What failed

The nodes have four threads on two cores, and a commit passes about eight goroutines that each wait behind the pollers and the readers. So we tried to let that path go first. These are medians of six periods each.

| Variant | Calm: p50; p99 | A freeze: the worst |
|---|---|--:|
| None | 6.8; 17.9 | 267 |
| Every thread has a slice of 0.1 ms, but 3 ms while it serves clients | 7.7; 21.9 | 260 |
| A poller lets Go poll the network every 0.3 ms | 7.4; 18.6 | 290 |
| That, and one reader at a time is encrypted for | 6.0; 16.8 | 266 |
| A poller calls `sched_yield` every 0.3 ms | 6.0; 20.2 | 287, with one reader at a time |
| No huge pages are joined | 5.8; 20.9 | |

None gains. The fourth halved the longest gaps between heartbeats in one trial, but in four kills it starved the pollers: the slowest appends lay unread for 213 to 484 ms.

To have the loop fire its timers in each round made the heartbeats' ticks punctual, and their arrival no more so. It would also hide a node's wait for a processor, which is measured by those ticks.

## Wrong guesses

- **That two whole cores for each node would meet the calm target.** On a quiet host it is 18 to 24 ms between garbage collections. But some node collects every seven seconds, and over ten seconds it was 25 to 48.
- **That relaying sets in under a failover's backlog.** Nearly every batch went directly to every copy. It did set in once while the disk was slow.
- **That putting off the new spares would end the second peak.** [It gained nothing in a kill](going-back.md#yielding), though two of the three slowest seconds that were traced had the load processes busy with handshakes.
- **That the benchmark was harmless.** Its dealer of cores asked the metadata store for the chain 50 times a second. And it left a new sequencer on two cores until the store had recorded the handover.

## What stands in the way

- **No node has room.** A calm node uses 1.5 of its two cores. In a drain all use 1.8 to 1.9, and the cluster serves 1.1 to 1.4 times the load. Half of that goes to clients' sockets, and up to a quarter to readers. Both cost what they cost [a bare program](no-rests.md).
- **The lost node's clients move just then.** Each costs about 0.1 ms at either end, which is as much as a further pause of 50 ms.
- **A garbage collection costs a node's clients 100 to 400 ms.** A node with 13,000 connections has 1.1 million objects, of which two fifths are the clients' 47,000 access tokens. A calm node makes 11 MB of garbage a second, and so collects about once a minute.
  Handshakes and a backlog's buffers bring that forward, so some node collects in the aftermath of most kills.
- **Detection is over half of the pause.** A calm node on two cores is late by 20 to 40 ms every few seconds, and so earns 60 to 120.
