# One principal's appends fill the disks, and every log's appends are refused

A4.3, access. **Open.**

- **How it showed.** It was a known limit, though [SECURITY.md](../../SECURITY.md) calls it a vulnerability if a client keeps a node from serving other principals.
  Whoever may append to one log can go on until the disks are down to their reserve. All logs then refuse appends until something is trimmed. Reads go on, and nothing is lost.
- **Cause.** The logs share the disks, and nothing limits a log's or a principal's bytes. `--retain-bytes` bounds a log only if it is set, together with `--cursor-bytes`, and the log's admin can lift both.
- **What was considered.** No code was tried. Refusing the largest log first needs space that is kept back from it. A cluster with one large log would then stop early, or a second principal could take that space too.
  So it takes a quota that an operator sets for each principal, which is a new feature, with its place in the API, the store, backups and restores.
- **Tests.** `TestALogThatFillsTheDisksStopsNoOther`, in `test/sim`, is marked as expected to fail.
