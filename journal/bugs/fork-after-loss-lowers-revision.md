# `db fork` lowers the revision if the source has lost its end since the copy

Found by a model testing the clients, a wrong answer. **Fixed.**

- **How it showed.** A log was backed up, and a loss of its end was accepted. When the backup was restored and forked, the revision fell by 2 × 10^14, and a resumed watch was neither cancelled nor sent the next put.
- **Cause.** A lost end moves the positions on by 2 × 10^12, and the correction leapt by 100 for each. The fork allowed only for the positions that the copy had heard of.
- **Fix.** A fork [goes by the time](fork-lowers-revision.md), on a scale far beyond that. That alone left a source which had itself been forked over two days ahead of the scale. So a fork also gives the database version 5, at which a correction leaps to the revision of its own time. It goes by positions only while the log's time is behind the revision.
- **Tests.** `TestAForkPassesASourceThatHasSinceLostItsEnd` and `TestACorrectionInAForkGoesByPositionsWhileTheLogsTimeStandsStill` in `configdb`.
- **Cost.** A replica of 0.2.0 refuses a forked database's snapshots too.
