# The models

- **Question.** Are the seal and the handover right under every order of events?
- **Answer.** Spin finds no violation in small instances of three models. That of the prepared successor added five rules to its draft.
- **Status.** It stands. [spec/README.md](../spec/README.md) maps the models to the code.
- **Commits.** `a807fb4` has the first two models, and `4af2890` that of the prepared successor, with every design that it compares.

## The quorum loglet and the handover

The handover's bugs need two sealers, a late write and a restart in one particular order, which a
test seldom meets. So the protocol was written in Promela from its description, alongside the
code, and the code was then read against it. [spec/README.md](../spec/README.md) maps one to the other.

### Making it fit in `make test`

The budget was two minutes and 4 GB on two cores.

- **Two models, joined at the loglet's contract.** One model of everything was not tried: each
  half reaches ten million states alone.
- **No channels.** A message is state that its receiver may act on at any time or never. That
  allows more than a real network can do, and needs no queues in the state.
- **Drivers have no state.** Racing and timed-out compare-and-swaps are one set of proposed
  lengths, of which the store applies any one. That covers any number of drivers.
- **Several small runs.** Three segments, each with a checkpoint of two batches and two appends,
  hold in 12.6 million states, but take 1.7 GB. Two runs of under 4 million stand in for that
  one: one with the long checkpoint, and one with the two appends.

Spin 6.5.2, exhaustive, with no hash compaction and no partial-order reduction. Times include
compiling, two runs at once on two cores of a busy machine. All of `make spec` took 70 s.

| Model | Size | States | Time |
|---|---|--:|--:|
| quorum | 2 batches, 2 sealers | 10,173,904 | 23 s |
| quorum | 2 batches, 2 sealers, a member sealed from the start, an old disk | 6,265,923 | 13 s |
| quorum | 2 batches, two damaged disks | 6,125,968 | 15 s |
| quorum | 2 batches, restarts, an old disk | 4,699,730 | 20 s |
| quorum | 1 batch, 2 sealers, restarts, an old disk | 3,065,494 | 9 s |
| quorum | 3 batches | 2,264,971 | 6 s |
| quorum | 2 batches, failing writes | 419,531 | 3 s |
| handover | 2 segments, 3 tokens of 2 writers, a tail check | 12,475,082 | 18 s |
| handover | 3 segments of 2 appends, a checkpoint of 1 batch | 3,715,091 | 5 s |
| handover | 3 segments of 1 append, a checkpoint of 2 batches, a tail check | 3,413,659 | 7 s |

### What it caught

**In the protocol as designed, nothing.** To show that it could have, 26 mistakes are planted one
at a time, and each must break the promise that `spec/checks.txt` names for it. Each is found in
about a second, compiling included. Spin's report of unreached statements was also read, on small
runs: it lists only the ends of loops, faults that the run had switched off, and a failing assertion.

**The model missed the worst bug, and reading the code against it found it.** The first model
acknowledged each offset separately, and no write failed. In the code an acknowledgement stands
for all before it, and a write refused by a full disk can be followed by one that succeeds:

1. Batch k syncs on A. B's disk is full and refuses it. C is behind.
2. Space is freed, and B syncs and acknowledges k+1. The appender counts that for k too, and
   commits k with one copy.
3. A is lost. B and C are a sure majority, and seal at k.

A replica now acknowledges nothing after a failed write. The model has both facts, and finds the
old behaviour (`BUG_ACK_AFTER_FAILED_WRITE`) within 53,000 states.

The same reading found bugs where the model does not go, in making and deleting logs:

- A creation that timed out but won, and was then deleted by another client, was retried with the
  same identities. That opens a segment twice, and lets the old log's garbage take the new one's data.
- A deletion went ahead when its seal failed. If it was the deleting node that was cut off, the
  other side went on acknowledging appends to a log that was gone.

Both were fixed. They were found by reasoning, and not reproduced.

## Modelling the prepared successor

Can a log change its sequencer without waiting for the metadata store, and by which rules exactly? Yes. The drafted rules hold with five additions, and a design with one successor needs fewer rules than one with two.

