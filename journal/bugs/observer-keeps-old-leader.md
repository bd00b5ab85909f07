# An observer at a replica that is cut off keeps the old leader

DB13, a wrong answer. **Fixed.**

- **How it showed.** `Election.Observe` stayed open and silent while the others elected a new leader, even `WithRequireLeader`.
- **Cause.** It ran on an in-process client, which resumed its watch on the same replica for ever. That client's one stream had the metadata of
  whoever came first.
- **Fix.** `Observe`, and a `Lock` or `Campaign` that waits, end when a watch would: with `ErrNoLeader` or `Unavailable` once the replica is cut off,
  and when it distrusts its state. See `DB.follow` in `configdb/queue.go`.
- **Tests.** `TestAnObserverOfAnElectionHearsThatItsReplicaIsCutOff`, in `configdb`.
- **Cost.** A caller that waits at a replica which is cut off gets an error and must call again, where it used to wait the cut out.
