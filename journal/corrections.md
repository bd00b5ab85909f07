# Corrections

- **Question.** How does a database get past an entry that it cannot apply, or entries that the log has lost, with all replicas alike?
- **Answer.** One kind of entry, a correction, names positions that are left out. The state is what the log gives without them, and a replica that has applied any goes back and replays.
- **Status.** It stands. Replicas now [ask before they obey a correction that could change a verdict](verdicts.md).
- **Commits.** `389782d`.

## The problem

One entry of an unknown kind stopped every replica at every start. So did the gap that an accepted loss leaves. Both were reproduced on real processes, and neither had a way out.

## A record in the log comes after what it is about

A flag on each replica would be simpler, but a replica that is started without it diverges. A record in the log has the opposite trouble: a replica reaches the bad entry first.

- **Reading the log ahead at every start** finds all records in time, but doubles what every start reads for the sake of a rare event.
- **Waiting at the failed entry** needs `Apply` to leave a known state when it fails, which a panic does not. It also does nothing for a later version that applies the entry without failing.
- **Going back** covers both. It costs one more method, `Reset`, and nothing in the ordinary case. This was chosen.

A rule that voids a skip once some replica has passed the entry was considered, to protect against a slip. Whoever can append the bad entry can also append whatever would void its skip, so that protection
is in the command instead, and a correction can leave out anything: forged reports, or another correction.

## A loss is a skip that the replicas decide

The first design had a second kind of entry, which named the snapshot to go on from. That turned out to be the same statement as "leave out what is lost after that snapshot", so there is only one.

The choice could have been an operator's command. It was made automatic because the operator has already accepted the loss, and because the best state is usually in the memory of replicas that are
still running, which only they can save. A timer, `RecoveryDelay`, decided how long the others listened for them. It could not make replicas differ, since the first correction in the log binds all.

At first the furthest replica was not chosen if it was alone, which gave up writes that it had acknowledged. Three rounds of patches then had the others look for it, and each missed a case.
So [the choice is now always the operator's](bugs/lone-holder-taken-back.md), and the timer says only when to ask.

## The config database's revision

Adding a large constant, as etcd's `--bump-revision` does, fails at a second loss, which may take the record of the first with it. The new revision is a function of the correction's position instead,
since the log never gives a position twice. An expiry takes a revision for each lease, so the position is multiplied by the most leases in one command. That limit went from 1,000 to 100, which
keeps the revision after a lost tail near 2 × 10^14, within what a JSON number holds exactly.
