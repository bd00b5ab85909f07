# Planted bugs

- **Question.** Can the checks fail, and which of them catches which mistake?
- **Answer.** Bugs are put into the code one at a time, by a build overlay, and each must be caught.
- **Status.** It stands. The tables are of the runs that they describe, and `make planted` has the present list.
- **Commits.** `88788f7` and `42661c2`.

A check that has never failed may be unable to. `make planted` puts well over a hundred bugs into the code, one at a time, and runs each net
against each. A bug is an exact replacement in a build overlay (`test/sim/planted/bugs.go`), so none is ever in the tree, and
one that no longer fits the code fails the target. So does one that only the model catches.

- **Model** is the same mistake made in `spec/`, where it has one, and the promise that Spin finds broken.
- **Seeds** is the first failure seen among 500 of the simulator's. *Audit* is an invariant checked from inside, and *a panic* is
  one of the code's own assertions, or a crash.
- **Scenarios** counts the scripted tests that fail.
- **`verify`** ran real processes for 20 s with one seed, on a machine that was badly overloaded. A longer run would catch more.

| Bug | Model | Seeds | Scenarios | `verify` |
|---|---|---|---|---|
| `no-sync` | durable | seed 1, audit | 39 | missed |
| `ack-before-sync` | durable | seed 1, audit | 39 | no ghost after a seal |
| `ack-after-failed-write` | durable | missed | 1 | missed |
| `seal-checked-on-receipt` | fixed position | seed 1, audit | 3 | tail covers |
| `restart-forgets-seal` | tail covers | seed 353, audit | 1 | missed |
| `repair-acknowledges` | fixed position | missed | 1 | missed |
| `minority-commits` | – | seed 4, audit | 7 | no silent drop |
| `no-repair` | durable | seed 4, audit | 8 | missed |
| `repair-commits-tail` | durable | missed | 1 | missed |
| `lowest-tail` | fixed position | seed 1, audit | 13 | linearizable |
| `minority-decides` | fixed position | seed 1, audit | 6 | no ghost after a seal |
| `old-disk-counts` | fixed position | missed | 1 | missed |
| `empty-disk-counts` | fixed position | seed 73, audit | 2 | missed |
| `stripes-end-at-last-batch` | – | seed 45, audit | missed | missed |
| `half-a-checkpoint-kept` | at most once | missed | 1 | missed |
| `close-does-not-stop` | fixed position | seed 333, a panic | 1 | missed |
| `tail-from-memory` | tail covers | seed 56, tail covers | 3 | missed |
| `tail-from-earlier-round` | tail covers | missed | 1 | missed |
| `tail-after-close` | tail covers | missed | 1 | missed |
| `gateway-shares-earlier-tail` | – | seed 125, tail covers | 1 | tail covers |
| `read-uncommitted` | readers agree | seed 1, tail covers | missed | at most once |
| `read-past-the-end` | readers agree | seed 1, readers agree | 3 | reads finish |
| `trim-stops-a-reader-at-its-point` | – | seed 312, honest errors | 1 | missed |
| `writers-lost-in-swap` | at most once | seed 1, audit | 38 | no silent drop |
| `duplicate-answered-at-once` | no silent drop | seed 12, tail covers | 1 | missed |
| `any-sequence-lands` | writer order | seed 62, service resumes | missed | no silent drop |
| `forgotten-writer-is-new` | – | seed 1, honest errors | 1 | missed |
| `swap-ignores-the-version` | – | seed 1, a panic | missed | no ghost after a seal |
| `hint-skips-a-version` | – | seed 1, audit | 1 | linearizable |
| `restart-resumes-segment` | fixed position | seed 2, a panic | 6 | missed |
| `trim-drops-the-last-checkpoint` | – | seed 15, a panic | missed | missed |
| `late-sealer-panics` | – | missed | 1 | missed |
| `deletion-does-not-seal` | – | missed | 1 | missed |
| `switch-before-the-copy` | – | seed 11, audit | missed | missed |
| `repair-waits-for-ever` | – | missed | 1 | missed |
| `late-copy-leaks` | – | missed | 1 | missed |
| `move-ignores-the-version` | – | seed 359, audit | missed | missed |
| `kept-copies-are-condemned` | – | seed 5, audit | 1 | missed |

The seeds caught 27, the scenarios 31, and `verify` 12. Of the bugs in the code, 11 were caught only by a scenario and 4 only by seeds,
so neither replaces the other. The model caught all 23 that it has twins of. `verify` cannot see a missing sync or a skipped
repair without a power cut.

## Writers and clients

