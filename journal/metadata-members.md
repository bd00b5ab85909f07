# Keeping the metadata store seated

etcd lets a member vote with whatever its disk holds, and replaces none by itself.

## The first start takes every founder

A founder with an empty folder cannot tell a first start from a lost disk. Nor can a majority: A may have lost its disk after
working with B, while C has never started. etcd's own check asks the peers, and goes ahead if none answers. So each empty
folder draws a ticket, and a cluster is founded only when all the founders show one and none has a cluster. The hash of the
tickets is the cluster's identity and etcd's token. A folder whose ticket is not among them never starts a first member: it
has a live majority remove its old seat, and comes back as a learner.

A node once took up the cluster of a stranger that happened to listen at a founder's address. It now checks the name too.

## One change at a time, by the leader's node

`plan` is a pure function, tested from every state of five nodes that has a live majority. etcd's strict check of changes is
off, since it refuses most of them for five seconds after any member connects.

- **Learner first, always, failed.** With the old member frozen, the learner's start asked it three questions and waited 10,
  7 and 7 s for them. The leader took the learner for lost, removed it and added it again, without end. A member that is down
  is now removed first, if there is a spare; one that is up goes only after its replacement votes. A learner on a live node
  gets an extra minute.
- **Removing a retiring member while another was briefly down** left no margin. The exhaustive test caught it.

Replacing a killed member under load took 0.8 to 1.0 s from its removal to its successor's promotion, in three cases. A wiped
founder had its vote back 0.4 s after it was ready.

## Not solved

Removing first has a price, which `verify` met: a member that returns just after its removal is no help until it has been
promoted again. See [that journal](runs/verify.md#a-second-pair-of-eyes).

The leader judges a member by its node. One that fails says so and gives up its seat, but one whose etcd ports alone are cut
off keeps it. A majority of members cannot change address at once, except by a restore.
