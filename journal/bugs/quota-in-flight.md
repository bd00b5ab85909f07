# Writes that are on their way together take the config database past its quota

A3.4, a broken promise. **Open.**

- **How it showed.** With `--quota 1MiB`, 32 puts of 256 KiB at the same moment all succeed. Later ones are refused, and nothing is lost.
- **Cause.** A replica compares a request with the live data as it last measured that, before the request goes to the log. It sees neither its own writes that are on their way nor those of other replicas.
  So each can add what it has in flight, and what it takes in 50 ms. etcd too applies the writes that are in flight when its quota is reached.
- **Left to try.** Only a check where the command is applied is exact, with the proposer's quota in the command. A replica of 0.1.0 would stop on such a command, or ignore the quota and diverge.
  That would end rolling upgrades, which is worse than the bug. It needs one release that understands the command, and a later one that sends it.
- **Tests.** `TestWritesAtTheSameMomentDoNotPassTheQuota`, in `configdb`, is marked as expected to fail.
