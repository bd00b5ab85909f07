# Which snapshots count

- **Question.** When may a database rely on a snapshot, by trimming behind it, deleting an older one, or starting from it after a restore?
- **Answer.** Once it has read every byte of the snapshot back, and knows or has been told whose it is.
- **Status.** It stands.

Nothing here was settled by measurement, and only the chosen designs were built.

## Damage

[A damaged snapshot took the place of a good one](bugs/damaged-snapshot-counts.md), because the replicas went by names and headers.

| Option | Why not |
|---|---|
| Keep three | It takes one more flipped bit, and nobody is told of the first two |
| Read each snapshot back once, when it is written | In the case found, the bit flipped later |
| Ask the store for a checksum | A directory has none, and a bucket's says what was written, not what can be read |
| **Read back both that stay, just before the older ones go** | Chosen. It costs two downloads for each snapshot |

A replica that starts reads nothing back, or a restart would take as long as two restores. So it never moves the cursor on at once. If the cursor lags, the replica reads the snapshots in the background.
The two that stay must have no piece in common, and the snapshot after a damaged one reuses no pieces, since the damage may be in one of those.

## Whose a snapshot is

[A lost cluster's snapshots](bugs/lost-clusters-snapshots.md) look just like a rehearsal's, so the replicas ask.

| Option | Why not |
|---|---|
| Take the newest, or the only other cluster's | Either may be a rehearsal's |
| A prefix in the store for each cluster | The headers name the cluster already. Replicas of `110b5a70` would not see the new places, and the question would remain |
| Record the answer in the log | It is needed before the log can be replayed, and may be trimmed or lost |
| **Record the answer beside the snapshots** | Chosen. It is an empty object under `origins/`, which older replicas do not list |

The replicas ask only while the restored cluster has no snapshot of its own. They write none before the answer, so whatever turns up afterwards was written later, and a rehearsal cannot stop a database that has settled.
