# The deduplication tables of many logs pass `--memory`, and again after a restart

SEC10, a crash. **Fixed.**

- **How it showed.** A principal filled the tables of ten logs with empty appends. Their sequencer's node, with `--memory 512MiB`, held 663 MiB, and
  804 MiB after a restart.
- **Cause.** Each table was bounded, but not their sum.
- **Fix.** A sequencer refuses what would grow a table that holds more than is left of a quarter of the node's memory, counting the tables that it
  follows as a standby. Any table may have 128 KiB, and a principal that holds next to nothing in one is still let in. A refusal writes nothing, so
  replay is as before. A node that takes logs over takes their tables as they are, so the nodes also tell each other what theirs take, and all the
  cluster's together get half of one node's memory.
- **Tests.** `TestTheDeduplicationTablesOfManyLogsKeepANodeWithinItsMemory` and `TestDeduplicationTablesThatGatherOnANodeKeepItWithinItsMemory`,
  in `test/e2e`, with the heap policy that ships.
- **Cost.** Below about 700 MiB of `--memory`, a table is full before it has 64 MiB. While a dozen logs have filled a node's share, that tenant's others there
  are held to 128 KiB each. Beyond four nodes, more nodes add no room for tables: more `--memory` does. Two more fields in a node's report.
- **Attack.** The first fix bounded only what each node held. An admin of a prefix filled tables on one node and swapped each twice, so that it left no standby behind. The 13th took a third node past `--memory 256MiB`. That node now stays at 162 MiB.
- **A related bug.** [One tenant could take nearly all of that memory](unbounded-logs.md).
