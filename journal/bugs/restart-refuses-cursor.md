# A new cursor fails with `UNKNOWN` at a node that has just started

Found by `verify`, a false error. **Fixed.**

- **How it showed.** Three nodes were killed as a client made its first cursor. The retry failed with "the same thing has been changed since", though nobody else had called. `TestEveryKindOfFaultHasATurn` failed once that way.
- **Cause.** A [late request](late-change.md) must not make a cursor that was deleted since. A node that has just read the store knows of no deletions, and took every cursor to have been deleted at that moment.
- **Fix.** Each deletion writes the log's floor, so the floor's revision bounds them. The answer is still `UNKNOWN` if someone changed that log's cursors or trimmed it between the first attempt and the node's start, and it now says "may".
- **Tests.** `TestARetryMakesACursorAtANodeThatHasJustStarted`, in `internal/meta/metastore`. The test that failed is unchanged.
- **Cost.** None.
