# Switch-overs, and databases in copies and at gaps, attacked

A model that had written none of it tested three fixes on real processes: [the promotion that stops its source](../bugs/promotion-leaves-source-writable.md),
[the refusal of copies](../bugs/database-serves-on-a-standby.md), and [the wait for a vouch](../bugs/lone-holder-taken-back.md).

## What held

| Promise | How it was checked |
|---|---|
| A promotion loses no append, and the source acknowledges none afterwards | 42 switch-overs between two clusters of three nodes, on `quorum`, `striped` and `etcd`, under three writers of this release and of 0.2.1. In each, a sequencer was killed, paused or cut off, a whole cluster was killed, or the log was swapped, and a second `log promote` was killed at a random moment. Every acknowledgement was checked against the promoted log. Eight had a standby's cluster that was half upgraded, and 16 ran after the fixes below |
| A stop lasts | Each of those sources still refused appends after all its nodes were killed, and many had been swapped or trimmed to their tail |
| An upgrade keeps a database in a copy | Those that 0.2.0 or 0.2.1 had forked were served at once, with and without snapshots. Unforked ones were refused, and kept every key through the changelog's `db fork` |
| Nothing is given up unasked | Two replicas of this release and one of 0.2.1 lost the log's end while one was paused. The log lost its end again between the vouch and its correction. They asked again, and kept every acknowledged key |
| Many holes take one vouch | The test of a segment's holes passed with three spans to a correction, in place of 8,192 |
| No replica serves a standby | All the disks of a promoted cluster went back to before the promotion under a running replica, with and without a restore. It answered nothing, and stopped |

## What broke

All four are fixed, and the pages above have them.

- Replicas that were left at a stopped source gave stale reads as linearizable ones.
- A second standby of a stopped source was promoted too.
- Of two replicas with one name, `db status` showed one, and the wrong one could take the vouch.
- The `read` grant was enough for `db fork --custom`.

## Not tried

A promotion knows its source by the log's ID, which the clone in a rehearsal has too. So it would take a clone at the source's endpoints for the source.
And in a rehearsal of the standby's cluster it would stop the live source, unless it is given `--source-lost`.
