# Dormant logs miss a new quota, so a tenant with no entries is refused

Found by a model reviewing the code, a stall. **Fixed.**

- **How it showed.** Eight logs were trimmed to their tails and went dormant. Their tenant then got a quota of 1 MiB, was charged 1.6 MiB for their open segments, and had its appends refused for up to ten minutes.
- **Cause.** Under a quota, even a small segment rolls once most of it is trimmed. A dormant log is looked at only on certain events and deadlines, and a new quota was not among them.
- **Fix.** [Setting a quota of bytes stored](../../internal/control/repair/deadline.go) has each node look again, a second later, at the logs that it sequences under such quotas.
- **Cost.** One pass over the logs in memory, at most once a second while quotas change.
- **Test.** `TestADormantLogFreesItsTrimmedSegmentWhenItGetsAQuota` in `internal/control/repair`.
