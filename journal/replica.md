# The replica library

- **Question.** What must a state machine provide, and who writes its snapshots and trims its log?
- **Answer.** It adds a digest to the usual methods. Replicas claim each snapshot through the log, and one cursor guards their store.
- **Status.** It stands. Divergence is now [acted on](outvoting.md).
- **Commits.** `7ff8b32`.

Nothing here was settled by measurement. These are the choices, and what each rules out.

- **A fourth method, `Digest`.** A checksum of the commands only shows that replicas read the same log, which the log promises
  already. Hashing snapshots would need them to be the same byte for byte, which a Go map defeats. Hashing results would make every
  replica build them. A digest also lets a restore be checked against what was saved.
- **Divergence was at first only reported.** That let a wrong replica write everyone's snapshots: see [what replaced it](outvoting.md).
- **One cursor for a store, not one for a replica.** Trimming at the slowest replica lets a dead one fill the disks. The price is that
  a slow one is overtaken and must restore, and that its proposals in flight lose their results.
- **The cursor stands at the older of two snapshots.** At the newer, each trim would overtake whoever was a moment behind, and one damaged
  file would be the end of the database. It costs up to twice the log.
- **Replicas claim each snapshot through the log.** Twelve that each wrote their own would write several times as much as the log does. A fixed owner
  would need failover. Jitter alone would collide whenever a snapshot takes longer than the jitter.
- **An entry names its proposal**, in 16 bytes, rather than being matched by its position. The replica may read an entry before the append is
  answered, and would have to keep every result until then.

To see that the fault test can fail, linearizable reads were made to skip their tail check. Porcupine rejected the history on the first run.

## Details that the manual leaves out

- A replica that is slow to fetch a snapshot has the others put theirs off, until a minute after it dies or until four times the usual commands have come.
- A snapshot that is used in place of a damaged one stays, with its log, until two newer ones are intact. A store with another log's snapshot is left alone, and nothing is trimmed.
- A snapshot's files are stored under `pieces/`, and the two snapshots that are kept share none.
- The answer about an unknown cluster's snapshots is kept under `origins/`. The question is not asked if the restore had `--ignore` for that cluster, or once the restored one has a snapshot of its own. A replica that has served that cluster itself goes on.
- The cursor that records a fork holds no trim back.
- A right replica may be in a tie for a moment, so `Propose` and `Read` wait two seconds before they fail.
- If two replicas share a name, a vouch chooses the further. A replica with no store cannot be chosen while the log has a `snapshots` cursor.
- If the log loses a correction while the replicas wait for consent, a skip is not made, and a loss gets a new correction. After a skip is taken back, the replicas may ask once more, about commands that landed behind it.
- Entries of kinds `02` to `08` are messages between replicas, in JSON. A correction's `Dated` has the replicas pass its time to the machine.
