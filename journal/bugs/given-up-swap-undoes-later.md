# A swap that was given up undoes a later one

Found by a tester of the clients, a wrong answer. **Fixed.**

- **How it showed.** `swap --to striped --replicas 3` timed out on a slow link, and `swap --to quorum --replicas 5` then succeeded. The link delivered the first request, and the log was silently on `striped` with three replicas.
  It was the same with a `migrate` in either place.
- **Cause.** So that swaps could queue, a first attempt left [a mark](late-change.md) that stopped only retries. And a migration, which swaps too, had only the mark of a move.
- **Fix.** A swap has one mark, as every other change has. A migration checks and leaves both.
- **Tests.** `TestASwapOrMigrationThatWasGivenUpUndoesNoLaterOne`, in `internal/serve/grpcapi`.
- **Cost.** Swaps of one log that are asked for at the same time take turns by retrying, and no longer in the order of their arrival. A script that sends a revision can get `STALE` for that.
