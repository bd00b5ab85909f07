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
