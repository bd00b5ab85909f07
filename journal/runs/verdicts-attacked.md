# The database's questions, attacked

A tester who had not written them attacked [the questions after a skip or a loss](../verdicts.md) and [the reading back of snapshots](../reading-back.md).

## What was recorded

Five nodes and three database replicas ran as processes on one machine, without TLS. Clients used the JSON gateway, at about 60 writes a second.
Each compare-and-swap wrote its own outcome to a key of its own, so the final state shows every verdict. The script was not kept.

| Promise | Check |
|---|---|
| No acknowledged write is lost | Each is there once, unless it was skipped, or lay in an accepted loss beyond every snapshot and running replica |
| No verdict turns unasked | Each that differs was on a list to which the operator consented |
| No revision is used twice | No two writes or events share one, and they rise in real time |
| A lock has one holder, and a lease lasts its TTL | By the clients' clock |
| A watch gets every event once and in order | Its revisions are consecutive, across replicas, until it is told to list again |
| Tied replicas answer nothing | No write that began in a tie was answered |
| The documented steps bring the database back | The script takes only those, and all replicas must then have the same outcomes |

The runs mixed skips, skips taken back, skips of listed commands, lost archive parts, restores from all disks and from older copies of three, a bump, two damaged snapshots, a tie from forged reports,
a store for each replica, and a rolling upgrade from `110b5a70` and back. During each `db rejudge`, `db bump-revision` and `db upgrade`, the script killed or froze the command or a replica, or killed the sequencer or all replicas.

## What broke

| Bug | Seen in |
|---|---|
| [`db skip` takes away a fresh write](../bugs/skip-outruns-reports.md) | A recorded run |
| [Replicas wait on a question that the log has lost](../bugs/question-outlives-its-correction.md) | A recorded run |
| [A command that fails when judged again cannot be skipped](../bugs/rejudged-command-cannot-be-skipped.md) | A test |
| [Commands are judged again without being listed](../bugs/rejudged-but-not-listed.md) | Two tests |
| [Revisions after an import from beyond the clock](../bugs/moved-keys-outrun-the-jump.md) | Two tests |

With one replica of `110b5a70` running, a forced skip turned a verdict unasked, as the documents warn. Two runs reported lost writes because the script had drawn the accepted loss too narrowly; it now goes by positions.

After the fixes, four runs at `c7a3d043` recorded 13,017 writes, 1,851 locks and 51 leases, with no violation. Of those writes, 463 lay in accepted losses, 3 were skipped, and 28 turned after they had been listed.
`TestChaos` never meets a question, since its machine has no conditional command.

Nine fixes were each switched off in turn, and their tests failed: the wait for consent, the doubt about an import, the tie, reading older snapshots back, unknown clusters' snapshots, a skip's fallback,
the snapshot after a correction, the take that names a revision, and the stalled download.

## The tests that had been changed

| Test | Verdict |
|---|---|
| `TestNoNewCommandIsSentWhile…` and `TestACampaignIsAPlainTransactionWhile…`, removed | Half of each was about replicas of 0.1.0, which may no longer run. The other half is back, as `TestARecipesLockAndACampaignAreTakesAtEveryVersion` |
| `TestOnlyRareTransactionsAreAttempts` | As strict, but for those replicas |
| `TestADatabaseStartsAgainAfterARestore` | Weaker: it wrote a key so as not to be asked. The empty database is back, with `db bump-revision` |
| `TestASkipOfOtherKeysUndoesNoComparisonInsideATake` | Weaker, because the product was: at version 3 such a transaction [had lost its stamp](../bugs/take-lost-its-stamp.md). It now runs at both versions |
| The tests of ties and of outvoted replicas | Stricter, except that a wrong twin now silences a right replica by tying with it, which is the new rule |
| `ee9da7fb`, the tie test's connection | As strict: the same calls and codes, without the client's retries |
| `1abe2595`, the start of etcd's tests | As strict: it adds a wait to the setup, and changes no assertion |
| The tests of late unlocks, and of 0.1.0's commands and skips | They were expected to fail, and now assert what the documents say |
| The tests of slow and damaged snapshots, rehearsals and the Python envelope, and `watchAll` | As strict: only their setup changed, or they assert more |

## The second attack

Another tester read those fixes, and took up what they had left open. Two losses were real, and are fixed: [a skip of a dead replica's last write](../bugs/skip-of-a-dead-replicas-write.md), and [the take without a stamp](../bugs/take-lost-its-stamp.md).

### Other clusters' snapshots

These runs had the same processes, load and checks, and one shared store. They also checked that no write of a rehearsal reaches the live database.

| Run | What the replicas did | Writes kept |
|---|---|---|
| A rehearsal, and then a real restore | They did not start until `--ignore` | 1,794, which is all |
| A rehearsal, the live cluster going on, and a restore under running replicas | They went on serving, and wrote snapshots after `--ignore` | 3,884, all |
| The same with a mistaken `--use`, and two skips of writes whose replicas had been killed | They refused the snapshot, and started after `--ignore`. Both skips were refused | 5,617, all |
| A restored cluster lost with every disk and replica, and the old backup restored | They did not start until `--use` | 2,556. Four more lay in the accepted loss, beyond the last snapshot |
| The same under running replicas | They went on unasked | 2,187, all |

The script flagged the last run twice. It expected a question, but a running replica knows the cluster that it has served. It also found the lost cluster's third-newest snapshot deleted, since the nodes had been killed between a snapshot and its cleanup.

In a database that had begun at version 4, a replica of `110b5a70` and its `db import` both stopped at entry 0 with "needs a newer version", and neither build's `db skip` took that entry.
An import by `110b5a70` into a new log was served by replicas of both builds.

### Three slow tests

Three tests of `replica` had run out of time with `-race` on busy cores. They were timed with `-race` on a shared machine, three times for each build, and none was changed.

| Test | `110b5a70` | This release | After the fix |
|---|---|---|---|
| `TestCommandsLarger…`, user CPU time | 7.0 to 9.6 s | 14.6 to 22.2 s | 7.9 to 10.2 s |
| `TestDamageToAnyPiece…`, which writes 68 snapshots, elapsed | 9.6 to 18.2 s | 9.4 to 12.0 s | |
| `TestInATie…`, two against two, elapsed | 2.1 to 4.2 s | 3.9 to 4.4 s, with more steps | |

The first had become slower, because the search for a consent decoded every large message behind a gap, again for each lookahead. Reading snapshots back was a wrong guess: its cost did not show above the noise.
The tie test has given a snapshot one second since before `110b5a70`. In the failed run the snapshots were written, but no call returned in time, so a machine that busy can fail it again.
