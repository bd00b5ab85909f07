# Behind a proxy that repeats a stream, an append landed twice

Found by a model that searched the appends for the cause of [the repeated trim](proxy-repeats-a-change.md), a wrong answer. **Fixed.**

- **How it showed.** In the Go, Python and Rust clients alike, behind a test's proxy that delivers a stream's first batches twice.
  A joined batch was refused at a quota, and its six sends landed under a new name. The other copy arrived once there was room, and the log had twelve entries.
  And a batch landed by one copy, the log was replaced by a copy of itself, and the other got `EXPIRED`. The client sent the batch again under a new name.
- **Cause.** A token makes a repeated batch harmless, but a client gives a batch a new token once a node has said that its only attempt did not land. The client counted only its own attempts.
  The same count decides whether a batch is reported as refused or as unknown. `Lead`, the `replica` package and the config database count nothing themselves, and rely on the writer.
- **Options.**
  1. Never give a new token to a batch that has been sent. Then no joined batch could be divided at a quota, and a plain append would fail after a switch-over.
  2. Use up the old tokens first, with batches that fail their condition. That must work in a log that is full, and needs a rule for each token that turns out to be used. It does nothing for `EXPIRED`.
  3. Begin each stream with the question whether the log knows the writer. Older nodes answer that too, but it goes to the sequencer, just when a failover has every writer asking.
  4. Make the count true. Chosen, since every rule that rests on the count stays as it is.
- **Fix.** A stream begins with a request that has no batches. The node answers by itself with a random ID, and the next request names that. A copy of the stream has another ID, and ends before any batch.
  A node of 0.2.1 would not answer, so a writer binds its streams only if its tail check says that the cluster is at version 4.
- **Tests.** `resend/repeated-divided` and `resend/repeated-forgotten` in the conformance suite.
- **Cost.** One round trip to the node for each new stream, which has not been measured. Batches that are sent again [do not wait for it](../idle-question.md#the-round-trip-of-bind). The Go client spares its direct streams that: each is a connection of its own, which no proxy repeats.