These were run after the deduplication table was replaced, without the model. The simulator does not run the Go client, so only `verify` can catch the last three.

| Bug | Seeds | Scenarios | `verify` |
|---|---|---|---|
| `any-sequence-lands` | seed 12, audit | 1 | reads finish |
| `forgotten-writer-is-new` | seed 23, at most once | 1 | at most once |
| `busy-writers-evict-answers` | seed 2, audit | 3 | no silent drop |
| `full-table-evicts-writers` | seed 1, audit | 1 | no silent drop |
| `pipeline-goes-on` | seed 3, pipeline stops | 1 | pipeline stops |
| `stop-is-not-in-the-table` | seed 3, pipeline stops | 1 | honest errors |
| `epoch-outlives-its-log` | missed | missed | honest errors |
| `idle-writer-keeps-its-epoch` | missed | missed | no silent drop |
| `unresolved-append-goes-to-the-next-log` | missed | missed | at most once |

At first the scenarios and `verify` missed `forgotten-writer-is-new`, and `verify` missed `full-table-evicts-writers`. The scenario's writer's epoch was zero,
which expires in any case, and `verify` never paused before a retry. Those two rows are from after both were fixed.

## The prepared successor

These had 200 seeds and no `verify`. The last four are bugs that a review found in the handover and the rebuild, put back. They and the two
marked rows were run against the new scenarios alone.

| Bug | Model | Seeds | Scenarios |
|---|---|---|---|
| `close-does-not-stop` | fixed position | seed 4, audit | 3 |
| `successor-replaced-unsealed` | fixed position | seed 12, service resumes | 7 |
| `lost-successor-is-empty` | fixed position | missed | 1 |
| `begin-is-dropped` | fixed position | seed 12, audit | 4 |
| `write-ignores-the-successor` | fixed position | seed 42, audit | 1 |
| `record-ignores-the-successor` * | fixed position | missed | 1 |
| `handover-shown-before-begin` | fixed position | seed 1, audit | 92 |
| `tail-before-begin` | fixed position | seed 188, audit | missed |
| `begin-during-seal` | durable | seed 12, audit | 2 |
| `table-past-the-end` * | no silent drop | missed | 2 |
| `part-of-a-checkpoint-is-empty` | fixed position | missed | 1 |
| `part-of-a-checkpoint-is-whole` | – | missed | 1 |
| `loss-keeps-what-is-contested` | fixed position | missed | 1 |
| `chain-asks-no-successor` | – | seed 42, no ghost after a seal | 1 |
| `loss-hides-the-next-handover` | – | – | 3 |
| `table-crosses-a-gap` | – | – | 1 |
| `sweep-deletes-a-successor` | – | – | 1 |
| `version-outlives-a-rebuild` | – | – | 1 |

The two marked bugs at first got through the seeds and the scenarios. Each needs a takeover whose begin stalls, and then a second attempt that ends
the same segment differently. They have scenarios now. The seeds accept a loss only after a restore, so they never give up a successor.

## All of them at once

With `-quick` a bug stops at the first check that catches it, so the 108 bugs outside the databases could all be run again. Thirty seeds and the scenarios caught 96.
Of the other twelve, 500 seeds and the scenarios caught five, and five are in code that only `verify` runs, which caught each. Two got through:

- `rebuild-revives-a-deleted-log` had been left to the seeds, and a change in their timing lost it. It has a scenario now.
- `tail-before-begin` had become almost harmless, because a gateway sends a tail check only to a segment that the chain shows. It now breaks that too, as the model's twin does, and has a scenario.

The [mix-ups](mix-ups.md) are faults of `verify` now, and the [slips](slips.md) are in the seeds.

| Bug | Caught by |
|---|---|
| `node-runs-on-anothers-segments` | `swap-volumes`: reads finish |
| `member-runs-on-anothers-data` | `copy-member`: reads finish |
| `node-runs-on-a-namesakes-segments`, `any-backup-is-restored`, `any-cluster-deletes-in-an-archive` | `rehearsal`: stays readable |
| `snapshot-store-is-shared` | `TestChaos`: service resumes |
| `raised-limit-still-trims`, `cancelled-trim-goes-on` | Seeds 41 and 16: stays readable |
| The eleven from [the failing seeds](restore-seeds.md) | A scenario each |

`rehearsal` at first missed the deletion in the archive, because the log was trimmed past those segments before anyone read them again. It now holds the log with a cursor and reads it back.
`copy-member` at first froze the donor, which cost that node its seat. The victim was then a second fault, and lost the store of a four-node cluster, as the guarantees say it may.

## After the fixes for 0.1.0

