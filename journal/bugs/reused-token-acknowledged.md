# A reused token was acknowledged for other entries, if those end in their own CRC-32C

Found by a tester of the clients, a loss. **Partly fixed.**

- **How it showed.** "pay alice 100" and then "pay carol 999", each followed by its CRC-32C, were sent with one idempotency key. Both got position 101, every time. The second should have got `TOKEN_REUSED`.
- **Cause.** The digest that tells a retry from a reuse was a CRC-32C. All messages of one length that end in their own CRC have the same one.
- **Fix.** The sequencer mixes an xxHash of the entries into the digest that it records. It also accepts a retry that matches a plain CRC, so what 0.1.0 recorded is still recognized, with its old blindness, until the log forgets it.
  A sequencer of 0.1.0 would take a retry with the new digest for a reuse. So gateways still send the CRC, and only that is recorded while any node was last heard as 0.1.0, or is unheard and last joined as that.
- **Tests.** `TestAReusedTokenIsNoticedThoughTheEntriesEndInTheirOwnChecksum` and `TestARetryOfWhatAnOlderVersionRecordedGetsItsPosition`, in `internal/log/dedup`. The table's model now compares the new digest.
- **Attack.** Rolling upgrades with kills and swaps. A node of 0.1.0 that was down throughout counted as upgraded, and later called a true retry a reuse. The test of that went in `fc433479`, since such a node is now refused.
  Its first repair compared versions, which plain builds lack. A reading of the other CRCs found nothing.
- **Cost.** The sequencer's loop hashes each entry once. A node's report and its record have a new field.
- **What is left.** The digest has 32 bits, so one reuse in two billion goes unnoticed. `TestAReusedTokenIsNoticedAmongAMillionEntries` is marked. No fix has been tried.
  A remembered answer has room for 24 more bits. The record's head and the checkpoint would have to carry them, and with those the archives and the copies.
