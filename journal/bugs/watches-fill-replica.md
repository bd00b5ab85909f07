# A `db-read` token's watches take an empty replica to 2 GB

SEC12, a crash. **Fixed.**

- **How it showed.** 1,500 watches on keys of 1 MiB took a replica with `--quota 64MiB` and no data to 1,994 MiB.
- **Cause.** A watch keeps its keys, and nothing bounded the watches or their streams.
- **Fix.** Watches and their streams have a budget: an eighth of the quota, or 128 MiB if that is more. One principal gets at most half. A watch that
  does not fit is cancelled as it is made, with the reason, and a stream is refused.
- **Tests.** `TestAReaderOfTheDatabaseCannotFillAReplicasMemory`, in `test/e2e`, with the heap policy that ships.
  `TestAPrincipalsWatchesHaveAShareOfTheMemory`, in `configdb`.
- **Cost.** With the default quota one principal may have about a million watches, or 32,000 streams of them, at each replica. Without access control
  that holds for all callers together.
