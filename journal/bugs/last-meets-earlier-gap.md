# A read of the last entries before a position fails at an earlier gap

Found by a tester of the clients, by reading, a broken promise. **Fixed.**

- **How it showed.** On a log with two gaps, `Last(n)` with a `To` between them began before the first, and so ended in `LOST`. It promises fewer entries.
- **Cause.** The start was kept behind the log's last gap only, and not at all if `To` lay before that.
- **Fix.** In that case the gateway asks the segments for their gaps. A `To` that is itself inside a range that was given up still gives `LOST`, which says where the log goes on.
- **Tests.** `TestAReadOfTheLastEntriesStartsBehindEveryGapBeforeItsEnd`, in `internal/log/gateway`.
- **Cost.** Such a read looks once at each segment of its range before it starts.
