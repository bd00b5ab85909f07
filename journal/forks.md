# Telling a reader that it is beyond a fork

## The problem

A restore cannot know what none of its inputs knows. If [every disk is an older copy](bugs/older-disks-miss-archive.md), or [a restored cluster is lost without a trace](bugs/two-restores-one-position.md), the log gives out positions again.
A follower that had read "forgotten" at position 1 resumed at position 2, and got the entry that followed "other". It had mixed two logs, with no error.
The reader is then the only witness of the later history, so it must bring the evidence.

## The options

Only the last was built. The others were turned down on paper.

| The reader sends | Result |
|---|---|
| Nothing, and stops when the cluster's ID changes | Stops every follower after every restore, though most restores lose nothing |
| The ID of the cluster that it last read from | The node needs each ancestor's fork position, in chains, manifests and archives. A reader of an unknown history must be refused even if it read only older entries. Copies that are started without a restore keep the ID |
| A hash of its last entry | Equal entries are common, and each resumed read would cost a lookup |
| **The ID of the segment that has its last entry** | Chosen. Nothing new is stored, and the check is a binary search in the chain |

A segment has one sequencer and a random ID, and a restored log goes on in a new segment. So a position and a segment's ID name one entry and the history that led to it, as an index and a term do in Raft.
A client keeps one number and sends it back. The node does all the judging.

## The hard cases

- **A follower that is ahead of its node** is usual after a failover. It gets its first response at once, and the check comes before its first entry.
  If the node has not caught up in half a second it checks the tail, so that a reader beyond a shorter log is told without waiting for appends.
- **A follower of an idle log** has had no entry. An empty response gives it the ID.
- **A reader at the trim point** may name a segment that the chain has dropped. The chain's head keeps its ID. Taking that from the next segment's description [was wrong for an idle log](bugs/false-fork-at-trim-point.md).
- **A log that is being rebuilt** may yet find the segment, so the reader is asked to try again.
- **Stripes** are asked for before the entry that precedes them has come. The node says which segment that entry is in, and the client goes back to one stream if it had another.
- **A database's replica** could answer a linearizable read before its follower has reconnected. It makes the check whenever a tail check names a new cluster.

## What it cannot do

A bare position has no protection, and a stored cursor is one. A reader whose position is trimmed or lost learns of the fork [by a mark in the restored log's IDs](bugs/gap-hides-fork.md).
If the log has never heard of the reader's segment, the node cannot say where the two parted.

The tests are the files named `fork_test.go` in `test/e2e` and `client`, and `test_fork.py`.

The log cannot tell whether a position has been given out again after a restore or promotion before 0.2.1, or after a restore that found no record of an earlier one. It then says `FORKED` in place of `TRIMMED` or `LOST`.
