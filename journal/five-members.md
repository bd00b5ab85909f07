# Five members, shrinking, and what "safe to remove" means

**Question.** How do the embedded etcd clusters come through a death during a restart, and when is a machine safe to remove?
**Answer.** Five voters on five nodes, removal of an absent member even with no spare, and a wait that ends only on each voter's own word.
**Commits.** `members: grow to five, shrink without a spare, and say truly when a machine can go`

## The problem

With three voters, any two are a majority. A member that restarted while another was dead could not rule out that the two had decided something which its disk had
since lost, so it waited for `node vouch`, even on five nodes. And `retire --wait` returned as soon as a dead member had been removed, before its successor voted.

## What was chosen

- **The size follows the nodes**: five voters from five nodes on, and three below that. Four voters on four nodes would also survive a death during a restart, but no
  loss of two machines at once, where three voters and a spare survive half of those. Zones come first: nodes spread 3, 1, 1 keep three voters, since five would stop with the large zone.
- **An absent member is removed after `--repair-after`**, down to two voters. The price is that it is no fallback any more. A member that is up still goes only after its successor votes.
  For one that is down, adding first would gain nothing: four voters with one dead survive no further loss, and nor do two.
- **The open segment is replaced after 2 s** rather than `--repair-after`, since that costs one handover and gives nothing up.
- **A node that stops cleanly hurries both**, but only for machines that were down before it began to stop. Otherwise stopping a whole cluster at once would shrink it to whichever two were slowest.

## Changing members under a disk that may go back

A member reads its partners from the disk that is in doubt. Shrinking makes that dangerous: from two voters to three, and from four to three, a new pair becomes a majority.

| Option | Why not, or why |
|---|---|
| The witnesses report the configurations that they know, pending ones included | etcd does not show its unapplied entries, and a stale witness cannot be told from one that is ahead |
| Always assume that any one removal may have happened | Four voters would then need every witness, which undoes the shrinking |
| Announce the change first: each voter saves it, and the others keep a later count (chosen) | The member's own disk then suffices. A promotion waits until every voter is in touch or removed |

## Waiting

`status` collects problems, so a member that had not yet started looked like one with none. The waits now ask each voter for a linearizable read through its own member.
They fail at once only for what cannot pass by itself: too few nodes, or a log with fewer than three copies. For `status --wait` a node that is down may return, as in a
slow reboot. `retire --wait` does not count on one that has been away for `--repair-after`.
