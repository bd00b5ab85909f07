# The fourth copy

- **Question.** The default rule, `witnessed`, waits for three fsyncs in series. [`fast`](commit-rule.md) waits for one, and loses entries that `witnessed` keeps. Is there a rule that waits for one and is as safe?
- **Answer.** Nearly. A fourth node syncs each batch in a small ring, and the remaining nodes hear of it in memory. That loses an entry which `witnessed` keeps only if three disks or more go back and every node fails at once.
- **Status.** **Modelled, and not built.** This page is the plan. Only a plain fourth copy has been timed, without a ring or notices.
- **Models.** [`spec/fourth.pml`](../spec/fourth.pml) has the interleavings. [`spec/fourth_copy_test.go`](../spec/fourth_copy_test.go) sets the rules side by side under every fault, and `go test ./spec -v` prints its table.

## Why it takes data

After a power cut, a record that was sent beside a batch cannot tell a write that was lost from one that never finished. Recovery can go on only if the record holds the batch.
Since [the third witness](bugs/replicas-witness-each-other.md), a commit under `witnessed` rests on four nodes. So the same safety in one fsync takes four copies.

## The rules

A segment's *copies* are its replicas and its *holder*. A *listener* is a node with no copy. A copy is *sure* if it has not restarted since the segment opened, and *blank* if it is wiped or damaged. The names in capitals are the model's planted mistakes, each with `BUG_` before it.

### Place

1. A segment of three replicas gets a holder if the cluster has witnesses. The placement records its node, disk, incarnation and copy ID, apart from `Members`. Each stripe has its own.
2. The holder is a healthy node outside the replicas, and may be outside a pin. Prefer one that has followers, and then the least loaded. Its zone does not matter. If there is none, the segment has no holder and commits as under `witnessed`.
3. Five replicas need no holder: their copies are the five. One replica keeps `witnessed`. Three and four nodes have no witnesses, already wait for one fsync, and do not change.

### Commit and fallback

1. The appender sends each batch to every copy. A batch commits, in order, once **every copy** has synced it (`TWO_REPLICAS_AND_HOLDER`), or once a majority of the replicas has acknowledged it firmly.
2. **A segment's first batch commits only on the witnesses** (`BEGIN_SKIPS_WITNESSES`). A restore finds segments by their begins, and then need not search the rings. So a handover costs what it does today.
3. After its sync and **before its acknowledgement**, each replica but the first sends a *notice* to the listeners: its copy's ID and tail. Nobody waits for it or answers it (`NOBODY_TELLS`, `ONE_REPLICA_TELLS`). The listeners are the next four nodes by name that have no copy and are not away. One frame carries the notices of all logs.
4. A listener keeps the highest tail of each copy in memory, until the store shows that the segment has ended. It uses no timer, since the replica may stay down for long.
5. The fallback is today's hedge in `firm.go`, with the holder as one more stream that can be late. A holder that is absent, or that refuses a batch, turns the appender to the witnesses at once. One that is silently late costs the first append the patience, 2 ms or so, and the later ones cost what `witnessed` does.

### The ring

1. Each node has one ring for all logs, in a file **beside the counter and not under `segments`**. It is written once when it is made, so that appends reuse old blocks. 32 blocks of 4 MiB hold what the headline leaves uncovered: about half a second.
2. A record has a checksum, the block's generation, the offset to which the block was synced, the copy's ID, the batch's offset, the appender's commit point and the batch. Records that arrive during a sync share the next one.
3. The holder takes batches in any order, and an acknowledgement is for one batch alone. Only the named incarnation takes any (`RESTARTED_HOLDER_TAKES`), and it acknowledges none once sealed (`HOLDER_IS_NOT_SEALED`).
4. A batch is *covered* once a majority of the replicas has acknowledged it firmly (`FORGETS_AT_COMMIT`, `FORGETS_ON_ONE_FIRM`), **each with three witnesses** (`TWO_WITNESSES_COVER`). The appender asks for that in the background, on the counts' regular tick, and urgently once 16 MiB are uncovered. It then tells the holder the covered offset.
5. The holder forgets a batch when it is covered. It also forgets a whole copy once a later read of the store names it in no open segment or successor, as a node forgets a copy's extent today. A seal is not enough (`FORGETS_ONCE_SEALED`), and nothing is forgotten while a restore holds any log (`RESTORE_EMPTIES_RING`).
   Forgetting writes nothing: a block with no live record goes on a free list. So a stuck log pins only its own blocks.
6. **With no free block the holder refuses**, and the batch commits on the witnesses (`FULL_RING_OVERWRITES`, `FULL_RING_ACKNOWLEDGES`). That covers the earlier batches too, and frees their blocks. The appender goes on sending.
7. At a restart the node scans the ring. Every record that it finds is live until one of the reasons above is known again. A bad record below a later record's synced offset is damage, and so is a missing file. The holder is then blank for the segments of its earlier incarnations.

### Seal and recovery

1. The first round is today's: ask the replicas, and decide by `tally.go`. **If any replica is sure, that is all**, since it has every batch that committed without witnesses. So an ordinary failover does not wait for the holder.
   A replica also counts as sure here if an operator has vouched for it, or if its own record [had sealed the copy](../internal/cluster/vouch/sealed.go). Its report needs a flag for that.
