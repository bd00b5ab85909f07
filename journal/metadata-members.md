# The metadata store's members

- **Question.** Which nodes are members of the embedded etcd, and who replaces one that is lost?
- **Answer.** A first start takes every initial member. After that the leader's node makes one change at a time, towards five voters on five nodes.
- **Status.** It stands. [Five members](#five-members-shrinking-and-what-safe-to-remove-means) came later, and so did [changes of address](new-addresses.md) without a restore.
- **Commits.** `7d9c5ed` keeps three voters, and `3db6679` grows to five.

## Founding, and replacing a member

etcd lets a member vote with whatever its disk holds, and replaces none by itself.

### The first start takes every initial member

An initial member with an empty directory cannot tell a first start from a lost disk. Nor can a majority: A may have lost its disk after
working with B, while C has never started. etcd's own check asks the peers, and goes ahead if none answers. So each empty
directory draws a ticket, and a cluster is founded only when all the initial members show one and none has a cluster. The hash of the
tickets is the cluster's identity and etcd's token. A directory whose ticket is not among them never starts a first member: it
has a live majority remove its old membership, and comes back as a learner.

A node once took up the cluster of a stranger that happened to listen at an initial member's address. It now checks the name too.

### One change at a time, by the leader's node

`plan` is a pure function, tested from every state of five nodes that has a live majority. etcd's strict check of changes is
off, since it refuses most of them for five seconds after any member connects.

- **Learner first, always, failed.** With the old member frozen, the learner's start asked it three questions and waited 10,
  7 and 7 s for them. The leader took the learner for lost, removed it and added it again, without end. A member that is down
  is now removed first, if there is a spare; one that is up goes only after its replacement votes. A learner on a live node
  gets an extra minute.
- **Removing a retiring member while another was briefly down** left no margin. The exhaustive test caught it.

Replacing a killed member under load took 0.8 to 1.0 s from its removal to its successor's promotion, in three cases. A wiped
initial member had its vote back 0.4 s after it was ready.

### Not solved

Removing first has a price, which `verify` met: a member that returns just after its removal is no help until it has been
promoted again. See [that journal](runs/verify.md#a-second-pair-of-eyes).

A majority of members cannot change address at once, except by a restore.

## Five members, shrinking, and what "safe to remove" means

How do the embedded etcd clusters come through a death during a restart, and when is a machine safe to remove? Five voters on five nodes, removal of an absent member even with no spare, and a wait that ends only on each voter's own word.

### The problem

With three voters, any two are a majority. A member that restarted while another was dead could not rule out that the two had decided something which its disk had
since lost, so it waited for `node vouch`, even on five nodes. And `retire --wait` returned as soon as a dead member had been removed, before its successor voted.

### What was chosen

- **The size follows the nodes**: five voters from five nodes on, and three below that. Four voters on four nodes would also survive a death during a restart, but no
  loss of two machines at once, where three voters and a spare survive half of those. Zones come first: nodes spread 3, 1, 1 keep three voters, since five would stop with the large zone.
- **An absent member is removed after `--repair-after`**, down to two voters, or [to four of five](bugs/store-shrinks-to-two.md). The price is that it is no fallback any more. A member that is up still goes only after its successor votes.
  For one that is down, adding first would gain nothing: four voters with one dead survive no further loss, and nor do two.
- **The open segment is replaced after 2 s** rather than `--repair-after`, since that costs one handover and gives nothing up.
- **A node that stops cleanly hurries both**, but only for machines that were down before it began to stop. Otherwise stopping a whole cluster at once would shrink it to whichever two were slowest.

### Changing members under a disk that may go back

A member reads its partners from the disk that is in question. Shrinking makes that dangerous: from two voters to three, and from four to three, a new pair becomes a majority.

| Option | Why not, or why |
|---|---|
| The witnesses report the configurations that they know, pending ones included | etcd does not show its unapplied entries, and a stale witness cannot be told from one that is ahead |
| Always assume that any one removal may have happened | Four voters would then need every witness, which undoes the shrinking |
| Announce the change first: each voter saves it, and the others keep a later count (chosen) | The member's own disk then suffices. A promotion waits until every voter is in touch or removed |

### Waiting

`status` collects problems, so a member that had not yet started looked like one with none. The waits now ask each voter for a linearizable read through its own member.
They fail at once only for what cannot pass by itself: too few nodes, or a log with fewer than three copies. For `status --wait` a node that is down may return, as in a
slow reboot. `retire --wait` does not count on one that has been away for `--repair-after`.

## The rules that keep a majority possible

- With five nodes, the metadata store and the `etcd` protocol have five voters each. No two are a majority, so a restarted member needs no confirmation from a dead one. A witness node makes four voters of three.
- With five nodes or more, all but one of a replica's witnesses can rule out a rollback. Without witnesses, an open segment is replaced as soon as one of its replicas has restarted, while the others can still say what it held.
- A voter is removed after `--repair-after`, and rejoins when it returns. It must catch up first, which takes longer while a log on `etcd` is busy. But one of three, or of the last four of five, stays a voter while it is down, until a spare replaces it or it is retired.
- A voter whose own ports are unreachable, on a node that answers, is replaced only if there is a spare.
- Of five voters, one that is told to stop while two are dead first has one of those removed, since its reboot would need their word. It waits up to 20 s for that, and then warns. Stopping five nodes in turn removes none.
