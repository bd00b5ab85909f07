# Repeated changes, inherited fences and the fast rule, attacked

A model that had not written these fixes tested them on five real nodes, on a machine that was overloaded by other work.

## Repeated changes

A proxy sent each change twice to random nodes, cut append streams, and kept every request to send again later. Meanwhile two nodes were paused and two killed, one at a time.
The callers were the command line, that of 0.2.1, and the Python and Rust clients. Another caller undid each change before its late copies came.

| Promise | Record |
|---|---|
| No change is made twice, or after its answer | 2,180 changes and 1,224 streams were sent again at the end, and altered nothing |
| Each append lands once | 1,999 entries, none twice, and each position that Python or Rust was given was right |
| Callers take turns | Three callers moved one cursor 1,341 times, with no error |
| A node that has missed changes does not say `not_made` | After a cut it said `STALE` without the flag, and after a pause it knew that the change was made |
| An accepted loss is made once | Four copies at once and four late ones gave one gap |

What broke is on [the bug's page](../bugs/proxy-repeats-a-change.md). Also, a client of 0.2.1 whose deletion was repeated was told that there was no such log, in 8 of 14 deletions. It now succeeds.

Three costs remain.

- While some nodes ran 0.2.1, two callers who moved one cursor without rest got `UNKNOWN` for 34 of 180 moves, and for 190 of 626 in an upgrade from 0.2.0. Such a node cannot prove that a change was not made.
  None failed once all nodes were upgraded. Two database replicas, one of each build, took every write and moved their cursor throughout.
- While the store is full, a change that would be refused, such as a trim past the tail, reports the full store instead.
- A Python writer on gRPC waited 19 to 23 ms for a killed node's failover, and 17 to 20 ms on nodes of 0.2.1. That is four kills each, too few to tell them apart.

## Inherited fences

The next log refused the old leaders after a fence that was raised during the deletion, on each protocol; a dead sequencer; a stopped or trimmed log; a fork under the name in between; and failovers,
70 s of rest and a lost end in the next log. So did a copy of it. `Lead` of 0.2.1's Python client worked there, and a grant to append could not raise the fence. [Two ways in](../bugs/term-enters-next-log.md) were found and fixed.

The case `fence/term-of-deleted-log` had stopped testing the clients, since the nodes now refuse the old term: a client that forgot its terms passed. `fence/term-of-forgotten-log` runs it at cluster version 3, where that client fails.

## The fast rule

Clusters of 0.2.1 and 0.2.0 with 150 such logs were upgraded under load. The first had a standby. Each confirmation was refused while a node was down, interrupted, and repeated.
Only the named log kept the rule, and every acknowledged entry was there. A log whose only disk had been wiped did not hold the confirmation up. `status` [named too few](../bugs/upgraded-log-keeps-fast.md).

## Paths and files

`dev`, `db --dir`, archives and backups worked across a restart in a directory whose name had brackets, quotes, a backslash, `#`, `%` and `?`.
A URL [with such a character unescaped](../bugs/path-taken-for-pattern.md) did not, nor [Python's authority with a byte order mark](../bugs/token-file-from-windows.md). Both are fixed.
