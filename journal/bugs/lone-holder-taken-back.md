# Writes that only one replica holds are taken back after a loss

Found in a review, a loss. **Partly fixed.** It stays for a new replica that cannot write to the others' store, if the log loses all that it has said and it has no cursor of its own.

- **How it showed.** After `log accept-loss`, a correction took acknowledged commands from a replica that still had them, and nobody was asked. That replica was (a) alone beyond the gap, where `db vouch` could not
  choose it, (b) alone inside it, (c) too far ahead of two that agreed, (d) in a tie from before the loss, or (e) paused, cut off or restarting for longer than `--recovery-delay`.
- **Cause.** Replicas waited only while two of them held lost commands, and said so. Otherwise a timer decided.
- **Fix.** No replica appends a correction while it, or another that is not outvoted, may be further on than what the correction keeps. A replica beyond the gap says where it is, and passes on its commands
  even to one that has none of the lost ones. It can be vouched for, and then writes one snapshot unconfirmed. Each replica remembers the named ones that reported on its last 64 checks, tells the others, saves the names beside each snapshot, and waits until those are heard.
- **Attack.** A tester of the clients found that a replica which lacked the others' snapshots gave up what those held, once the others were stopped: one with a new `--dir`, or the one inside a `db import` that was then refused.
  Now a replica waits if the log or its cursors tell of a further snapshot, one with no store decides nothing in a database that has any, and `db import` refuses a log with a gap.
- **Attack.** A review found that nobody waited for a replica without a `Config.Name`, for any in a database with no store, or for a new one whose reports were all lost.
  Now replicas wait whether or not they have names or stores, and each enrols in its store as it starts. One without a name says when it closes, since it can never return.
  A rehearsal that shared the store also replaced the live replicas' names there, so each cluster now has its own list too: `TestARehearsalHidesNoLiveReplicaFromTheStoresList`.
- **Third fix.** A new replica that had no store, another store, or one that was down, enrolled nowhere that the others look. They now go by [the log's cursors](../../replica/flag.go) too, which outlive its entries.
  They wait for a replica of each store that has a cursor. One that is enrolled in no such store proposes nothing until it has set a cursor of its own.
- **Attack.** A model testing the fix gave a new replica another store under the same cursor, by a wrong URL or an unmounted volume. One whose store has no sign of the replicas that it hears now sets a cursor too.
  A replica also deletes its cursor once it has enrolled after all.
- **What is left.** Another store under the same cursor still hides a replica if it is a copy of the others', as after `cp -r` of a `--dir`, or if the replica has heard of no other. There was no time for that. Try having every replica set a cursor.

  And a restore that lacks two machines, or has only a backup, can lose a cursor. These two runs then look the same to every node and replica that is up:
  1. Replica A stops. The metadata is backed up. The cluster loses all its disks, and is restored. A starts.
  2. The same, but after the backup a new replica B, which cannot write to A's store, takes a write and is then cut off.

  B could write only to the cluster, and all of that is gone. In the first run A [must go on by itself](../../docs/replica.md#after-an-accepted-loss), and in the second it must wait.
  A fix must give up one of two documented things: going on unasked after such a restore, or taking writes at a replica without the shared store.
  A model that tried to refute this found that it holds only for a restore from a backup alone. A cursor that three nodes saved would outlive two machines.
- **Tests.** All of `replica/gap_holders_test.go`. `TestChaos` fails if a loss takes a command from a replica with state on disk, and `verify` if a replica gives one up unasked. `TestAReplicaWaitsForANewOneWhoseEveryWordIsLost` has the second run and the copied store as cases that are marked as expected to fail.
- **Cost.** After a loss, a database that lacks a replica waits for that one or for `db vouch`, and so does a lone replica that is not set to be the single one. So does a database with no store, or one whose nameless replica has died lately.
  Reports and the messages at a gap have new optional fields, a durable machine's applied position has its peers' names, and the store has the objects `replicas*` and `started-*`.
  A store that hangs delays a start by 5 s, and a log that is down delays a nameless replica's `Close` by 1 s.
  A loss also waits for `db vouch` beside the cursor of a replica that has gone, until that is deleted. The first write of a replica that is not enrolled needs the metadata store.
