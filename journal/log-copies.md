# One copy for backups, forks and standbys

## The problem

A team could neither undo a mistake nor survive the loss of a region. A trim or a deletion erased a log's archive within 8 s. A log that was moved by restoring the metadata from a copied archive went on at position 3 × 10¹⁴.
And `read | append` keeps no position, time, fence or batch.

## The options

Only the chosen ones were built. The others were turned down on paper.

| Question | Chosen | Turned down |
|---|---|---|
| Who copies | A client, with no state but the target's tail | The nodes, which would need each other's credentials. Copying whole segments lags by one, cannot stop at a time, and needs the restore of the metadata |
| What makes a retry safe | An import names its position and the source's segment before it, as Raft's entries name an index and a term | Tokens, which two copiers do not share |
| What orders a promotion | It is a record, which the sequencer decides like an import | A flag in the chain, which a sequencer hears late. A handover orders it too, but the tables of other nodes follow only records |
| Keeping times | A batch ends wherever the source's time changes | A time in each record, which would change the disk's index, the archive and the search by time |
| A gap | A record stops the tail, and then a handover starts the next segment beyond the gap | Fillers: a restore's gap would take 75,000. A handover alone could follow a promotion that its node had not seen |
| A trim inside an atomic batch | The first record says where its batch began | Padding that is trimmed afterwards, which a reader could see meanwhile |
| The copy's ID | Its own | The source's, with which a late trim or a bare position would reach the wrong history |
| Two backups at once | Parts are named for what they hold, and may overlap | A lock, which a blob store does not have |

## Wrong guesses

- **"A promotion adds one to the generation."** The source may have been reset after the last entry that was copied, and its leader would then pass. A promotion skips to the next multiple of 10,000.
- **"The tail bounds the source's epochs."** Records without entries raise the epoch, and are not copied. A source that was itself promoted is further ahead still, so the jump grows with the promotions that the generation shows.
- **"Appends may follow the promotion's record at once."** Old writers expire only when that record reaches the table, so the log refuses appends until it has committed.
- **"A correction raises a forked database's revision."** It counts from an import's revision, which the old database may have left far behind. The fork has a command of its own.

## What a second reading found

| Mistake | Mended by | Turned down |
|---|---|---|
| A backup without `--follow` removed the cursor of one with it, so the log could be trimmed past the backup | A single run has a cursor of its own, or moves the follower's if there is one | A flag in the manifest, which a store without compare-and-swap lets another copier overwrite |
| A writer that named the source's ID got `NO_SUCH_LOG`, which says that its append is not in the log. A pipeline in Go or Python then took the copy for a new log, and went on in its generation | `EXPIRED` from the node, which a client then repeats for that pipeline | Letting the deduplication table answer. Before the promotion it says `FORBIDDEN`, which clients take to mean that no attempt landed |
| A follower that started during an outage gave up after `--timeout` | It waits, as one that had begun does | |

The recorder of `make copy-promises` showed the last, in both of two runs that shared three cores with a compiler. With the fix, two runs passed on cores about as starved. The recorder had also timed out once before, with no output kept, and that did not recur.
A possible cause is its last step, a restore that may take a minute: the longer the run, the more batches that has.

## Figures

`make copy-rates` measures them. These are from a busy machine, with six nodes, the load and the copier all on three shared cores. So only the CPU times and the ratios within a run mean much. There were four runs, of 150,000 to 300,000 entries of 1 KiB.

| | The command's CPU for an entry | Rate against a plain read | Peak memory |
|---|--:|--:|--:|
| Fork | 4.0 to 5.2 µs | 0.29 to 0.63 | 269 MiB |
| Backup | 7.4 to 8.1 µs | 0.60 to 1.22 | 490 MiB |
| Restore | 4.1 to 5.8 µs | 0.74 to 1.05 | 382 MiB |

So 150,000 entries a second should cost a standby's copier under one core. At 25,000 a second its median lag was 3,100 entries, and 3,000 with a round trip of 70 ms to both clusters. At 40,000 with that round trip, and at 60,000 without, it was a second behind.

That delay was added above TCP, since the kernel had no `netem`. An import uses one connection, which on a real link carries at most the sender's buffer in each round trip: 60 MB a second at 70 ms with Linux's default of 4 MiB.
Several connections would need the node to reorder their requests, which was not built.

### Why a restore is not faster

[On a quiet machine](runs/quiet-machine.md#copies) a restore has 0.39 to 0.48 of a plain read's rate, against an aim of a half, and a fork has a quarter. A restore writes three synced copies, and its rate is about three quarters of the highest at which a cluster takes appends at all.
In profiles of a fork on three busy cores, system calls had 35 to 43% of each node's time, and nothing that belongs to imports stood out. The copier used a third of a core. Of that, page faults had 13%.
Keeping its heap at 256 MiB gained nothing, with 1.2 to 1.7 s of CPU for 300,000 entries against 1.3 to 1.6, and was not kept. Why a fork is slower than a restore is not known. Its reads and writes share one disk in that benchmark.

The cost of a copy also grows with the number of the source's commits, since each keeps its own time. A log that was written at 1,500 entries a second was restored at 30,000 a second on those cores.
