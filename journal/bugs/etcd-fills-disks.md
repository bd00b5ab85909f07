# A log on `etcd` fills the disks to the last byte, and no trim revives the cluster

CORE2 and STOR2, a hang. **Fixed.**

- **How it showed.** Appends were never refused. The protocol's members met ENOSPC, and often the metadata store's too. Tail checks failed, and a trim freed nothing.
- **Cause.** Gateways looked at the disks of the open segment's nodes, and a segment on `etcd` names none. Migrations, new members and defragmentation did not look either.
- **Fix.** Each node reports its member as *crowded* once its disk could not hold the reserve and a second copy of the database, without which etcd cannot give space back.
  Gateways refuse appends, and migrations wait, while the voters that are not crowded are no majority. A trim of any size helps at once, since it shrinks that copy.
  If a majority does have room the log goes on, and a member whose disk is down to half of its reserve gives up its membership.
  A node becomes a member only if the whole file fits, and a member defragments only if the copy does.
- **Tests.** `TestALogOnTheEtcdProtocolIsRefusedBeforeItTakesTheLastByte`, `TestTrimmingRevivesAClusterWhoseDisksALogOnEtcdHasFilled`,
  `TestALogOnEtcdGoesOnWithoutAMemberWhoseDiskIsFull` and `TestAMigrationToEtcdWaitsForRoom`, in `test/e2e`.
- **Cost.** The protocol can fill only about half of what is free. Nodes' reports have a new field, and `loglet.Holders` has `Full`.
  A member that another program has starved of its last byte still needs room for a copy of its files before it starts again.
