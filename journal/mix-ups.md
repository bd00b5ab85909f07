# Sound data in the wrong place

- **Question.** The guards notice a disk that is empty or older. What if an operator puts data that is sound where it does not belong?
- **Answer.** Four such mix-ups did harm, and each is now refused before anything is written.
- **Status.** It stands.
- **Commits.** `b6f5e5c` and `829091e`.

Each was first tried on real processes. The tests are in `e2e/mixups_test.go`.

| The mix-up | What it did | What happens now |
|---|---|---|
| Three machines get each other's volumes of segments | Each took its volume for an older copy of its own, found that no chain named those copies there, and deleted them. All three copies of a segment were gone 10 s later | The volume names its node, and any other refuses to start |
| A member is "repaired" with a copy of another's data | Nothing compared the data with the seat. The store did not have three members again within a minute | The write-ahead log names its member. Another's counts as lost, so the node gets a new seat |
| Another cluster's backup is restored | It was accepted, with that cluster's logs, archives and retirements | It is refused if the cluster's ID differs and the node's notes have none of its logs |
| A restore is rehearsed on spare machines, and its log is deleted afterwards | All four objects in the live cluster's archive were deleted | A restored node does not start while a node of the backup's cluster answers |

**Why not the cluster's ID alone?** A restore gives a cluster a new ID, and its earlier backups stay good. The logs' IDs outlive restores, and the notes already have them.

**An older disk in a restore.** A node that had been put back from a snapshot answered the rebuild in the moment before its refutation took effect. In 3 of 24 runs a log
whose latest segment had been on that disk alone then went on. The first fix had a node wait for every witness in reach before it answered. That left the witness that comes
later, and [has been replaced](restore-seeds.md).

**A namesake's volume.** A volume from another cluster's node of the same name was taken for an older copy, and swept. The volume now names its cluster too. `metadata restore` clears
that name, since the cluster gets a new ID. A new directory learns its cluster only when it joins, so it leaves the volume's label alone until then. Otherwise the mistake would cost the
volume's real node its identity, and on three nodes at once that loses the metadata store.

A rehearsal that cannot see the live cluster is the subject of [archives' owners](archive-owners.md).
