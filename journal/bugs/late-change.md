# A change that a client had retried elsewhere was made again later, and destroyed entries

CLT1, a loss. **Fixed.**

- **How it showed.** A node was paused with a request in its socket. The client retried at another node, and went on. When the first woke, it deleted the next log
  of the name, removed a cursor that had been set again, or brought back a trim that had been withdrawn.
- **Cause.** Nothing in a request said when it had been made.
- **Fix.** A change carries the metadata store's revision from before its first attempt. An attempt that is answered leaves a mark in the store, for that log or node and
  that kind of change, even if it had nothing to do. Another commits only if the mark is no later than its revision, and is otherwise `STALE`. A cursor's own key is its mark, and the nodes
  remember recent deletions. Both clients do this for creating and deleting logs, trims, cursors and swaps, and the Go client for policies, moves, retirements, accepted losses and taking archives.
  `node vouch` needs no store, so it names the node's present run instead.
  Over HTTP it is `?revision=`. A request with no revision is byte for byte a new one, so it cannot be refused.
  A refused creation marks one of 256 keys that all names share, and a cursor that found no room counts as deleted.
- **Tests.** `TestALateDeletion...`, `TestALateTrimStaysWithdrawn`, `TestALatePolicy...` and `TestALateWordForADisk...`, in `test/e2e`; `python/tests/test_late_change.py`;
  `TestAChangeThatArrivesLateDoesNothing`, in `internal/serve/httpapi`;
  and `attempts_test.go`, in `internal/meta/metastore`, for a transaction that is held up on its way to the store.
- **Cost.** One more read of the store for most changes, and two for those that had no `Identify`; none for cursors. A change that finds nothing to do may write.
  Concurrent changes of one kind to one log take turns by retrying. The API has `GetRevision`, `Attempt` and `STALE`, and the store has keys under `marks/`.
- **Attack.** Every change was traced, and none commits on a child task. Three got through, each now with a test in `attempts_test.go`: a creation whose retry had been refused, a cursor whose retry had found no room, and a trim
  that woke half done after it was withdrawn, and so raised the floor and had cursors refused. The floor now rises only by a chain that is as new as the cursors. The dashboard sent no revision, and now does.