All 220 were planted again at `f82e783`, on four cores. A full `make planted` would have taken a day there, so this was a shortened run of the same overlays. Each bug stopped at the first check that caught it.
It got the scenarios that reach its lines, but for the slowest, and ten seeds. The models were left out. **Each bug is caught, 14 of them by a test that was written or tightened for it.**
Five were rewritten afterwards, to fit changed code. Four of those were caught again, and `successor-starts-with-a-small-window` has not been run in its new form.

| Caught by | Bugs |
|---|--:|
| A scenario | 164 |
| One of ten seeds | 11 |
| `verify` | 4 |
| `TestChaos`, with the promise that it breaks | 11 |
| A test that its package already had | 16 |
| A new or stricter test | 14 |

Twelve of the 14 had got through all of that. More seeds might have caught some of them, and were not tried. Two more, and three of the 16, had failed `verify` for a reason that a starved machine gives too, so that was not counted.

| Bugs | What catches them now |
|---|---|
| `failed-takeover-keeps-its-appends`, `idle-successor-takes-appends` | Their scenario counts the standby's answers. [Fingerprints](bugs/late-retry-lands-twice.md) now stop the duplicate that it looked for |
| `extents-settled-during-a-restore` | Its scenario also asks the disk |
| `a-swap-is-not-tried-first`, `restored-log-is-trimmed-unconfirmed` | A new scenario each |
| `skip-is-not-found` | `TestAReplicaThatFailsOnAnEntryFindsASkipThatHasJustCome`. `make planted` now tries that package's other tests if `TestChaos` misses |
| `epoch-outlives-its-log`, `part-put-back-unnoticed`, `hedges-go-to-busy-stripe-servers`, `raised-limit-still-trims`, `cancelled-trim-goes-on`, `age-from-the-sealers-clock`, `node-runs-on-anothers-segments`, `etcd-member-keeps-its-membership-on-an-older-disk` | A new test in the package that has the bug |

The run also showed that `make planted` took the quoted failure of a test that is marked as expected to fail for a catch, so any bug in `configdb` would have passed for caught. It no longer does.

## Once more, at `5228412`

**`make planted` has not been run in full on this code.** It was started on eight cores that had other work, and stopped after 17 minutes. By then the simulator had passed every scenario and 500 seeds with no bug planted, and two bugs were done.
Those took one and three minutes, since they fail every scenario at once. The third had taken nearly seven when it was stopped. At that pace all would take about a day.

So each of the 220 was again given to the check that had caught it last time, and traced if that missed. The models were left out: `make spec` runs their twins. **One got through, and has a new scenario.**

| Caught by | Bugs |
|---|--:|
| A scenario | 166 |
| One of 20 seeds | 11 |
| `verify` | 6 |
| `TestChaos`, with the promise that it breaks | 11 |
| Another test of its package | 25 |
| The new scenario | 1 |

| Bug | What had changed |
|---|---|
| `loss-keeps-what-is-contested` | Its scenario and its package's tests missed it, and no others were tried. The scenario's successor is now on the only node with the contested batch, so that could not be read anyway. `TestASecondAcceptedLossKeepsNoBatchThatTheSuccessorLeftOutThoughItCanBeRead` catches it |
| `saturation-is-blamed-on-the-sequencer` | The scenario that had caught it by chance no longer does. Two others do, such as `TestALoadThatIsTooMuchForAnyLinkMovesNothing` |
| `readers-take-the-whole-link` | Its scenario no longer catches it. A test of `headroom` does |
| `restore-forgets-the-last-commit-points` | Likewise. Sixteen other scenarios catch it, and so do seeds with restores |
| `member-has-no-floor`, `member-runs-on-anothers-data`, `etcd-member-keeps-its-membership-on-an-older-disk` | 20 s of `verify` missed them. Their packages' tests catch them |

## Holes that this closed

The first round had 32 bugs, and four got through both 2,000 seeds and the scenarios.

- `ack-after-failed-write` needs a disk that fills and frees between two batches, and the first error lost. It has a scenario now.
- `repair-commits-tail` does no harm with three replicas here, where one repaired copy makes a majority. Its scenario has five.
- `tail-from-earlier-round` had a scenario that could not fail: both checks went through one gateway, which asks one question at a
  time. They now go through two.
- The fourth deleted a proposed segment whenever it was not the open one. We think it is no bug: the proposer never opened that
  segment, so if it won it was sealed empty. It was removed.

## What is still thin

A bug that only one scenario catches is guarded against that one interleaving. The random seeds seldom have two sealers find
different tails, or a late answer meet a later question.
