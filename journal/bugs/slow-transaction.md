# One transaction stops every replica, and again at every start

DB7, a hang. **Fixed.**

- **How it showed.** A legal request of under 1 MB asked for 77,658 scans of all keys. Every replica stopped answering, serializable reads included,
  and `db skip` did not get past it.
- **Cause.** The limit of 128 bounded each path through nested transactions, not their total. A replica looked for a skip only after an entry had
  failed.
- **Fix.** A transaction that can go through more than 256 ranges of keys is refused before it reaches the log. A replica that starts looks for a
  correction among the log's last 256 entries before it applies any.
- **Tests.** `TestOneTransactionDoesNotStopEveryReplica`, in `configdb`;
  `TestOneTransactionOfAUserDoesNotStopEveryReplicaOfTheDatabase`, in `test/e2e`;
  `TestAReplicaThatStartsAfterASkipNeverTriesTheEntry`, in `replica`.
- **Attack.** The bound on scans left the answer's size open, which is [now bounded too](unread-ranges-fill-replica.md).
- **Attack.** A review found that [a stamp](skip-rejudges-locks.md) judges the comparisons of every branch, while the bound counted only the worst path. A tree 16 deep held a replica for 73 s, or put 134 MB into the log.
  A transaction that compares a revision on more than 256 ranges, in all its branches together, is now refused too, whether it would go with a stamp or as an attempt: `TestAStampGoesThroughNoMoreRangesThanATransactionMay`, in `configdb`.
- **Attack.** 256 scans of a large database still held every replica. A write is now refused if its ranges have over 2^22 keys together, and over four times the database's: `TestAWriteMayNotGoThroughALargeDatabaseHundredsOfTimes`.
- **Cost.** Some transactions that etcd takes are refused. Each start reads 256 entries more.
