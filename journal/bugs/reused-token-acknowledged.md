# A reused token was acknowledged for other entries, if those end in their own CRC-32C

Found by a tester of the clients, a loss. **Fixed.**

- **How it showed.** "pay alice 100" and then "pay carol 999", each followed by its CRC-32C, were sent with one idempotency key. Both got position 101, every time. The second should have got `TOKEN_REUSED`.
- **Cause.** The digest that tells a retry from a reuse was a CRC-32C. All messages of one length that end in their own CRC have the same one.
- **Fix.** The sequencer mixes an xxHash of the entries into the digest that it records. It also accepts a retry that matches a plain CRC, so what 0.1.0 recorded is still recognized, with its old blindness, until the log forgets it.
  A sequencer of 0.1.0 would take a retry with the new digest for a reuse. So gateways still send the CRC, and only that is recorded while any node was last heard as 0.1.0, or is unheard and last joined as that.
- **Tests.** `TestAReusedTokenIsNoticedThoughTheEntriesEndInTheirOwnChecksum` and `TestARetryOfWhatAnOlderVersionRecordedGetsItsPosition`, in `internal/log/dedup`. The table's model now compares the new digest.
- **Attack.** Rolling upgrades with kills and swaps. A node of 0.1.0 that was down throughout counted as upgraded, and later called a true retry a reuse. The test of that went in `fc433479`, since such a node is now refused.
  Its first repair compared versions, which plain builds lack. A reading of the other CRCs found nothing.
- **Cost.** The sequencer's loop hashes each entry once. A node's report and its record have a new field.
- **Second fix.** That digest had 32 bits, so one reuse in two billion went unnoticed. From cluster version 3 [it has 60](../../internal/storage/batch/digest.go), which is all that a remembered answer has room for.
  A program that reused a million tokens a second would have one missed in 36,000 years. An answer from before the upgrade keeps its digest until the log forgets it. `TestAReusedTokenIsNoticedAmongAMillionEntries` sends pairs whose narrow digests are equal.
  It costs 4 bytes in each record, and in each answer of a checkpoint.
  A model testing the fix found that 0.2.0 did not refuse to restore an archive with such records, and crashed when it read one. Such archives now have [format 6, which it refuses](old-build-misreads-archive.md).
