# The work on 0.3.0 took cluster version 4 for its own

Found by a review by a model, a broken upgrade. **Fixed.** It was never released.

- **Cause.** 0.3.0 was written in the belief that version 4 had not been released, but `94f429be` was released at it. Beside that release, a node would have sent submissions in columns, written batch format 4 and archive format 7, and committed on a fourth copy for which an older node's seal does not ask.
- **Fix.** All of that waits for version 5, and so do tags, compression, the new `fast` rule, memos, witness nodes, roll calls, the count of a node's disks and the rescue of rings.
- **Three more, which no search for the version finds.** They showed in a reading of the whole change.

| What | Why | Fix |
|---|---|---|
| A batch with tags ended as `UNKNOWN` at version 4, where it should be `INVALID` | All four clients took `binds_streams` for proof of tags, but that came with version 4 | The tail check has `takes_tags` |
| `node vouch --all` would have vouched for a node that had moved | It left out a node that said it had moved, and `94f429be` says nothing | A node must say that it has not |
| `--keep-fast`, its field and its Go method were gone | They were thought unreleased | They are back, and `api/released.binpb` is that of `94f429be` |

- **What needs no gate.** `94f429be` ignores the ring's file, which stays empty, and the new fields of heartbeats, reports, manifests and sidecars. It refuses the calls for session tickets and for an unfinished removal, which only costs their gain. It takes batches in a request that binds a stream, and does not answer a probe, so a client just makes its spare sooner.
- **Tests.** `make upgrade-check`, and the directories that `94f429be` stored. The tests of each gate now run at version 4, just below it.
  The simulator mixes no builds, and its seeds run at the newest version. Once, 200 of them ran at version 4 and passed. Tags and compression had to be taken out of their plans, since that version has neither.
