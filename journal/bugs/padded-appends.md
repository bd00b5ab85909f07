# Padded appends to a stuck log take a node far beyond `--memory`

SEC11, a crash. **Fixed.**

- **How it showed.** A writer padded appends of one byte with an unknown field, and sent them to a log that had lost its quorum. A node with `--memory
  1GiB` held 1.8 GiB.
- **Cause.** A request's entries point into its message, so the whole message stays until it is answered. The budget of appends counted only the
  entries.
- **Fix.** A request costs at least the size of its message.
- **Tests.** `TestPaddedAppendsToAStuckLogKeepANodeWithinItsMemory`, in `test/e2e`, with the heap policy that ships.
- **Cost.** None.
