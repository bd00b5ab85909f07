# Writes that only one replica holds are taken back after a loss

Found in a review, a loss. **Fixed.**

- **How it showed.** After `log accept-loss`, a correction took acknowledged commands from a replica that still had them, and nobody was asked. That replica was (a) alone beyond the gap, where `db vouch` could not
  choose it, (b) alone inside it, (c) too far ahead of two that agreed, (d) in a tie from before the loss, or (e) paused, cut off or restarting for longer than `--recovery-delay`.
- **Cause.** Replicas waited only while two of them held lost commands, and said so. Otherwise a timer decided.
- **First fix.** No replica appends a correction while it, or another that is not outvoted, may be further on than what the correction keeps. A replica beyond the gap says where it is, and passes on its commands
  even to one that has none of the lost ones. It can be vouched for, and then writes one snapshot unconfirmed. Each replica remembers the named ones that reported on its last 64 checks, tells the others, saves the names beside each snapshot, and waits until those are heard.
- **Attack.** A tester of the clients found that a replica which lacked the others' snapshots gave up what those held, once the others were stopped: one with a new `--dir`, or the one inside a `db import` that was then refused.
  Now a replica waits if the log or its cursors tell of a further snapshot, one with no store decides nothing in a database that has any, and `db import` refuses a log with a gap.
- **Attack.** A review found that nobody waited for a replica without a `Config.Name`, for any in a database with no store, or for a new one whose reports were all lost.
  Now replicas wait whether or not they have names or stores, and each enrols in its store as it starts. One without a name says when it closes, since it can never return.
  A rehearsal that shared the store also replaced the live replicas' names there, so each cluster now has its own list too.
- **Third fix.** A new replica that had no store, another store, or one that was down, enrolled nowhere that the others look. They then went by the log's cursors too, which outlive its entries.
  They wait for a replica of each store that has a cursor. One that is enrolled in no such store proposes nothing until it has set a cursor of its own.
- **Attack.** A model testing the fix gave a new replica another store under the same cursor, by a wrong URL or an unmounted volume. One whose store has no sign of the replicas that it hears now sets a cursor too.
  A replica also deletes its cursor once it has enrolled after all.
- **What those left.** Another store under the same cursor still hid a replica if it was a copy of the others', as after `cp -r` of a `--dir`, or if the replica had heard of no other.

  And a restore that lacks two machines, or has only a backup, can lose a cursor. These two runs then look the same to every node and replica that is up:
  1. Replica A stops. The metadata is backed up. The cluster loses all its disks, and is restored. A starts.
  2. The same, but after the backup a new replica B, which cannot write to A's store, takes a write and is then cut off.

  B could write only to the cluster, and all of that is gone. In the first run A was documented to go on by itself, and in the second it must wait.
  A fix must give up one of two documented things: going on unasked after such a restore, or taking writes at a replica without the shared store.
  A model that tried to refute this found that it holds only for a restore from a backup alone. A cursor that three nodes saved would outlive two machines.
- **Fix.** Each of those fixes added a source of evidence, and the next tester took it away. No replica can prove that no other exists, so the timer no longer decides.
  Only a replica for which the operator has run `db vouch` appends a correction. The operator has just accepted the loss, and so is present.
  The replicas still pass on and save what they hold by themselves, and need no vouch if a snapshot reaches beyond the gap, since nothing is then given up.
  `db status` lists them, and names the command. The enrolments, the lists of names, the replicas' cursors and the memory of peers are deleted: 0.2.1 has them.
- **Attack.** A model testing that fix gave two replicas one name. `db status` listed only whichever spoke last, so it could advise a vouch that gave up what the other held.
  And one at the gap took a vouch that was meant for its namesake beyond the gap, unless that began its snapshot first. Now both are listed, and a replica ignores a vouch while it hears a further one of its name. See `replica/twins_test.go`.
- **Rejected.** Having every replica set a cursor leaves the restore from a backup. Letting a `SingleReplica` decide leaves its unmounted store, and commands from `Submit` that it never applied.
- **Upgrades.** A replica of 0.2.1 still has its timer. A newer one that it hears names a replica that never comes, which makes it wait for a vouch too.
  What 0.2.1 left in stores and cursors is ignored. It is not deleted, since replicas of 0.2.1 may still rely on it.
- **Tests.** All of `replica/gap_holders_test.go`. `TestAReplicaWaitsForANewOneWhoseEveryWordIsLost` has the lost cursors and the copied store. A test that used to rely on the timer now vouches only once all its replicas wait with one state, and fails on a correction before that.
  `TestChaos` fails if a loss takes a command from a replica with state on disk, and `verify` if a replica gives one up unasked.
- **Cost.** Every loss of a log's end needs one more command, even if the replicas hold all of it. They no longer name a replica that is absent, so the operator must know which there are.
  In return, no write waits for a cursor, and a nameless replica's `Close` does not wait for the log.
