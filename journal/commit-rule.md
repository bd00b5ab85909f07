# The commit rule

- **Question.** On five nodes an append waited for three fsyncs in series, so that no older disk could hide it. Can it wait for one, with the same promise?
- **Answer.** Yes. A batch that one more than a majority has synced needs no witness. Witnesses are asked only when that last replica is late.
- **Status.** [The fourth copy](fourth-copy.md) has replaced it, and has taken its name, `fast`. As the default it [lost entries](bugs/fast-rule-by-default.md) that the earlier rule, `witnessed`, keeps.
- **Commits.** `8f0382bd`.

## The problem

[The fix for a disk that loses its last writes](bugs/disk-loses-last-writes.md) made each acknowledgement wait for the replica's count, and then for two witnesses to save that count.
Timing each stage of an append showed that wait to be 2.2 of 3.6 ms at 1,000 appends a second, and 2.5 to 3.0 ms at 150,000. No other stage took more than 1 ms.

## Why one more copy is enough

A commit and a seal must share a replica that has not gone back. Two of three and two of three share only one, which is why that one needed witnesses.
Three of three and two of three share two, as do four of five and three of five. The seal, the tally, the restore and the disk's format did not change.

There are four ways to get this wrong.

| Mistake | What happens | What catches it |
|---|---|---|
| Trusting one vouched replica's "I don't have it" | A vouched disk now covers only firm acknowledgements | `BUG_ONE_VOUCHED_DECIDES`, `BUG_MISSING_ON_VOUCHED`, and the planted `one-vouched-replica-decides` |
| Counting the members that are up | Two of two, or one of one, commit bare | `BUG_ALL_THAT_ARE_UP`, and `all-that-are-up-commit` |
| Letting a later incarnation make an acknowledgement firm | An older disk has a fresh count witnessed for a batch that it has lost | `BUG_STRANGER_FIRMS`, and `later-incarnation-makes-firm` |
| Basing the patience on the commits' latency | A replica that slows down drags the patience along. On simulated full links the prototype's worst appends took 484 and 374 ms, against 240 and 294 | The tests of readers on full links |

For the first we read each place that draws a conclusion from a disk's word. The tally needs a majority. A restore without one machine needs all the others, and so still meets one intact copy of three.
A restore with every machine takes the highest tail. The choice of a history, the copies that are set aside, and repair go by manifests, links and chains, and not by acknowledgements.

## Options

The times are the medians of a prototype, in ms, from three runs by turns on a quiet machine with 32 cores and one disk.

| Rule | 1,000/s | 150,000/s | With 12 writers and 12 readers | Why not |
|---|---|---|---|---|
| Witnessed 2 of 3 | 3.3 to 3.9 | 5.6 to 6.0 | 6.9 to 7.6 | It remains a choice |
| **3 of 3, or else witnessed** | 0.9 to 1.2 | 2.8 to 2.9 | 3.5 to 3.8 | Chosen. The nodes also use 54% less CPU when light, and 14 to 26% less at peak |
| Bare 2 of 3 | 0.9 to 1.2 | 2.5 | 3.1 to 3.4 | One older disk loses entries. It shows that the third replica costs 0.4 ms at peak |
| Bare 3 of 5 | | 3.2 to 4.0 | | Two thirds more bytes |
| 3 of 4 | | | | Not built. One of three zones would hold two copies, so its loss would stop the log |
| Only 3 of 3 | | | | Not built. Every stall of a follower would be a pause, and ending it needs the metadata store |

A swap that names no rule keeps the log's, as it keeps everything else. Otherwise a routine swap would quietly take away what `witnessed` notices.

## A replica that is late

The prototype waited out its patience for every batch, and only then asked for firm acknowledgements. With a follower that had stopped syncing, its median was 5.2 simulated fsyncs and its worst 6.7, against 5.0 and 5.5 under the old rule.

Now the first late batch sets a flag, and from then on the request for a firm acknowledgement leaves with the batch. The replica holds that request until it has synced the batch, which also leaves a later incarnation nothing to make firm.
The bare acknowledgement still comes first. So the appender times every replica in the same way in both states, a batch commits on whichever quorum is complete first, and the flag clears as soon as the last replica is on time.
A lone append beside a late follower takes 3.5 to 4.3 simulated fsyncs, as under the old rule, and 1.1 once the follower is back.

- **A wrong guess.** The first patience was twice the quickest commit. When every disk became slow it stayed at 2 ms, and a calm log asked for firm acknowledgements 212 times in 4 s. It now follows the replicas' own time.
- **Two fsyncs in series were not built.** The count must be saved after the batch, since its record vouches for the copy's extent. It must be saved before it is told, or a power cut would have intact disks refuted.
  Witnesses could keep the extents themselves, but that is a second kind of evidence in every record, question and restore. It would save about 0.4 ms, and only until the replica is replaced.

## Relaying only when the link needs it

A commit now waits for the end of the path, so each relay adds a hop to it. In the prototype, never relaying took 0.15 ms off the median at peak on one machine. Between zones it saves half a round trip.
But on [separate machines](relaying.md) the sequencer's link was the limit. So a heavy load starts out relayed, goes direct after 250 ms with no queue, and returns when one forms. Each failed trial makes the next wait four times as long, up to a minute.

A failed trial has a cost. These are the worst commits on a simulated link, with a batch every millisecond.

| The queue is seen by | 3 replicas, room for 1.2 copies | For 1.8 | 5 replicas, room for 2 |
|---|---|---|---|
| A moving mean above 2 ms | 9.0 ms | 3.3 | 12.8 |
| **Three batches that each queue longer, the last above 2 ms** | 5.7 | 2.6 | 7.8 |

This form took waits for a processor for a queue, and [has been replaced](cut-to-commit.md#relaying-for-a-link-that-had-room).

## What else the rule showed

Two scenarios had passed by the luck of their seeds, and the new timing changed that.

- **A slow link could go unnoticed.** With the windows closed only one batch is out, and at the moment of a review it had often only just been sent. That failed 1 seed of 8 under either rule. The appender now remembers a late batch for half a second, and 12 of 12 pass.
- **A frozen sequencer could be missed for over 12 ms.** The standby checked its successor only after the verdict. It now does so while the votes come in. Failures went from 3 in 36 runs to none in 72.
