# Settled answers, or many gateways together, take a node past its memory

A model testing the core at its limits found both, a crash with no fault. **Partly fixed.** The flood is left.

- **How it showed.** 256 named writers appended 4,100 times to each of 28 logs, and a node with `--memory 512MiB` had 775 MiB resident. And with 60 logs pinned to one node of nine, and entries of 1 MB sent through all nine, a node with `--memory 1GiB` had up to 1,661 MiB. With five nodes it stayed within.
- **Cause.** The bound on a node's tables counts writers and fingerprints. Each log's million settled answers, which take 16 to 32 MiB, were bounded only log by log. And each gateway may have 144 MiB on its way, whatever the sequencer's node has, which takes all that comes.
- **Fix.** The settled answers of a node's tables get an eighth of `--memory`. [A log may keep half of what the others leave](../../internal/log/sequencer/tables.go), or half of an equal share. Every copy of a table must shed the same answers, so the sequencer puts that limit in its ticks, from cluster version 5. The first run now has 332 MiB resident.
- **Cost.** On a crowded node a writer can replay less far back, and an older token gets `ALREADY_LANDED`. That is [a bug of its own](crowded-node-sheds-answers.md). A table sheds only as it is appended to, so logs that are made and filled one after another can take a few times the eighth.
- **What is left.** A node's inboxes need one budget from `--memory`, dealt out to the gateways with their windows. That has not been tried.
- **Tests.** `TestSettledAnswersStayWithinTheNodesMemoryForTables` in package sequencer. `TestGatewaysTogetherSendASequencerNoMoreThanItHasMemoryFor`, in `test/sim`, is marked.
