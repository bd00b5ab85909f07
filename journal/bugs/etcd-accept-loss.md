# `accept-loss` on the `etcd` protocol gives up entries that a running member has

CORE1, a loss. **Fixed.**

- **How it showed.** With the protocol's majority and the sequencer gone, the open segment was called lost from its first position, though a member had every entry. The command also outlasted its default timeout.
- **Cause.** A read that went on beyond the last batch failed, and dropped the batches that it had. Each such failure took over 5 s.
- **Fix.** A read returns what it has when a later page fails or is short. Without a majority it asks for one batch first, and gives up after 1.5 s. The conformance suite requires the former of every protocol.
- **Tests.** `TestAcceptLossKeepsWhatASurvivingMemberOfTheEtcdProtocolHas`, in `test/e2e`, and `checkReadAbsurdRanges`, in `loglet/loglettest`.
- **Cost.** Without a majority, a member must send a batch within 1.5 s. A loglet of your own must now serve a read that only ends beyond its tail.
