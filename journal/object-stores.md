# Object stores

- **Question.** How long may a call to a bucket or a directory take?
- **Answer.** Any time, while its bytes keep moving. The store ends a call that has stopped, so no caller sets a deadline.
- **Status.** It stands.

## The problem

Each caller chose its own deadline, and both mistakes were made. A snapshot's download had none, and a stalled one hung a replica for over six minutes. The archive allowed 5 s for 4 MiB, and [called a link of 0.7 MB/s damaged](bugs/slow-archive-called-damaged.md).

Nothing here was settled by measurement, and only the chosen design was built.

## The options

| Option | Why not |
|---|---|
| A deadline that grows with the object's size | It assumes a least speed, and a stall in a large object is noticed only after hours |
| A watch on progress in each caller | The [fix for a hung store](bugs/hung-snapshot-store.md) did that for writes, and missed downloads |
| Deadlines on the socket | They do nothing for a directory. The transport's read also waits throughout a long upload, which is no stall |
| **A watch inside each store** | Chosen |

After a stall the bucket replaces its whole pool of connections, because a firewall that has forgotten one has usually forgotten the idle ones too. It speaks only HTTP/1.1, since HTTP/2 would send the next request down the stalled connection.

## Uploads

The SDK's uploader has parts of one size. At 8 MiB its 10,000 parts capped a snapshot at 78 GiB, and parts large enough for 5 TiB would take 500 MiB each for the smallest database.
So the parts are now sent by our own loop, and double in size after every thousand.

An upload that is cancelled [is aborted](bugs/interrupted-upload-stays.md). After a crash the next snapshot's writer sweeps it, and touches only uploads under the snapshots' own names, since the bucket may be shared. The archive sends each object in one request, which leaves nothing behind.

An upload holds about six parts in memory. A transfer is tried again once no byte has moved for 30 s, or 5 s in a read of an archive, and a slow store is never called damaged.
