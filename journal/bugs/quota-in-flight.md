# Writes that are on their way together take the config database past its quota

A3.4, a broken promise. **Open.** A fix lost data, and was undone.

- **How it showed.** With `--quota 1MiB`, 32 puts of 256 KiB at the same moment all succeed. Later ones are refused, and nothing is lost.
- **Cause.** A replica compares a request with the live data as it last measured that, before the request goes to the log. It sees neither its own writes that are on their way nor those of other replicas.
  So each can add what it has in flight, and what it takes in 50 ms. etcd too applies the writes that are in flight when its quota is reached.
- **Tried.** Each write carried the most live bytes that leave room for it, and every replica checked that as it applied the command. That was exact, and was in no release.
- **Attack.** A tester of the fixes lost or skipped one large delete, and 27 were left of the 100 acknowledged puts behind it. The replay judged them again, against a state that still had the deleted data.
  To waive the check in such a replay was tried too. Then the writes that had been refused take effect, and can replace acknowledged values. The log does not say which verdict a command had, so the check was taken out.
- **Left to try.** Put each refusal in the log before its caller hears of it, and have a replay read ahead for those. Or judge a write only by the sizes of the commands between its proposer's position and its own, which snapshots would have to keep.
- **Tests.** `TestWritesAtTheSameMomentDoNotPassTheQuota`, in `configdb`, is marked as expected to fail. `TestASkipChangesNoVerdictOfTheQuota` fails with either attempt.
