# One boot of most nodes without their `segments` volume ends the metadata store for good

STOR8, a loss. **Fixed.**

- **How it showed.** Two of three machines booted before their volumes were mounted. The volumes were back a minute later, but the store never served again, and a restore called those disks lost.
- **Cause.** A node that found `segments` empty took a new identity at once, and with it gave up its copies and its intact memberships.
- **Fix.** A node that has a cluster, and finds an empty directory there, changes nothing and waits. It goes on as it was once the volume is mounted.
  It takes a new identity only if it is the one disk that is missing: every other node answers, has its volume and lacks no copy, both etcd clusters have a majority without it, and no log has a single replica.
  Otherwise an operator can say that the volume is new, with `touch segments/new`, which the node's log names. `metadata restore` refuses such a directory in the same words.
  A `segments` that does not exist at all is no mount point, and counts as lost, as before.
- **Tests.** `TestAClusterServesAgainOnceVolumesThatWereMountedLateAreBack` and `TestANodeGoesOnWithANewVolumeIfItIsTheOnlyOneOrAnOperatorSaysSo`, in `test/e2e`.
- **Attack.** Nodes that booted in turn without their volumes each took a new identity, before the last one's copies had been made again:
  `TestANodeWaitsForItsVolumeUntilAnotherNodesCopiesHaveBeenMadeAgain`. A node on 0.1.0 does not say whether it lacks copies.
- **Cost.** A volume that is replaced while another node is down, or is being repaired, needs that one command, or the other node's return and repair. `status` shows the waiting node only as down.
