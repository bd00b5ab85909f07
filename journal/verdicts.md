# Verdicts

- **Question.** After a skip or a loss, what becomes of the later commands, whose callers have already been told an outcome?
- **Answer.** The replicas list those whose outcome depends on the state, and answer nothing until the operator consents to their being judged again.
- **Status.** It stands.

## The problem

On real processes [one put was lost](bugs/loss-turns-transactions.md), and both of two intact transactions behind it changed their outcome. Earlier, [90 of 90 compare-and-swaps](bugs/skip-rejudges-locks.md) had been undone by the loss of an unrelated put.
Stamps and attempts, 327 lines, were written for that. They cover comparisons of revisions on other keys, and nothing else: not values, versions or leases, nor any other state machine.

Nothing here was settled by measurement, and only the chosen design was built.

## The options

| Option | Why not |
|---|---|
| Log each verdict | It doubles the entries of conditional commands, and the caller must wait for both. A transaction that succeeded because of a lost put would still leave a state that no serial order gives |
| Go on unasked where stamps settle every command | They settle none for certain. If the lost entry made the key that a transaction compares, the replay finds no key, whatever the stamp says |
| Replay with and without the entry, and list only what differs | It is exact, but works only for a skip of an entry that can be applied, which is the rarest case |
| Leave the listed commands out | That undoes every acknowledged compare-and-swap behind the gap, where judging them again keeps nearly all. The operator can still skip any of them |
| Put the consent in the correction, and void those without it | Old logs must replay as they did, so it needs a version. Readers in other languages would need the new rule too |
| Exempt the commands of a proposer that says it stopped before the entry | Another replica may have applied them, and shown their effect |
| **Wait before obeying a correction** | Chosen |

The first plan had two gates: one before a replica appends a correction at a gap, and one in `db skip`. The second leaks, because reports lag by up to five seconds, and an older command line would pass it by.
One gate in the replicas covers both. Waiting changes no state, so replicas need not agree about it, and the new messages are optional fields that `110b5a70` ignores.
A report from beyond a correction shows that the correction is already part of the database, which is how an old log replays without a question.

Only the state machine can say what a command means, and the command line works for any machine. So the replica appends its list to the log, and the command line reads it there.

Commands that land behind the lost end of a log are exempt. Otherwise nearly every restore under load would stop for commands that nobody had been able to apply. The API does not say what kind a gap is,
so the replica knows a lost end by its size, at least a trillion positions, and by the round number at which the log goes on.

## The revision of a lost import

[An import can bring a revision](bugs/revisions-reused.md) beyond all that positions and the clock account for. A note in the log's metadata would be lost by a restore from a backup older than the import.
An import needs an empty database, so the replicas ask exactly when the database was empty before the entries left out. Only a replay can tell that, so this question comes second, at the correction itself.
The answer is a command in the log, and no replica answers a call between the correction and that command.

## The database's version

`AllUpgraded` turns a new command on once no older replica has reported lately. That leaves no way back, and it can change its mind. The config database now keeps one version in its state, which the operator raises.
The command that raises it is unknown to `110b5a70`, and so is the format of later snapshots, so an older replica cannot get past either. At first a new database did not raise it by itself, since its other replicas might be older.
That left every new database without this release's commands, and open to older replicas. So a replica that finds its log empty now raises the version, provided that the cluster itself can no longer go back.

On real processes, three replicas with shared snapshots went from `110b5a70` to this build one at a time, under compare-and-swaps and locks, and one went back and forth again. `db upgrade` was refused while an older replica ran,
and afterwards the older build did not start. All 1,303 acknowledged compare-and-swaps counted once. Skips that `66ff66f` and `110b5a70` had obeyed replayed to the same keys and revisions, without a question.
