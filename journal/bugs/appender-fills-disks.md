# One principal's appends fill the disks, and every log's appends are refused

A4.3, access. **Partly fixed.** A flood can still stop a log of five replicas.

- **How it showed.** It was a known limit, though [SECURITY.md](../../SECURITY.md) calls it a vulnerability if a client keeps a node from serving other principals.
  Whoever might append to one log could go on until the disks were down to their reserve. All logs then refused appends until something was trimmed. Reads went on, and nothing was lost.
- **Cause.** The logs share the disks, and nothing limited a log's or a principal's bytes. `--retain-bytes` bounds a log only if it is set, together with `--cursor-bytes`, and the log's admin can lift both.
- **Fix.** [Quotas](../quotas.md), which go by the same patterns as grants, and which a log's admin cannot lift. An operator has to set them.
- **The fix for the default.** Each disk has [a margin](../../internal/log/metering/disks.go), and whoever stores a share of all the bytes must leave that share of it.
  A principal answers for every log that its grants let it append to, so it gains nothing from many logs, and no log needs a stored owner. Near the margin, the quotas' meters count every log.
  Counting only what each had written into the margin was weighed. It needs no census, but each restart or other node would give half of the rest again.
- **Tests.** `TestALogThatFillsTheDisksStopsNoOtherByDefault`, `TestATenantGainsNoSpaceBySpreadingItsEntriesOrByARestart`, `TestATenantCannotTakeTheMarginWithSwapsOrNewLogs` and `TestTheOnlyTenantMayFillTheDisks`, in `test/sim`.
  On three real nodes with disks of 1,400 MiB, a tenant's four logs stopped 119 MiB above the reserve, and another tenant's append landed. With 0.2.0 it was refused.
- **Cost.** A large log that has a neighbour stops a sixteenth of a disk earlier, and a small one that grows alone up to an eighth. Near the margin, the nodes exchange readings ten times a second, with two more fields. A sequencer of 0.2.0 leaves no margin.
- **Attack.** A model testing the fix found three faults. A flood stopped a log that stored more, and went on itself, so growth now counts too: `TestAFloodDoesNotStopALogThatStoresMore`.
  One log of five replicas had others refused beside two empty disks, so at most two disks keep margins for other logs: `TestALogIsNotRefusedWhileEnoughDisksHaveAmpleRoom`. And `status` forgot a refusal after 10 s.
- **The fix for `etcd`.** That protocol's logs share one database, which is full before the disks reach their margins. Each member now reports its room, which has [a margin under the same rule](../../internal/log/metering/members.go):
  `TestALogThatFillsTheEtcdProtocolStopsNoOther`, in `test/e2e`. A large log with a neighbour there stops a sixteenth earlier, and a small flood up to an eighth, or half if the room is small.
- **What is left.** There was no time to try any of these.
  - A flood stops a log of five replicas: `TestALogThatFillsTheDisksStopsNoOtherOfFiveReplicas`, in `test/sim`, is marked.
  - By reading, it can stop a larger log once all nodes have restarted together and forgotten who grew.
    So it can if that log has itself made most of the recent growth. A tester showed that with 45% of it, which passes now that growth counts twice.
  - By reading, a reset of a fence is never refused, and takes 4 KiB. A log's admin could use up the margin that way, and that of `etcd` by a migration.
