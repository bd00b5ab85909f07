# Settled answers, or many gateways together, take a node past its memory

A model testing the core at its limits found both, a crash with no fault. **Open.**

- **How it showed.** 256 named writers appended 4,100 times to each of 28 logs, and a node with `--memory 512MiB` had 775 MiB resident. And with 60 logs pinned to one node of nine, and entries of 1 MB sent through all nine, a node with `--memory 1GiB` had up to 1,661 MiB. With five nodes it stayed within.
- **Cause.** The bound on a node's tables counts writers and fingerprints. Each log's million settled answers, which take 16 to 32 MiB, are bounded only log by log. And each gateway may have 144 MiB on its way, whatever the sequencer's node has, which takes all that comes.
- **Fix.** None has been tried.
  - Every copy of a table must shed the same answers, so the node's bound has to reach it through a tick, as the room for idle names does. That is a new stored field. It also shortens how far back a writer can replay on a crowded node.
  - A node's inboxes need one budget from `--memory`, dealt out to the gateways with their windows.
- **Tests.** `TestSettledAnswersStayWithinTheNodesMemoryForTables` in package sequencer, which is expected to fail. The flood has no test.
