# Writes that are on their way together take the config database past its quota

A3.4, a broken promise. **Fixed.**

- **How it showed.** With `--quota 1MiB`, 32 puts of 256 KiB at the same moment all succeeded. Later ones were refused, and nothing was lost.
- **Cause.** A replica compared a request with the live data as it last measured that, before the request went to the log. It saw neither its own writes that were on their way nor those of other replicas.
- **Fix.** A write that may add data carries a condition: the most live bytes that leave room for it under its proposer's quota. Every replica checks that as it applies the command, so all decide alike, whatever their own quotas.
  A replica of 0.1.0 would stop on such a command. So reports now say which commands their replica knows, and the condition is left out while an older one has reported on any of the last 64 checks.
- **Tests.** `TestWritesAtTheSameMomentDoNotPassTheQuota` and `TestNoCommandHasAConditionWhileAReplicaWouldStopOnIt`, in `configdb`.
- **Cost.** Nine bytes for each such command, in a new format. Until the last replica is upgraded, the quota can be passed as before. A replica of 0.1.0 that comes back after 64 checks stops with "needs a newer version".
