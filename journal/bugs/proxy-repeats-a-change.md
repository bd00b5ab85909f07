# Behind a proxy that retries, a cancelled or refused trim was made

Found by a model's review, a loss. **Fixed.**

- **How it showed.** With HAProxy's `retry-on`, in three runs of three each. A trim was made, its answer was lost, and a colleague cancelled it. The proxy repeated the request, the command trimmed again, and 90 entries went.
  And a trim failed with "past the tail", while the proxy's first copy was still on its way. That later trimmed 150 entries.
- **Cause.** Both ends believed the client's count of attempts. After one attempt, `STALE` made a client take a new revision. And a node left no mark for a refusal if the request said that it was the first. Every kind of change shared that logic.
- **Options.**
  1. Mark every refusal, and turn every `STALE` into `UNKNOWN`. The review tried this: two lines pass both cases, but callers that used to take turns then fail.
  2. A key for each change. Nothing could say when to delete it, since a copy may come at any time.
  3. Keep the latest changes' IDs in the mark, which each change writes anyway. Chosen. The revision still stops every late copy, so forgetting an ID costs only an `UNKNOWN`.
- **Fix.** No final answer is given until a mark is later than the request's revision. A mark lists its last 64 changes, and how far back that list is complete. A late attempt that finds its own ID there succeeds, or says that the change may have been made.
  One whose ID is provably absent gets `not_made`, and only that makes a client take a new revision. `Attempt.first` is ignored. A request with no ID is known by a digest of its contents, which protects HTTP and the clients of 0.2.1 too.
  - *Cursors* have no marks, and 0.2.1 reads their values. So each transaction lists its IDs in the version key, which it writes anyway, and the mirror remembers them. A move costs no more reads or writes. A refusal writes the cursor again as it is.
  - *`LOG_EXISTS`* writes nothing, or every program that makes its log at each start would write to the store. A deletion's mark stops the late copy instead.
  - *A migration's swap* leaves no mark, so all attempts ask for it under the change's ID.
  - *A request with no revision* is byte for byte a new one. So the changes that can destroy entries now need one.
  - *`UNAUTHENTICATED`* after the revision was read is always `UNKNOWN`, since a copy may have arrived before the token lapsed.
- **Found on the way.** Two calls of `EditPolicy` that made the same edit at once both succeeded, and it was made once: 26 of 40 increments counted. The second is now `not_made`, and edits again.
- **Left at first.** Four calls had no revision.
  - A copy of a refused reset of the fence, promotion or confirmation of an upgrade was carried out once the refusal's cause had gone. They now carry a revision, and only a refusal leaves a mark.
    To mark a success too, as other changes do, would have kept an operator from stopping or promoting a log while the store is full.
  - Each copy of a request for an access token made another. The token is now derived from a random seed in the request, so all copies make the same one. That alone would let a late copy
    bring back a token that had been revoked and deleted, so none is made if any token has been deleted since the request's revision.
- **Tests.** `late_copies_test.go` in `test/e2e`; `trim/repeated` in the conformance suite, for all three clients; `repeated_test.go` in `internal/serve/grpcapi`; `history_test.go` in `internal/meta/metastore`; `TestAChangeThatCanDestroyEntriesNeedsARevision` in `internal/serve/httpapi`.
- **Cost.** A refusal writes to the store, so it needs a store that takes writes. A mark grows to about 3 KB, and a mirror by 1 MB. A node of 0.2.1 keeps no history, so during an upgrade a change that meets another may be `UNKNOWN` where it took its turn.
  Trusting the count at such a node would have kept the bug there.
