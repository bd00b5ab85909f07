# The fourth copy

- **Question.** The default rule, `witnessed`, waits for three fsyncs in series. [`fast`](commit-rule.md) waits for one, and loses entries that `witnessed` keeps. Is there a rule that waits for one and is as safe?
- **Answer.** Nearly. A fourth node syncs each batch in a small ring, and the remaining nodes hear of it in memory. That loses an entry which `witnessed` keeps only if three disks or more go back and every node fails at once.
- **Status.** It is the default, as the rule `fast`, from cluster version 5 on. [What it gains](#what-it-gains) has the figures.
- **Models.** [`spec/fourth.pml`](../spec/fourth.pml) has the interleavings. [`spec/fourth_copy_test.go`](../spec/fourth_copy_test.go) sets the rules side by side under every fault, and `go test ./spec -v` prints its table.

## Why it takes data

After a power cut, a record that was sent beside a batch cannot tell a write that was lost from one that never finished. Recovery can go on only if the record holds the batch.
Since [the third witness](bugs/replicas-witness-each-other.md), a commit under `witnessed` rests on four nodes. So the same safety in one fsync takes four copies.

## The rules

A segment's *copies* are its replicas and its *holder*. A *listener* is a node with no copy. A copy is *sure* if it has not restarted since the segment opened, and *blank* if it is wiped or damaged. The names in capitals are the model's planted mistakes, each with `BUG_` before it.

### Place

1. A segment of three replicas gets a holder if the cluster has witnesses. The placement records its node, disk, incarnation and copy ID, apart from `Members`. Each stripe has its own.
2. The holder is a healthy node outside the replicas, and may be outside a pin or be a witness node. The placing node prefers itself, as a standby does for its successor, and then its own zone. If there is none, the segment commits as under `witnessed`.
3. Five replicas need no holder: their copies are the five. One replica keeps `witnessed`. Three and four nodes have no witnesses, already wait for one fsync, and do not change.

### Commit and fallback

1. The appender sends each batch to every copy. A batch commits, in order, once **every copy** has synced it (`TWO_REPLICAS_AND_HOLDER`), or once a majority of the replicas has acknowledged it firmly.
2. **A segment's first batch commits only on the witnesses** (`BEGIN_SKIPS_WITNESSES`). A restore finds segments by their begins, and then need not search the rings. So a handover costs what it does today.
3. After its sync and **before its acknowledgement**, each replica sends a *notice* to the listeners: its copy's ID and tail. Nobody waits for it or answers it (`NOBODY_TELLS`, `ONE_REPLICA_TELLS`). The listeners are the four nodes after the first replica, by name, that have no copy and are not away. One frame carries the notices of all logs.
4. A listener keeps the highest tail of each copy in memory, until the store shows that the segment has ended. It uses no timer, since the replica may stay down for long.
5. The fallback is the hedge in `firm.go`. While a copy is absent, or the holder has 16 MiB unanswered, batches are sent exactly as under `witnessed`. A refusal turns the appender to the witnesses at once. A holder that is silently late costs the first append the patience, 2 ms or so, and the later ones what `witnessed` does.
6. A batch that is [relayed](relaying.md) gets its fourth copy only if [the sequencer's link has room for two](cut-to-commit.md#relaying-for-a-link-that-had-room), and otherwise commits on the witnesses.
7. A replica does not feed the holder's followers a batch that the holder was sent. The holder feeds them itself.

### The ring

1. Each node has one ring for all logs, in a file **beside the counter and not under `segments`**. It is written once when it is made, so that appends reuse old blocks. 32 blocks of 4 MiB hold what the headline leaves uncovered: about half a second.
2. A record has a checksum, the block's generation, the offset to which the block was synced, the copy's ID, the batch's offset, the appender's commit point and the batch. Records that arrive during a sync share the next one.
3. The holder takes batches in any order, and an acknowledgement is for one batch alone. Only the named incarnation takes any (`RESTARTED_HOLDER_TAKES`), and it acknowledges none once sealed (`HOLDER_IS_NOT_SEALED`).
4. A batch is *covered* once a majority of the replicas has acknowledged it firmly (`FORGETS_AT_COMMIT`, `FORGETS_ON_ONE_FIRM`), **each with three witnesses** (`TWO_WITNESSES_COVER`). That takes no message for a log in use: the witnesses hear a count at every tick, each acknowledgement says how far its replica is covered, and each batch tells the holder. A node urges its witnesses after every 16 MiB, and the appender asks for what is still uncovered after half a second.
5. The holder forgets a batch when it is covered. It also forgets a whole copy once a later read of the store names it in no open segment or successor, as a node forgets a copy's extent today. A seal is not enough (`FORGETS_ONCE_SEALED`), and nothing is forgotten while a restore holds any log (`RESTORE_EMPTIES_RING`).
   Forgetting writes nothing: a block with no live record goes on a free list. So a stuck log pins only its own blocks.
6. **With no free block the holder refuses**, and the batch commits on the witnesses (`FULL_RING_OVERWRITES`, `FULL_RING_ACKNOWLEDGES`). That covers the earlier batches too, and frees their blocks. The appender goes on sending.
7. At a restart the node scans the ring. Every record that it finds is live until one of the reasons above is known again. A bad record below a later record's synced offset is damage, and so is a missing file. The holder is then blank for the segments of its earlier incarnations.

### Seal and recovery

1. The first round is today's: ask the replicas, and decide by `tally.go`. **If any replica is sure, that is all**, since it has every batch that committed without witnesses. So an ordinary failover does not wait for the holder.
   It is also all if the tail is zero, since nothing commits before the first batch. So a successor can be ended long after its holder has gone.
2. Otherwise a second round, **after** the first (`LISTENER_ASKED_FIRST`), seals the holder and asks every other node that is not down for its notices. It waits until each has answered or timed out.
3. The tail is the replicas' highest, extended by the holder's batches for as long as they follow without a gap. A holder that is sure settles the matter. So does a replica that an operator has vouched for, whose memo speaks for it, or whose own record [had sealed the copy](../internal/cluster/vouch/sealed.go). If the holder knows of a commit beyond the tail, the seal fails.
4. Otherwise **three copies must have answered** (`HOLDER_IS_NOT_ASKED`, `TWO_COPIES_SUFFICE`), and a blank one has not (`BLANK_HOLDER_COUNTS`). The holder itself is not required (`HOLDER_IS_NEEDED`).
5. A replica of which a listener has heard beyond that tail has gone back. It counts as damaged, and the tally is taken again. A notice about a replica that has not answered is ignored.
6. The repair copies the window to a majority of the replicas, as today, and reads from the holder what only the ring has. The chain drops the holder when the segment ends. Only after an accepted loss does it stay, since no seal has copied its batches, and repair then reads them there.

### Restore

A restore keeps the ring, and forgets nothing from it while it holds any log. It finds segments as today. With one machine missing it leaves the last segment to the seal above.
With every machine it ends that segment at the highest tail, **extended by the holder's ring** (`RESTORE_SKIPS_RING`). A blank holder counts as the missing machine. A restore stops every node, so it has only the notices that were [saved](ring.md#a-search-for-losses).

### Replacing a holder

Only a handover replaces a holder, since a seal must know whom to ask (`UNRECORDED_HOLDER`). A holder that is lost, restarted, limping or retiring causes a handover, as a replica does. A segment that has no holder gets one only when its log is used.

### Upgrade

A node that does not know the rule would seal without the holder. So holders are placed only from the next cluster version on. Until then a log on `fast` commits as under `witnessed`, and its open segments are sealed as today.
0.2.1 did not record whether `witnessed` was chosen, so a layout now does, and every log without that mark has this rule once the version has risen.
Swapping each log during the confirmation was the alternative. It takes as long as there are logs, stops at one that is broken, and leaves a log on 0.2.1's unsafe rule if it is cut short and the nodes go back.

## What it keeps

These are the worst outcomes on five nodes with three replicas. *Late* nodes never hear of the batch. After a *cut*, only what the commit waited for is on a disk. A *restart* of every node comes a moment later, when all that was sent has been saved. Each column with a holder includes its fallback.

| Late | Go back | Absent | All nodes | Two witnesses | `witnessed` | Plain holder | Ring apart | Notices | **Both** |
|---|---|---|---|---|---|---|---|---|---|
| 0 | None | 1 | cut | serves | serves | serves | serves | serves | serves |
| 0 or 1 | 2 disks | 1 | cut | **loses** | waits | waits | waits | waits | waits |
| 0 or 1 | 3 disks | 0 | cut | **loses** | waits | waits | waits | waits | waits |
| 0 | 3 disks | 1 | | waits | waits | **loses** | **loses** | waits | waits |
| 0 | 4 disks | 0 | | waits | waits | **loses** | **loses** | waits | waits |
| 0 | 4 `segments` | 0 | cut | waits | waits | **loses** | waits | **loses** | waits |
| 0 | 3 disks | 1 | restart | waits | waits | **loses** | **loses** | **loses** | **loses** |
| 0 | 3 `segments` | 1 | cut | waits | waits | **loses** | **loses** | **loses** | **loses** |
| 0 | 3 disks | 1 | cut | **loses** | **loses** | **loses** | **loses** | **loses** | **loses** |
| 0 | 2 disks | 2 | cut | **loses** | **loses** | **loses** | **loses** | **loses** | **loses** |
| 2 | 2 disks | 1 | | **loses** | **loses** | **loses** | **loses** | **loses** | **loses** |

The tests try three, four, five and seven nodes, with three and five replicas, and up to two late nodes, four older disks and two absent nodes.

| Condition | Result |
|---|---|
| With up to three whole disks gone back, with or without a cut, it loses in no row in which `witnessed` keeps the entry | Holds with the notices. The plain holder fails it |
| Any other loss of its own needs three older disks, and a fault of every node | Holds, case by case. Keeping the ring apart removes those in which only `segments` go back and no node is absent |
| Any one node may stay off, whichever others have lost power | Holds |
| The loss of a zone stops nothing, with the holder in it or not | Holds |
| Five replicas, and `striped` | Hold. A stripe is a segment like any other, since no rule uses the sequencer's node |

**The guarantees must list what is worse than under `witnessed`:**

- A batch's last moments are lost undetected if three of its copies or more go back, the rest are absent, and every listener restarts, goes back, is absent, was late or [missed two notices](runs/fourth-copy.md#what-broke). That is every node, up to eight. In a larger cluster it is the copies and the listeners, since a replica tells only four.
- If every replica has restarted, and two of the four copies are gone or damaged before the seal, the log waits for `node vouch`. `witnessed` serves if the witnesses had vouched before the second went, or if that one is only damaged. This [cannot be closed](#why-two-copies-must-wait). The build narrows it, by leaving a lost holder at once, and by needing none for a segment without a begin.
- A holder that turns late without a sign costs one append the patience. Only asking the witnesses about every batch would avoid that, at the whole cost of `witnessed`.

## Why two copies must wait

Take two runs on five nodes. In both the holder goes for good, replica C's file is damaged, and every node loses power.

| | The first run | The second run |
|---|---|---|
| A last batch | Was never sent | Committed on the four copies, before the holder went |
| The disks of A and B | Are intact | Lose that batch |
| `witnessed` | Serves | Waits: the commit had waited for A's and B's counts to be saved elsewhere |

Under `fast` every disk that answers is the same in both runs, since the commit waited for nothing but the four copies. So any seal either waits in the first, or loses an entry in the second, which `witnessed` keeps.
The model shows both: `AS_WITNESSED DAMAGE` waits, and `DAMAGE BUG_TWO_COPIES_SUFFICE` loses. Without the damage, and with one node gone, it never waits where `witnessed` serves.

| Cure | Result |
|---|---|
| A restarted replica fetches the holder's batches, and then answers for it (`FETCHES`) | Safe in the model, in 19 million states. It still waits, since the holder went before the restart. It would help only if the holder outlived one replica's restart and died before a second replica was back, so it was not built |
| The listener syncs each batch too, and any three of five copies seal | Would close it on five nodes, by reasoning alone. Every append would write a quarter more, and wait for the slowest of five disks |
| Each replica also syncs its tail in its own ring, which speaks for a damaged file | Seven syncs for a batch and not four, and it still waits if that record outran the batch. Not modelled |

## What failed

- **Notices from the sequencer, sent beside the batch** (`SEQUENCER_TELLS_INTENT`). The notice can outrun the data. If four nodes then lose power and one of them stays off, the fifth knows of a batch that no disk has, and the log waits though every disk is intact. Under load that would be the usual case.
- **Notices of the commit point** (`SEQUENCER_TELLS_COMMIT`). That is one frame and not three, and is never false. But a sequencer that is paused with four acknowledgements in its sockets commits after the seal has asked the listener.
- **Any firm acknowledgement as cover.** With two nodes away, the replicas witness each other. The holder would then forget a batch that had rested on four nodes, and two older disks could lose it.
- **Asking only the two witnesses outside the replicas, under `witnessed`.** On seven nodes it loses in new rows. On five it loses if a replica and one of the two go back, the other is wiped, and the second replica misses the seal (`third.pml`, `TWO_OUTSIDE`).
  **Asking three first, outside the replicas where possible, and the fourth when one is late** loses in no new row, and on five nodes in no new case but for a fault of every node. It was not built. A count serves all of a node's logs, whose replicas differ, and with any three asked first the table loses in a new row on five nodes and in five on seven. One slow witness would also delay appends, which it now does not.
- **The holder at the end of a relay's path** was built first, and never committed. In the simulator the last replica then sent each byte 1.91 times and not once, since it also feeds the followers, and each byte crossed zones 3.03 times and not twice. On slow links a swap's worst append went over 100 ms. A relayed batch now has no holder.
- **Requiring all the copies but one**, as first planned, made five replicas wait in cases that three older disks do not even reach. Three copies suffice for both layouts.

The Spin model has five nodes, three replicas and at most two batches. It leaves out the ring's format, the operator's word, a change of witnesses, the successor's handover, and forgetting a segment that has ended. The table has one batch and no interleavings.

## The rivals

A review by a model built trial forms of these rules on 0.2.1, when `witnessed` still took two witnesses. Five nodes shared 32 cores and one disk. Every run is listed, in ms. An asterisk marks a host that withheld over 0.2 cores.

| | `witnessed` | `fast` | Plain fourth copy | Wide: 4 of 5 copies | 3 of 5 copies |
|---|---|---|---|---|---|
| 1,000 a second: p50 | 4.16, 3.46, 4.06 | 1.32, 1.03, 1.27 | 1.21, 1.40, 1.44 | 1.25, 1.40, 1.53 | 1.25, 1.17, 1.13 |
| p99 | 64, 6.0, 6.4 | 2.7, 2.1, 3.0 | 2.5, 2.7, 4.7 | 2.5, 3.2, 3.9 | 3.1, 2.2, 2.0 |
| The nodes' cores | 4.3, 4.5, 4.5 | 2.5, 1.9, 2.3 | 2.7, 2.8, 2.8 | 3.0, 3.2, 3.3 | 3.2, 3.1, 2.9 |
| 150,000 a second: p50 | 6.8, 6.7, 7.5\* | 2.7, 2.9, 3.7\* | 3.0, 2.9, 3.3\* | 3.5, 3.3, 3.0 | 2.7, 2.8, 3.6\* |
| p99 | 11, 11, 20\* | 5.7, 5.4, 22\* | 5.8, 6.1, 18\* | 6.5, 6.0, 6.1 | 4.8, 4.6, 9.9\* |
| The worst append, sequencer killed | 44, 43, 41 | 38, 39, 34 | | 328\*, 35, 35 | |
| Sequencer frozen | 50, 39, 38 | 70, 35, 43 | | 623\*, 216, 30 | |
| The highest rate, in thousands | 313, 295, 371 | 361, 441, 444 | | 181, 151, 331 | |

- **The wide segment** opens with five copies, commits on four, and is thinned to three once sealed. It is simpler, and takes the witnesses off the path. But it writes 5/3 as much, lost about 40% of the highest rate on one disk, and lost an entry on real processes when four nodes' segment files went back. Its long failovers were not traced.
- **Three of five copies** loses to two older disks and an absent node after a power cut.
- **A synced record of intent at the witnesses (B)** blocks after a power cut with one node off, for the reason that the sequencer's notices do.
- **Witnesses that save the commit point (C)** keep what `witnessed` keeps, and still take two fsyncs in series.
- **Witnesses that confirm in memory (D)** forget in a power cut, and then lose to one older disk and one absent replica. The notices here are only an addition to four synced copies.

The review gave no timings for B, C and D.

## What it gains

"controller: make the fourth copy the default commit rule" was timed beside its parent, by turns, with default settings. Five nodes shared 32 cores and one disk. Every run is listed, in ms.

| | `witnessed` | The fourth copy |
|---|---|---|
| 1,000 a second: p50 | 3.94, 3.58, 3.65 | 1.35, 1.34, 1.33 |
| p99 | 6.3, 5.0, 5.2 | 2.3, 2.6, 2.6 |
| The nodes' cores | 4.6, 4.8, 4.7 | 2.6, 2.9, 2.9 |
| Wake-ups for each append | 88, 94, 94 | 62, 69, 69 |
| 150,000 a second, one writer: p50 | 6.1, 6.1, 6.7 | 3.1, 3.5, 3.1 |
| p99 | 8.8, 8.8, 10.3 | 5.0, 6.4, 5.3 |
| The nodes' cores | 5.0, 5.1, 5.0 | 3.5, 3.6, 3.5 |
| Twelve writers and twelve readers: p50 | 8.0, 7.6, 8.6 | 4.5, 4.6, 4.5 |
| p99 | 13.1, 11.5, 13.1 | 7.8, 8.3, 7.7 |
| The worst append in a swap | 20, 16, 27 | 11, 20, 21 |
| Sequencer killed | 57, 41, 44 | 41, 42, 35 |
| Sequencer frozen | 63, 39, 42 | 40, 36, 39 |
| The highest rate for four seconds, in thousands | 473, 559, 491 | 502, 516, **393** |

The cases were `light`, `cost`, `twelve` and `max-throughput` of `bin/benchmarks`, at the scales 0.12, 0.5, 0.5 and 0.07. No run had a violation. The low highest rate was not traced.

The floor for a lone append is about 0.4 ms: two round trips, and four syncs in parallel. Most of the rest is wake-ups. The notices' own share of those was not measured, and neither were many logs or real links that are full.
A handover gains less than an append does, since its begin waits for the witnesses: in the simulator a roll adds 3.7 fsyncs to the worst append, where 0.2.1's `fast` added under 0.7.

## The checks

The simulator's auditor judges each commit from the disks alone: either two witnesses of a majority keep a count from after the batch was sent, or four copies have it, and the ring keeps it until three witnesses do.
[Its scenarios](../test/sim/fourth_copy_test.go) force each of the seal's cases, and [the planted bugs](../test/sim/planted/bugs.go) have the main mistakes above.

## How long an append waits for a late copy

If a copy is late and not gone, the first append waits for it before it turns to the witnesses. That takes 2 ms, or a usual commit's time on slow disks or links, and up to 20 ms more if the replicas are short of processor time.
The appends just behind it may wait for the witnesses twice. A copy that stays late by less than those 20 ms is waited for during its first 0.4 s.
A witness is away once it has kept an append waiting for 100 ms, or longer when the replica's own disk is slow.
