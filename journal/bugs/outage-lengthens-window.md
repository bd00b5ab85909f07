# After an outage, a full deduplication table refuses new writers for about as long again

Found by the simulator, an outage. **Fixed.** Nothing was lost.

- **How it showed.** With seed 9421434 at `32a86369`, a log had no majority for 13 s. Seventeen seconds after it had recovered, five new writers filled its table of 2 KB. The sixth was refused for over 10 s, although the log's window was 1 s.
- **Cause.** A writer's window begins when its batch commits, so a table keeps every writer for the window plus the longest recent commit. It remembered that commit for one or two such periods (`recentMax`, in `dedup/tick.go`), and so kept later writers for as long.
- **Fix.** A slow commit is remembered for one or two windows after it has ended, which covers the windows of its own writers. Every node must forget the same writers, so each tick says which rule applies, and the new one waits for cluster version 2.
- **Tests.** `TestAFullTableHasRoomAgainAfterItsWindowThoughAnEarlierCommitWasSlow`, in `dedup`. The seed passes with the new rule.
