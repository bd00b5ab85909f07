# Writes that are on their way together take the config database past its quota

A3.4, a broken promise. **Partly fixed.** It stays for writes at different replicas. A whole fix lost data, and was undone.

- **How it showed.** With `--quota 1MiB`, 32 puts of 256 KiB at the same moment all succeed. Later ones are refused, and nothing is lost.
- **Cause.** A replica compares a request with the live data as it last measured that, before the request goes to the log. It saw neither its own writes that are on their way nor those of other replicas.
  So each could add what it had in flight, and what it took in 50 ms. etcd too applies the writes that are in flight when its quota is reached.
- **Fix.** A replica counts its own writes from before it proposes them until it has measured their effect, those that were given up too. A write that fits only without them waits for them, since they may add nothing.
  That changes no command's verdict. Each replica can still fill the room that it sees, so three can take three times what was left.
- **Tried.** Each write carried the most live bytes that leave room for it, and every replica checked that as it applied the command. That was exact, and was in no release.
- **Attack.** A tester of the fixes lost or skipped one large delete, and 27 were left of the 100 acknowledged puts behind it. The replay judged them again, against a state that still had the deleted data.
  To waive the check in such a replay was tried too. Then the writes that had been refused take effect, and can replace acknowledged values. The log does not say which verdict a command had, so the check was taken out.
- **Left to try.** Put each refusal in the log before its caller hears of it, and have a replay read ahead for those. Or judge a write only by the sizes of the commands between its proposer's position and its own, which snapshots would have to keep.
  The second was rejected on paper: a skip of one of those commands changes the verdict too. A third way is to append only at the tail that the replica has applied. That needs no verdict, but is exact only if all writes do so, one at a time.
- **Tests.** `TestWritesAtTheSameMomentAtOneReplicaDoNotPassTheQuota` and `TestWritesThatAreGivenUpCountUntilTheyLand`, in `configdb`. `TestWritesAtTheSameMomentDoNotPassTheQuota` has two replicas, and is marked as expected to fail. `TestASkipChangesNoVerdictOfTheQuota` fails with either attempt.
- **Cost.** Close to the quota a replica has fewer writes in flight, down to one: within 1% of it, overwrites ran at 3,800 a second against 8,600, in one run each. After writes that were given up it sends an empty command.
