# After a plain kill on a busy machine, a sound member panics as it starts, and may be thrown away

Found by a tester of the core, an outage. **Fixed.**

- **How it showed.** Five nodes on one core were killed and started. Members stopped with `error scanning unapplied entries`, more than 14 times in 90 s, and one then gave up sound data.
- **Cause.** etcd drops applied entries from memory before it tells Raft that they are applied. A member that stands for election in between has Raft look for them.
- **Fix.** The gate lets no member stand while it replays its log at a start, or applies more entries at once than etcd keeps.
- **Tests.** `TestAMemberDoesNotStandWhileItReplaysEntriesThatEtcdHasDropped`, in `internal/meta/embedded`.
- **Cost.** None.