2. Otherwise a second round, **after** the first (`LISTENER_ASKED_FIRST`), seals the holder and asks every other node that is not down for its notices. It waits until each has answered or timed out.
3. The tail is the replicas' highest, extended by the holder's batches for as long as they follow without a gap. A holder that is sure settles the matter, as a sure replica does.
4. Otherwise **all the copies but one must have answered** (`HOLDER_IS_NOT_ASKED`, `TWO_COPIES_SUFFICE`), and a blank one has not (`BLANK_HOLDER_COUNTS`). The holder itself is not required (`HOLDER_IS_NEEDED`).
5. A replica of which a listener has heard beyond that tail has gone back. It counts as damaged, and the tally is taken again. A notice about a replica that has not answered is ignored.
6. The repair copies the window to a majority of the replicas, as today, and reads from the holder what only the ring has. Readers, repair of sealed segments and archives never see a holder.

### Restore

A restore keeps the ring, and forgets nothing from it while it holds any log. It finds segments as today. With one machine missing it leaves the last segment to the seal above.
With every machine it ends that segment at the highest tail, **extended by the holder's ring** (`RESTORE_SKIPS_RING`). A blank holder counts as the missing machine. A restore stops every node, so it has no notices.

### Replacing a holder

Only a handover replaces a holder, since a seal must know whom to ask (`UNRECORDED_HOLDER`). While the holder is gone, restarted or slow, the segment commits on the witnesses, so that handover is not urgent and can wait for a log to be used.
A holder that is retired must first have its segments handed over, and its ring empty.

### Upgrade

A node that does not know the rule would seal without the holder. So holders are placed only from the next cluster version on. Until then a log on `fast` commits as under `witnessed`, and its open segments are sealed as today.
`Layout.FastCommit` keeps its place and comes to mean this rule. New logs get it, and existing logs keep what they have, since nothing records whether `witnessed` was chosen.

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

- A batch's last moments are lost undetected if three of its copies or more go back, the rest are absent, and every listener restarts, goes back, is absent or was late. That is every node, up to eight. In a larger cluster it is the copies and the listeners, since a replica tells only four.
- If every replica has restarted, and two of the four copies are gone or damaged before the seal, the log waits for `node vouch`. `witnessed` serves if the witnesses had vouched before the second went, or if that one is only damaged. A restarted replica could end this wait by fetching from the holder at once, which was not modelled.

## What failed

- **Notices from the sequencer, sent beside the batch** (`SEQUENCER_TELLS_INTENT`). The notice can outrun the data. If four nodes then lose power and one of them stays off, the fifth knows of a batch that no disk has, and the log waits though every disk is intact. Under load that would be the usual case.
- **Notices of the commit point** (`SEQUENCER_TELLS_COMMIT`). That is one frame and not two, and is never false. But a sequencer that is paused with four acknowledgements in its sockets commits after the seal has asked the listener.
- **Any firm acknowledgement as cover.** With two nodes away, the replicas witness each other. The holder would then forget a batch that had rested on four nodes, and two older disks could lose it.
- **Asking only the two witnesses outside the replicas, under `witnessed`.** On seven nodes it loses in new rows. On five it loses if a replica and one of the two go back, the other is wiped, and the second replica misses the seal (`third.pml`, `TWO_OUTSIDE`).
  **Asking three first, outside the replicas where possible, and the fourth when one is late** loses in no new row, and on five nodes in no new case but for a fault of every node. It would save a quarter of the witnesses' syncs.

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

## The plan

Each step can land by itself. No placement has a holder before step 5.

| Step | Where | What |
|---|---|---|
| 1 | New `internal/storage/ring`, opened in `node/datadir.go` and `test/sim/machine.go` | The ring's rules 1, 2, 6 and 7, on the disk's filesystem seam, with torn writes and a fuzzed decoder. The simulator's `dataDir` rolls it back with the counter. `metadata restore` keeps it |
| 2 | `loglet/placement.go`; new `quorum/holder.go` and `quorum/notice.go`; `quorum/messages.go` | `Placement.Holder`, outside `Members` so that reads, repair and `Nodes` ignore it. The calls to hold, cover, seal and read a ring, and the notices |
| 3 | `quorum/seal.go`, `tally.go`, `replica.go`; `vouch/verdict.go` | The second round, and the report's flag. `Committed` and `accept-loss` must count the ring, or they would give up batches that a running node can read |
| 4 | `internal/recovery/inventory.go`, `evidence.go`, `tail.go`, `missing.go` | A ring's batches in the inventory, and in the last segment's tail |
| 5 | `quorum/append.go`, `firm.go`, `route.go`, `limp.go`; `vouch/acknowledge.go` | The holder's stream, last on a relay's path. `fastQuorum` becomes every copy, and never applies to offset 0 or to three replicas without a holder. A firm request that waits for the tick, and an answer that says whether three witnesses keep the count. A log is covered before it goes dormant |
| 6 | `quorum/quorum.go`, `striped/place.go`; `internal/control/placement`, `controller/assess.go`, `controller/swap.go`; `internal/control/repair` | Choosing and replacing holders, retirement, the version's gate, and the default |
| 7 | `internal/engine/fastrule.go`, `status`, metrics, `docs/guarantees.md` | Remove the warnings about `fast`. Report a full ring and a segment without a holder. List the two limits |
| 8 | `test/sim`, `test/sim/planted`, `test/e2e` | One scenario and one planted bug for each mistake above. The audit's idea of a commit. `third_witness_test.go` under the new rule |

Then measure what nobody has: the ring's highest rate, the notices' cost in wake-ups, failovers, many logs, and a sequencer's link that must carry one more copy.
