# The `fence` grant can stop a log

Found by a model testing access, a hole in access. **Fixed.**

- **How it showed.** A token that was refused `log stop` appended with the fence 2^64 − 1, which only an admin could undo.
- **Cause.** The sequencer let an append raise the fence to any value, and the highest is how a stop is enforced.
- **Fix.** It forbids that fence to every append, whoever sends it.
- **Tests.** `TestNoAppendStopsALog`, in `internal/log/dedup`.
- **Cost.** An admin can no longer stop a log with an append.