Two earlier drafts of these rules looked right and lost acknowledged entries, so the model came before any code.
[The code](successor.md) follows its simplest variant. [spec/README.md](../spec/README.md#the-prepared-successor) has the rules and the model's limits.

Below, O is the open segment, P its planned successor and F the standby's. T is the boundary that a begin names. A begin is
*tentative* if O's sequencer handed T on with batches in flight, and otherwise *final*. To *end* a segment is to seal it, or to have its run close it.
The model needed nothing of `Seal` beyond the contract and its conformance suite.

### What the draft lacked

1. **The standby must acknowledge a planned successor before it is used** (`NO_ACK`), since it acts on a view of the chain that may be old.
2. **A deleted placement may seal as empty.** A standby that acts without the chain believes that (`DELETE_BEFORE_STANDBY`), and so does a
   restore (`TABLE_PROVES_NOTHING`). So deletions are ordered, and a batch written after the run began to answer proves that its begin stands.
3. **The chain alone must show readers nothing** (`CHAIN_SHOWS`), and confirm no begin (`CHAIN_CONFIRMS`). Both are safe until the chain has to be rebuilt from the disks.
4. **A begin displaces every planned successor that its standby has heard of** (`NAMES_ONLY_SEALED`), and skips empty predecessors (`NAMES_EMPTY`).
5. **An accepted loss keeps nothing beyond a published commit point** (`LOSS_KEEPS_SEALED_TAIL`), even of a segment that can be sealed.

The first half of the fourth was a mistake of mine that Spin found: my standby forgot a successor once the chain had dropped it. The others were
suspected while writing the model, and confirmed by it.

### The designs compared

| Design | Verdict | What it saves | What it costs |
|---|---|---|---|
| Two successors | Holds | A standby stays ready while a swap is prepared | The most rules |
| `PLANNED_FIRST`: record P only while there is no F, then a new F | Holds | The acknowledgement | A seal and a new placement for the standby at every swap |
| `ONE_SUCCESSOR` | Holds | The acknowledgement, the standby's second seal, the preference between begins, the order of deletions, and displacement | A swap first replaces the standby's successor. From that seal until a new one is recorded, a failure may have to go through the store |
| `DRAIN`: hand over once all is published | Holds | Tentative begins, and with them the old sequencer's word and the test of T | Appends wait for one more commit |
| `MARKER`: confirm a tentative begin by a seal, then a committed batch | Holds | The store, when the old sequencer dies during a swap | A second kind of confirmation |
| `RECORD_EARLY`: a standby records before its begin commits | Holds | Nothing that a client sees | The write must check that the chain still names the successor |

With `ONE_SUCCESSOR`, six of the planted mistakes have nothing left to break and the search holds with them: `IGNORES_PLANNED`, `NO_ACK`,
`ACK_AFTER_BEGIN`, `PREFERS_PLANNED`, `RECORD_BEFORE_COMMIT` and `NAMES_ONLY_SEALED`. `DELETE_BEFORE_STANDBY` needs a planned successor too. The model
says nothing of latency, so the choice of `DRAIN` needs a benchmark.

**The order of seals never matters.** A seal's tail covers all that will ever commit, so it says the same whenever it is taken. `RACES` lets every
decision use any tail that any seal or close has ever returned.

### The searches

Spin 6.5.2, exhaustive, with no hash compaction and no partial-order reduction. Unless it says otherwise, a search has four segments, successors
included, each of a begin and one more batch. Five allow two handovers with both successors in one of them, and six with both in each.

| Switches | States, two successors | States, one |
|---|--:|--:|
| `SEGMENTS=5` | 1,597,646 * | 2,164,986 * |
| `SEGMENTS=5 CLOSES=0 RACES` | 6,959,172 | 10,506,450 |
| `SEGMENTS=5 CLOSES=0 RESTORE` | 19,370,267 | 25,473,192 |
| `SEGMENTS=5 CLOSES=0 TRIM BACKGROUND` | 1,896,648 * |  |
| `SEGMENTS=5 LOST_DISKS` | 23,928,950 | 32,279,272 |
| `SEGMENTS=5 TAIL_CHECKS` | 29,619,242 | 41,944,178 |
| `SEGMENTS=5 TRIM BACKGROUND` | 10,482,573 | 19,439,867 |
| `SEGMENTS=6` | 58,033,642 |  |
| `SEGMENTS=6 CLOSES=0` | 7,889,698 | 11,932,284 |
| `BATCHES=3 MARKER` | 494,710 | 534,823 |
| `BATCHES=3 TRIM TABLE_PARTS` | 15,402,446 |  |
| `DRAIN TAIL_CHECKS RESTORE` |  | 5,057,820 |
| `LOST_DISKS` | 513,968 * |  |
| `LOST_DISKS RESTORE` | 5,178,953 |  |
| `LOST_DISKS TAIL_CHECKS` | 7,173,633 | 9,126,932 |
| `RACES` |  | 931,978 * |
| `RACES CHAIN_SHOWS BACKGROUND` | 788,695 * |  |
| `RACES DRAIN` | 453,918 |  |
| `RACES LOST_DISKS` | 9,181,721 | 11,562,736 |
| `RACES PLANNED_FIRST` | 671,104 |  |
| `RACES RECORD_EARLY` | 2,313,247 | 3,155,842 |
| `RACES RESTORE CLOSES=0` | 4,187,299 |  |
| `RACES TAIL_CHECKS` | 8,608,013 | 11,452,772 |
| `RACES TRIM BACKGROUND` | 2,115,881 |  |
| `RECORD_EARLY RESTORE` | 779,921 * |  |
| `TAIL_CHECKS` | 610,185 * |  |
| `TRIM RESTORE` | 1,377,610 * |  |
| `TRIM RESTORE BACKGROUND` |  | 1,901,515 |

All hold. `make spec` runs those with a star, and `spec/check.sh --long` the rest. The largest took 254 s, within 9 GB.

Progress is checked at the end of each run of the model, which proves something only if every run ends. The `terminates` lines search for
cycles, and a loop planted by hand was found. Four `GOAL` lines show that the model does reach a failover without the store, and the like.

The first version did not finish five segments in 1.9 GB. Two changes took four segments from 346,286 states to 34,832: the last segment does all its
work in one step, and dropped segments that can never publish are reset. The reset hid `RECORD_UNNAMED`, so it is off wherever such a segment can still matter.

### The counterexamples

Each is the shortest that a breadth-first search found, without the steps that play no part.

| Mistake | What happens |
|---|---|
| `IGNORES_PLANNED` | P answers an append at T. The standby ends O without looking at P, and F gives the same position to another entry. |
| `NO_ACK` | P is recorded after F, and answers an append. The standby has not heard of P, so it ends only O, and F gives the position again. |
| `ACK_AFTER_BEGIN` | F has begun and answered when P is recorded and acknowledged. O's sequencer has not noticed the seal, and hands the same T to P, which answers too. |
| `BEGIN_DURING_SEAL` | The standby writes begin(T) while the batch below T is still being repaired. The begin commits, and readers are sent to a batch that is not durable. |
| `RESUME_AFTER_HAND` | P answers an append at T. O's sequencer appends again, and since nobody has sealed O, that commits at the same position. |
| `NO_WAIT_FOR_OLD` | P's begin commits while O's last batch is in flight. P publishes, which covers a batch that may never be durable. |
| `MAJORITY_CONFIRMS` | O's last batch is on a majority but not reported committed, and P publishes. An outsider ends O below T and drops P, and the next segment reuses a position that was read. |
| `SEAL_CONFIRMS` | One seal of O returns T, and P publishes. An outsider ends O below T, as a second seal or a close may, and drops P. |
| `CHAIN_CONFIRMS` | An outsider's seal reaches T, so it keeps P, whose run then publishes on the chain's word. The chain is lost, and the restore's seal of O returns less and drops P. |
| `RESEND_BEFORE_BEGIN` | The standby's seal returns an entry that never committed, and it answers a resend of it at once. An outsider finds F empty and O shorter, and the position goes to another entry. |
| `TAIL_BEFORE_BEGIN` | The same, with a tail check as the answer. The tail that a client saw is cut back. |
| `TAIL_AFTER_HAND` | P answers an append. O is not sealed yet, so its `CheckOpen` succeeds, and its sequencer gives a tail below that append. |
| `TAIL_ONCE_CLOSED` | O's run closes for the standby, and F answers an append. O was never sealed, and its run gives the old tail. |
| `TAIL_WITHOUT_ROUND` | The standby seals O and publishes beyond what O's sequencer has. That sequencer answers from memory. |
| `COMMIT_WITHOUT_BOUNDARY` | O holds a batch beyond F's boundary. A reader whose chain still shows O open takes F's commit point for O's, and reads that batch in place of F's. |
| `RECORD_BEFORE_COMMIT` | P's run sends its record with its begin in flight. The standby finds P empty and answers from F, and then the record arrives and drops F. |
| `RECORD_BEFORE_OLD` | P's begin has committed and is recorded while O's last batch is in flight. The next segment publishes, on top of a batch that is not durable. |
| `RECORD_UNNAMED` | F's early record is delayed, while F is found empty and dropped and P answers an append. The record finds O still open, wins, and drops P. |
| `BACKGROUND_SEAL_EARLY` | The seal overtakes a batch in flight and returns less than T. Nothing is lost, but it ruins the swap and reports a false mismatch. |
| `REPLACE_UNSEALED` | P answers an append, and is replaced. O's sequencer hands T to the new successor, which gives the position again. |
| `TESTS_FINAL_BEGIN` | The standby's seal returns T, and F publishes. An outsider ends O lower, and drops F. |
| `KEEPS_TENTATIVE` | An outsider finds P's begin, and keeps it although O ended below T. The log now includes a batch that is not durable. |
| `PREFERS_PLANNED` | The standby finds P empty and answers from F. A later seal of P returns the begin that was in flight, and the outsider keeps P and drops F. |
| `CLOSE_COVERS_SUCCESSORS` | O's run closes for the standby, and F answers an append. An outsider gets the same close, takes it for the end of the log, and drops F unseen. |
| `WRITE_IGNORES_SUCCESSORS` | An outsider's view is from before P was recorded, and P has answered an append. Its write checks only that O is open, and drops P. |
| `TABLE_IS_BEGIN` | F holds a table as of an earlier point, and O goes on to publish more. An outsider takes the table for a begin, and ends O at that point. |
| `PART_IS_EMPTY` | O publishes an entry, and then part of a table. The standby takes O for empty, and gives the position again. |
| `TABLE_WITHOUT_FLIGHT` | P's table stops at what O had published. The batch in flight commits, and P would append its resend a second time. |
| `TABLE_PAST_END` | F's table includes a batch that lies beyond T. F would answer its resend as a duplicate, though it is not in the log. |
| `TABLE_BEFORE_ANSWER` | P writes a table behind its tentative begin, and O ends below T. An outsider takes the table for proof, and keeps P. |
| `TABLE_PROVES_NOTHING` | P is recorded, and O is trimmed. A restore tests P's begin against what is left of O, and drops P. |
| `TRIM_PAST_TABLE` | O is deleted when P has published only its begin. No later run can rebuild the table, so the log is stuck. |
| `TRIM_ON_SENT_TABLE` | O is deleted while P's copy of the table is in flight. P ends below that copy, and the log is stuck. |
| `TRIM_UNRECORDED` | O is deleted while the chain shows it open. An outsider's seal of O returns 0, and it drops P. The search held while P's table proved its begin, so this mistake turns that proof off too. |
| `DELETE_BEFORE_STANDBY` | P is recorded, which drops F unsealed, and later P is trimmed. The standby wakes with its old view, finds the deleted P empty, and answers appends from F. |
| `LOST_IS_EMPTY` | P answers an append, and then its disks and its run are lost. It is replaced as if empty, and the position is given again. |
| `LOSS_SKIPS_SEALS` | F is lost, and the operator's change leaves O unsealed. O's sequencer gives a tail below what the new segment has answered. |
| `LOSS_KEEPS_SEALED_TAIL` | F answers an append at T, and is lost. The operator's seal of O returns more than T, which shows another entry at that position. |
| `LOSS_WITHOUT_GAP` | O answers an append, and is lost with its run. The log goes on from an earlier commit point, and gives the position again. |
| `NAMES_EMPTY` | F's begin names O, which ended with no begin of its own. A restore cannot get from there to what came before O. |
| `NAMES_ONLY_SEALED` | P is found empty and dropped with its begin in flight, so the standby neither seals nor names it. A restore finds both begins, and keeps P, the higher, though F has answered. |
| `RESTORE_BY_BYTES` | A segment holds a batch beyond the boundary that its successor names. The restore takes that batch in, and the positions after it no longer match. |
| `RESTORE_KEEPS_TENTATIVE` | P's begin is on the disks, and O's last batch is not. The restored log has a hole. |
| `RESTORE_IGNORES_SILENT` | A segment that answered an append cannot be sealed. The restore goes on without it, and gives the position again. |
| `CHAIN_SHOWS` with `RESTORE` | An outsider's seal returns an entry that never committed, and a reader reads it by the chain. The chain is lost before the next begin commits, and the restore's seal returns less. |
| `CLOSES=0` with `LOST_DISKS` | The open segment's loglet dies under a live sequencer. Nobody can end the segment, and the log is stuck. |
