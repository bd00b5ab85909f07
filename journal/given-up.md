# An accepted loss deletes nothing

## The problem

`log accept-loss` rests on an operator's word that some machines are gone for good. That word can be wrong.
Three replicas once came back with 20 acknowledged entries, and [all were deleted within 30 s](bugs/loss-deletes-returning-copies.md).
The lost positions may also have raised the fence, so [a deposed leader could append again](bugs/lost-end-admits-old-leader.md).

## Keeping the copies

Only the chosen options on this page were built. The others were turned down on paper.

| Option | Result |
|---|---|
| Put returning entries back into the log | Readers have been told `LOST`, and replicas have agreed to skip those positions. Two readers would see two logs |
| Delete after a delay | A machine can be away for longer than any delay, and the deletion would still be a guess |
| Set aside all garbage | Every trim and repair would stop freeing space |
| Leave the files among the live copies | A later restore would take them for evidence of the log |
| **Record each placement that the loss touches, and set those aside** | Chosen |

`accept-loss` writes a `metastore.Kept` record for each placement before it changes the chain. The placement becomes garbage as usual, which may be much later, by a trim or a move.
The collector then looks for a record. A node moves its copy under `given-up/`. An archive or the `etcd` protocol goes on holding the data until `given-up purge` removes the record.
A node that was away finds its garbage when it returns, so late copies need no mechanism of their own.

A restored metadata store has none of the records. In a restored cluster, a node that sweeps its disk therefore sets aside every copy that nothing names.

## Shutting the old leaders out

| Option | Result |
|---|---|
| Raise the fence by a margin | Users choose fences from all 64 bits, so no margin is enough |
| Add one to the generation | A reset may have been among the lost positions, and its leader has that very generation |
| **Number the generation by the position at which the log goes on** | Chosen. No lost reset can have reached it, and every sequencer works out the same number |

A pipelined writer names its generation even if it has no fence. It is no leader, so it must outlive the loss. The generation's low digits go on counting the known resets, and such a writer is compared by those alone.

## What it costs

Space comes back only with a purge, and `status` warns until then. A node of `110b5a70` knows nothing of the records and still deletes its copies.
If such a node answers `accept-loss` it writes no record, and if it is the first sequencer after the gap it begins no new generation.
A leader must read the generation from a tail check after a lost end, as after a reset.
