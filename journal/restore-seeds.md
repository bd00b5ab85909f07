# What the failing seeds of restores meant

- **Question.** Eight seeds had broken a safety audit, and six of them passed again after later commits. Were those six fixed, or had their timing changed?
- **Answer.** Three had been fixed. Three were bugs that were still there. The two that still failed were mistakes in the simulator.
- **Status.** It is a record.
- **Commits.** `398b072`, `ce2d2cc`, `323bae2`, `3ed91c5`, `febdced` and `c08f281`.

Any change to the code changes what a seed does, so a seed that passes again proves nothing. Each was replayed at the commit where it had failed. Each bug is now a scenario test, and is planted.

| Seed | Cause | Outcome |
|---|---|---|
| 202616 | A sidecar outlived its deleted copy | Fails at the parent of `disk: a deletion removes the sidecar durably before the file`, and passes with it |
| 210845 | A commit point was taken for an end | Likewise, with `rebuild: a commit point stays a guess through a round that sees less` |
| 107859 | Nodes that had not joined were chosen as witnesses | The trace shows the restart that `engine: a node that has not joined is no witness` ended |
| 105320 | Two copies were left of five, as a segment had moved to an archive. The log had three replicas by then, so the two passed for a majority and the archive's copy was condemned | A majority is now one of the placement's own size |
| 208118 | A held log accepted a cursor at 36. A late node then showed that it had been trimmed to 50 | A held log takes no cursor |
| 212165 | The only node that had noted a deletion retired, and the log's segment had outlived an earlier restore | A log that no node remembers is disabled |
| 110227 | The simulator did not tell the witness of the modelled etcd member's writes. The count stood at 3 through 417 of them | The simulator now does as `node` does |
| 205781 | The rebuild left out a copy with flipped bits, and the auditor no longer counted that disk as the minority that may fail | The auditor remembers it |

Further sweeps, half of them with `-restores 1`, found six more. Each seed is of the commit at which it was drawn.

| Seed | Cause |
|---|---|
| 1306631 | A rebuild that found a replaced copy beside its replacement gave a segment four members. Two were in one zone, so `status` could never be healthy again |
| 1311385, 310968 | A standby whose successor was replaced during its replay began to follow the sequencer with the same table. Batches went in twice, and the node panicked. This needs no restore |
| 305383 | The seal that follows every handover asked copies that a rebuild had named. An older disk answered as if it were sure, and `status` blamed the protocol |
| 1318469 | A wiped node that heard from nobody had an empty list of the old cluster's nodes, so everyone on it had answered. It declared the restore complete, and a log was said not to exist |
| 1318592 | A lookup that had waited for memory through a rebuild asked the wrong segment. It cost a search, and gave no wrong entry |
| 308339 | A node that had not yet joined the restored store was placed with no disk, and then counted as damaged. One damaged disk elsewhere left the tail undecidable |

They also found that the auditor objected to an uncommitted batch without entries at the trim point of a held log, which no reader can see.

## Suspected from reading, and reproduced

**An older disk that only a late node refutes.** The late node's answer completed the round before its witness had reached the older disk, and the log went on without its last
segment. Waiting a moment after the last answer would only narrow that. Now an inventory counts once its node has heard from the witness on every node that has answered. That replaces
the wait before the answer, so a log can be read while the comparison is outstanding. The simulator had not run this guard at all. It now puts a disk back while the store is lost.

**A second `accept-loss`** kept the first one's end, because a handover might be proposing it. We expected a misleading message, and found three faults:

- If the last readable copy was lost in between, every handover waited for it for ever.
- If a successor had meanwhile ended the segment lower, acknowledged an append and been lost, the first end put a ghost at that append's position.
- If a successor had gone on after the gap and been lost, its replacement gave out the same positions.

The end may now be lowered, and a handover checks that it has not been before it begins. Each such successor lengthens the gap, and one that knows that it has been given up does not begin.

## Logs that did not go on after an accepted loss

Four more seeds, of about 16,500, lost disks together with the store. None gave a wrong answer, and each left a log stuck. Each passes with the fix applied to the commit at which it failed.

**Two nodes took turns for ever (6701332).** A node keeps the inventories that it has taken. Two nodes' inventories ranked the copies of two segments in different orders, and each
node stored any chain that differed from the stored one. That happened every 50 ms, and `accept-loss` always found that its segment had changed meanwhile.

Sorting the members would have fixed that seed alone: views also differ in which copies are whole, in the wording of a doubt, and in the nodes that pad a group. Letting only the first node rebuild
fails when that node is the one that is cut off. Now a node replaces another's chain once for each view that it has of the log, or with a chain that is strictly further on. See `internal/recovery/converge.go`.
Where neither chain is further on, the last one stored stands, although the other node may have seen more recent damage. Repair finds that once the log has gone on.

**A lost batch held no position (6500902, 1156, 6703699).** The last batch of a sealed segment had no entries, and the only copy that was left lacked it. The loss was reported as a range of
positions, which was empty, so the command cut nothing. In one seed every handover's replay then waited for the batch, and in the others a reader that crossed it did. We took those for two bugs at first.

The command had a special case for a segment without any entries, which was the same fault. An answer now counts the lost batches as well. The command gives up those without entries in the range
and at its edges, and names the segment's end as it does so, so that no position can go with them. The advice that `status` gives for such a segment used to lead to "nothing is lost".

Repair leaves a restored log alone until it has gone on, so while a handover waited for such a batch, `status` only advised a swap. A replay that fails now names its segment, and `status` gives the command for that.

**A cut brought a trimmed segment back (13100966, with `-restores 1`).** The operator's cut took the last checkpoint, so the next round reached further back for one, and added a trimmed segment that
was mostly on silent nodes. The command had not surveyed that one, and every handover waited for it. Below an accepted loss, a trimmed segment now joins the chain only once all of it has been found.
In seed 13216527 the segment that came back was the very one that the operator had given up, and the same rule covers it.

## Six seeds of 647,500

| Seed | Cause | Outcome |
|---|---|---|
| 13412798 | A seal gave a stripe's last batch to a replica that had no other. One batch does not show a copy's width, so the rebuild ignored that copy. The batch's other copy was damaged, and the operator had to give up an entry that was intact | Such a copy counts in every width that puts its batch in the right place |
| 11410390, 14508662 | A wiped or new node joined a restored store, and noted the few nodes that had joined too. When the store was lost again, those notes passed for the old cluster. The restore ended without any log | Notes say whether their list of nodes came from a store that knew the whole cluster |
| 15413776, 12213330 | One node deleted a trimmed segment of a protocol without members, and only its notes had the new trim point. Its disk went back in one seed, and it had retired in the other. The rebuild held the log for entries that had been trimmed | Every node that is up saves its notes first. As before, a node that cannot save holds up no deletion for long |
| 14312013 | A node was held up at the end of a handover, and then tested the seal of a segment that had moved. The auditor had no record of that placement | The simulator's mistake |

The first and the third were reported only by accident, when the auditor took the operator's cut for the rebuild's own work. It will do so after a justified cut too, if the log's end is in no doubt.
