# A quorum of witnesses

- **Question.** How can a replica be vouched for when it restarts just as the other replica of its majority dies?
- **Answer.** On five nodes or more it acknowledges only while two others keep its count, so all but one of them can vouch for it.
- **Status.** It stands, but an append that only a majority has [waits for a count from after its sync](commit-rule.md). The choice below [lost entries](bugs/disk-loses-last-writes.md), even on a quiet log.
- **Commits.** `4ba0601`.

## The problem

A rack loses power: the sequencer never returns, and a replica reboots. To the other nodes that looks exactly like a cut, during which the two acknowledged more, and
after which the replica's disk went back. Five metadata members do not help, since a segment has three replicas. No evidence after the fact can tell the two scenarios apart,
so the second must be made impossible: two nodes alone must not acknowledge.

## What was considered

| Option | Why not, or why |
|---|---|
| Commit only when a third node has received the batch | No window at all, but a message more for each batch, and the slowest replica is back in the append's latency |
| A lease: acknowledge for 500 ms after a count that two witnesses keep | An append just after a cut is acknowledged and can be lost, which the rollback test on real processes does |
| Always wait for a witnessed count | Two fsyncs in a row for every append |
| Wait while quiet, and use the count of the tick before last while busy (chosen) | A quiet log has no window. A busy one has at most two ticks, of the kind that the guarantees already listed |

The cost in latency has not been measured. By construction it is a message and a witness's fsync for a replica with at most 8 appends in a tick, and nothing for a busier one.

## Who the witnesses are

All other nodes that have not been given up. A small fixed set was the first idea, but the loss of a zone can take three of four, and would then stop a log whose
majorities are alive. For the same reason a metadata member stays a witness while it has its seat, and there are none while the store has three voters.

The set is recorded on the disk that is in question, so changing it needs care. [The model](../spec/witness.pml) has 1.6 million states, and breaks without each of these:

- The former witnesses stay in force until two of them keep a count that names the new ones, and changes do not overlap.
- A witness answers only once the count is on its disk, and one with another disk is absent.
- Each run is judged by its own last set. Otherwise a disk that had gone back could drop the two who know better, restart, and be vouched for.

Two ways to get stuck came from reading. When the store goes from four voters to three, a death just afterwards would leave two nodes unable to give up their witnesses, so
they give them up first. My first version did so for a fixed 8 s, and the first run of `verify --faults combination` met a death during a restart in those
seconds, after the store had grown again. The member's own configuration now decides. And a node that was cut off while its witnesses were replaced can never finish the change, so it begins a new run.

## Checking

The simulator holds a combination of losses, crashes and deploys in place in about one seed of eleven. A sweep of 1,000 such seeds found no outage. In a sweep of
2,000 seeds of all kinds, a log served through a loss during a restart in 83, waited in one of the listed cases in 24, and took at most 2.67 s.
With the quorum taken out, seed 173 broke *no outage*. The planted bugs that make vouching too lax are caught by the model and by scenarios, and not by 200 random seeds,
which never combine a cut of just the right nodes with a rollback.

## What it does not do

Four nodes have three voters, so two of them may be all the majorities and must serve alone. They get no quorum of witnesses.

## Two outages that `verify` found

Both came from `--faults combination` at 150,000 appends a second, where `--repair-after` is 1 s. The question for each was whether any protocol could have ruled out a rollback.

**Seed 30017: one node was cut off, two restarted, and nobody could vouch for one of them. One could have.** With two nodes away the store shrinks to three voters, and those give up their witnesses.
From then on such a node could have acknowledged appends together with the node that is cut off, in any open segment that the two still shared. After its restart only that node could say otherwise.
The run's evidence was not kept, so this is inferred. But `TestAReplicaThatRestartsAfterTheStoreHasShrunkNeedsNoOperator` gives the same message and the same endless wait.

Two guesses at a reproduction passed on the old code. With one stripe, a replica that went down first attests for the one that restarts, and a segment that keeps its majority is replaced before the store has shrunk.
It takes a segment that cannot be replaced while one of its groups still has a replica that ran all along, which a striped one whose sequencer is lost provides. Under load a slow handover would do as well.

| Option | Why not, or why |
|---|---|
| Keep four voters until no open segment names an absent node | One stuck log would keep the store from shrinking and from taking in a spare, and a third loss would then need a restore |
| Begin a new run on giving up the witnesses | All three remaining nodes would restart at once |
| Seal those copies first, and record that with the count (chosen) | A disk from after the record has all that was acknowledged in them, and one from before it still names the witnesses. A segment that still works pays with a handover that was due anyway |

**Seeds 31016 and 51031: the `etcd` protocol had no majority after a second loss.** This needs no doubt about any disk. With one node lost and two away for over a second, the protocol shrinks to two voters, and the two that return
are learners until they have caught up with a busy log. `verify` took the second node after 4 s, whoever voted by then. Two voters need both, as the guarantees said of the store and now say of this protocol too.
`verify` now waits for a third voter, and fails if none comes. This too is inferred from the code, since the runs' evidence is gone. Two and a half minutes of that fault on `etcd` at 20,000 appends a second did not bring it back.
