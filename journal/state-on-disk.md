# State on disk

- **Question.** What does a database that keeps its state on disk need from `replica`?
- **Answer.** Batches, an opaque applied position to save with each, and snapshots that refer to files. A snapshot shares unchanged pieces with the one before last.
- **Status.** It stands.
- **Commits.** `bdb704c`, `f144465`, `08d0456`.

## The problem

A trial with SQLite found that every start overwrote an up-to-date file from the snapshot, or without a store applied everything twice. Each command was a transaction, and
each snapshot a full copy, due after every GiB of commands however large the state was.

## An applied position, not a position

Dragonboat's on-disk machine returns the last index that it applied. Here a replica also has to remember its rolling checksum, that it was outvoted, and a correction that it is half way
through. A file of the library's own could hold those, but could not commit with the machine's transaction. So the machine saves a few hundred opaque bytes.

At first the applied position moved only with commands, and an idle replica restored a snapshot that it did not need, because the log had been trimmed past its last command. A claim now moves it too.

## Pieces

- **By file name**, as RocksDB's backups go, is wrong here: two replicas have different tables with the same name. It also does nothing for a database in one file. Pieces go by their hash.
  A file with the same inode, size and time as at the last snapshot is not read again.
- **Sharing with the newest snapshot** gives the smallest increments, but one damaged piece would take both snapshots that are kept, and the log is trimmed behind them. Sharing with the
  one that is about to be deleted keeps the two apart. Each increment then covers two intervals, and the store holds two copies, as it did before.
- **A piece is written afresh after 16 to 31 reuses.** Nothing reads a piece until a restore, so damage would otherwise be handed down for ever. To delete a piece that failed its hash was rejected:
  one replica with bad memory would delete both snapshots.
- **Collection needs no lock.** A piece's name has the position of the snapshot that wrote it, and only pieces from before the oldest kept snapshot are deleted. A writer that is overtaken during its upload gives up,
  since the pieces that it reused may be gone.
- **The last writer gets a head start of a second** at the next turn. With turns taken at random, each LSM tree's snapshot would be compared with another replica's tables, and share almost nothing.
  At first a replica that had waited claimed whichever turn was due by then, so on a busy log the writer changed every few turns. The wait now belongs to one turn, and includes
  twenty tail checks, because on a starved machine the last writer needed more than a second to come to its claim.

## The adapter for hashicorp/raft

An FSM may discard its state before it reads a snapshot, where `Restore` here must fail and change nothing. So the adapter reads the snapshot to a temporary file first, which checks it.

## What a large state added

Read again with 20 GB in mind, it had five faults. Each has a test in `replica/large_test.go`.

- **A fetch could lose its snapshot.** With a sixteenth of the state written every five minutes, a snapshot lives for ten, and a slower fetch started again for ever. A cursor for each new replica would hold the log, but not
  the pieces, and a dead replica's would hold it for good. To keep a third snapshot would break the rule by which pieces are shared. So the replica asks through the log, every five seconds, and the others put their snapshots off.
  The request lapses after a minute, and four times the usual commands overrule it, so neither a dead replica nor a hopeless one lets the log grow without bound.
- **One broken transfer undid a whole fetch,** and a database in one file came one piece at a time. Pieces now go four at once whatever their file, and each is tried four times.
- **A restart needed the store,** only to list it. A replica with its own state now waits five seconds for that, and goes on.
- **A restart forgot how near a snapshot was.** Replicas that were deployed daily, and wrote less than a sixteenth of their state in a day, would never have trimmed. The count is in the applied position.
- **`Status` and `ReadStale` waited for a restore,** which holds the lock, so a health check would hang for as long as the fetch took.

The envelope's description left out when a correction is void, which a reader needs. I noticed while writing the reader in Python from the document alone.

## Twenty gigabytes

This is one run of `go test -run '^$' -bench Restart -gigabytes 20` in `examples/pebblekv`, on a quiet machine with 32 cores, whose one disk had the replica, the snapshots and the log. The state was 20 million rows of
1,000 random bytes, written straight into Pebble and not through the log. Then 64 clients overwrote rows at random, 4,500 a second, while the log was swapped and the one replica was killed with SIGKILL, ten times.

| | |
|---|---|
| From the start of the process to a linearizable read | 0.44 s at the median, from 0.34 to 1.21 s |
| The most memory resident, through the restarts | 105 MiB |
| The same, with a first snapshot and a restore | 178 MiB |
| That snapshot, into a directory and under the load | 41 s |
| A replica with no state, until its first read | 57 s |

The page cache was warm, and is not counted in the memory. A restart after a reboot was not measured. Separately, three replicas with small states were killed 150 times under load and swaps (`-run Kills -kills 150`), and all their rows agreed.

## An image that Apply waits for

A database on bbolt, written from the documents, hung on every replica at its first snapshot. bbolt cannot grow its file while a read transaction is open, so `Apply` waited for the
image's release while it held the replica's lock. The snapshot needed that lock to count the reports, and even to notice its own timeout. Pebble's checkpoints hold nothing up, so no test had met this.

| Option | Verdict |
|---|---|
| Take the lock out of the timeout alone | The reports lie behind the blocked command, so they are never counted. Each such snapshot would stop the replica for 15 s and then fail |
| Write the image at once, and wait for the reports before the last byte | It is the least code. But a replica that nobody confirms would upload its whole state at every turn, and its pieces would never be collected |
| **Count the reports on a second read of the log, ahead of `Apply`** | Kept. It reads the few entries between a claim and its reports twice |

The options were weighed, and only the last was built. The second read only decides when the write begins. The last byte still waits until the replica itself has applied the log
as far as the confirming report, and by then the image has been released.

`replica/replicatest` is the conformance suite that came of it. Its rule `CommandsAndSnapshotsDoNotStopEachOther` hangs on the old code, and each of the other five is tested against a bbolt machine with one mistake.
