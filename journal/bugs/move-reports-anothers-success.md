# `archive` and `migrate` report success when another command has replaced their move

Found by a tester of the operator's tools, a wrong answer. **Fixed.**

- **How it showed.** While `archive --to B` waited, someone ran `migrate`. The first command printed "l is archived before 1801" and exited 0, with 70 of 150 segments
  still in the old archive. An operator who then removed that archive lost them.
- **Cause.** A chain has one migration target, and a new one replaces it. `GetProgress` reported on whichever the log had, and the command took that for its own.
- **Fix.** `MoveSegments` answers with a `Move`, which `GetProgress` takes. The node holds the segments against that, and answers `SUPERSEDED` if one is neither where the caller
  wanted it nor on its way there. So a later move that takes the first one in does it no harm. A migration also fails if the log is swapped to another protocol, and any move
  if the log is deleted and made anew. A Go handle remembers the move that it began, for `Log.Moving`.
  A retirement was right already: it is done only when the node has retired, and fails if it is cancelled. Python and HTTP have no moves.
- **Tests.** `TestACommandWhoseMoveIsReplacedFails` and `TestProgressIsThatOfTheCallersOwnMove`, in `test/e2e`.
- **Cost.** Two optional fields in the API, which nodes and clients of 0.1.0 ignore.
