# Whoever may append to a database's log can stop its replicas

Found by a model reviewing the code, a crash. **Open.**

- **How it showed.** An entry with the replicas' magic and an unknown kind stops each of them, and again at every start, until `db skip`.
- **Cause.** A replica must stop at what a later release may have written, or it would diverge. An entry does not say who appended it, so a replica reads the same bytes in both cases.
- **Left to try.** A policy by which only a log's admins may append. No attempt was made: that grant can also delete every key, and no grant on the database includes it.
- **Tests.** `TestATokenThatMayOnlyAppendStopsNoReplica`, in `test/e2e`, is marked as expected to fail.
