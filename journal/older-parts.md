# A part of a data directory put back alone, and a rollback that restarts hide

- **Question.** How does a node notice an older copy of only part of its data directory, and how do witnesses keep the proof of a rollback for ever?
- **Answer.** The counter records how far each part has been synced, and evidence is dropped only once the disk has been compared with it.
- **Status.** It stands.
- **Commits.** `98eba32`.

## The problem

The guarantees listed three exceptions that were limits of the code, and not of what can be known. The witnesses judged one file, so an older
`segments` or `metadata` beside an intact counter was vouched for. A disk remembered 64 runs, and a witness 32 identities, so a crash loop erased the proof.

## Parts

| Option | Why not, or why |
|---|---|
| A stamp file in each directory, written with each count | One more fsync a tick beside the appends, and blind to a single file put back |
| List every copy in the counter | It grows with the log's history, and is written four times a second |
| Record the synced length of the copies of open segments, the member's Raft index, and a version of `node.json` (chosen) | No new fsync, and a few bytes for each log |

A copy that falls short of its recorded length is damaged, which recovery already knew how to say. Sealed segments need no record, since the chain
says where they end: the repairer now checks all of a node's copies after each start, where it had checked only those whose files were missing.

My first guess for the Raft index was etcd's applied index. Its source shows that entries are applied while the write-ahead log is still being written,
so a power cut would have made an intact member look older, and on two members at once that loses the store. An index now counts only once a later
linearizable read has come through the same member, which proves that the write is over.

## Deletions

The record used to drop a copy's extent with the first count after its files had gone. A power cut in between left a deleted copy looking like one that had vanished. That
did no harm while a chain said which copies matter, but a restore has no chain, and [counts such a node as missing](one-missing-machine.md#copies-that-have-vanished).
A deletion now drops the extent and waits for one save of the record before it removes a file. Deletions that wait together share the save, and appends take no part in it.
If the save fails the deletion goes on, because it may be what frees the disk. The worst that follows is a restore that waits.

## Restarts and identities

Taking a mark that is too old to check for a refutation would be simple, but a node that was away during a crash loop would then refute every intact disk.

- A disk forgets a run only once every node has answered a later one. Its history grows by one mark for each restart while a node is away.
- A witness drops a mark only when the disk says that it holds it. It keeps about one mark for each identity that a node has ever had, where it had kept up to 64.
