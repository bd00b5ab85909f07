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
Snapshots of a rehearsed or lost cluster were not recorded under load. `TestChaos` never meets a question, since its machine has no conditional command.

Nine fixes were each switched off in turn, and their tests failed: the wait for consent, the doubt about an import, the tie, reading older snapshots back, unknown clusters' snapshots, a skip's fallback,
the snapshot after a correction, the take that names a revision, and the stalled download.

## The tests that had been changed

| Test | Verdict |
|---|---|
| `TestNoNewCommandIsSentWhile…` and `TestACampaignIsAPlainTransactionWhile…`, removed | Half of each was about replicas of 0.1.0, which may no longer run. The other half is back, as `TestARecipesLockAndACampaignAreTakesAtEveryVersion` |
| `TestOnlyRareTransactionsAreAttempts` | As strict, but for those replicas |
| `TestADatabaseStartsAgainAfterARestore` | Weaker: it wrote a key so as not to be asked. The empty database is back, with `db bump-revision` |
| `TestASkipOfOtherKeysUndoesNoComparisonInsideATake` | Weaker, because the product is: at version 3 such a transaction has lost its stamp. A new test asserts that it is listed first |
| The tests of ties and of outvoted replicas | Stricter, except that a wrong twin now silences a right replica by tying with it, which is the new rule |
| `ee9da7fb`, the tie test's connection | As strict: the same calls and codes, without the client's retries |
| `1abe2595`, the start of etcd's tests | As strict: it adds a wait to the setup, and changes no assertion |
| The tests of late unlocks, and of 0.1.0's commands and skips | They were expected to fail, and now assert what the documents say |
| The tests of slow and damaged snapshots, rehearsals and the Python envelope, and `watchAll` | As strict: only their setup changed, or they assert more |
