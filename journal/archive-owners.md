# Who may delete in an archive

- **Question.** A restore is rehearsed on machines that cannot see the live cluster, but can write to its archive. What keeps it from deleting there?
- **Answer.** The archive records, for each log, the ID of the cluster that owns it. A restore gives a cluster a new ID, and only an operator's command takes the logs over.
- **Status.** It stands.
- **Commits.** `ce11e3a`. The record's second copy is `2e83d01`, and the rule for snapshots `4715430`.

## The problem

Deleting the restored log deleted all of the live log's objects. So would a trim, a migration, or the rebuild's own collection of leftovers. Writing is harmful too: a rehearsal
that accepts a loss and archives what follows leaves segments of a later era, which a real restore would take for the log's end.

| Option | Why not, or why |
|---|---|
| Take over by itself once every old node has answered from its disk | A rehearsal on cloned volumes passes that test |
| A lease that the live cluster renews in the archive | It rests on clocks, and a live cluster that is down for an hour loses its archive to a rehearsal |
| No record: never delete a placement that the restore inherited, until the operator says so | It does not stop the old cluster, if that returns after a real restore |
| One owner for a whole location | Clusters may share a location for different logs |
| Take over in `log confirm` | A rehearsal runs that step too, and a deleted log's garbage has no log to confirm |
| **A record for each log at each location, and a command of its own** | One small read before a segment is written or deleted. A takeover by mistake is undone by the same command |

The first cluster to write claims a log. Setting a policy claims it as well, so that a rehearsal cannot get there first. A scrub writes the record again if it is missing or damaged.
The record is never deleted, since a backup may outlive the log. The command refuses to choose among several owners, unless all are ancestors, because `restore --archive URL` also finds the logs of any other cluster there.

## What is left

Reading the record and deleting an object are two requests, so a deletion that was under way could finish after a takeover. A takeover now [keeps a copy](bugs/archive-ownership.md) of each such segment.
With one copy of the record, its loss made a rehearsal the owner if that touched the log before the live cluster's next scrub did. So there are two, and that now takes the loss of both.

## Two clusters with one ID

Copies of the disks that are started without a restore have the live cluster's ID, and so own its logs. Deleting a log there [destroyed 100 live entries](bugs/clone-deletes-archive.md), in the archive and its mirror.
The two clusters have the same bytes, so neither can know that it is the copy. Only the last of these options was built.

| Option | Why not, or why |
|---|---|
| Tie the ID to the machines or their addresses | Disks move and addresses change in a live cluster too, and a copied virtual machine keeps both |
| A counter that the owner raises in the archive and in its store | Whichever cluster raises it first wins, and that may be the copy |
| Have the daily scrub look for the marks of deletions | The wait would have to be several scrub periods, and operators lengthen those to save money |
| **Give notice in the archive, wait a day, and let any cluster that still has the segment object** | One listing of a location's notices every five minutes, and as a node starts |

An objection appends `-disputed` to the owner's ID. No cluster has that ID, so both stop, by the rule that already stops a rehearsal, and `metadata take-archives` ends the dispute.
That gives the log back to an ID which the copy has too, so a takeover withdraws the notices: a copy that still runs must wait another day, and meets another objection.
Only an owner may object, or else a rehearsal with an older chain would stop the live cluster at its first trim. A copy that merely runs does stop the live cluster's archiving in that way, and `status` then says so.

A notice is an empty object with the time in its name, so that a full archive has room for it. It runs out by a majority of the nodes' clocks. A node that finds an old notice still waits two listings' time, in case both clusters have just started.

A restore now routinely finds segments that were trimmed, deleted or moved within the last day. The nodes' manifests tell it which those are. A restore from an archive alone has no manifests, so it brings back a log that was deleted within the day, disabled like all the others.

## A database's snapshots

A snapshot names its log, which a restore keeps, so a rehearsal that was given the live store replaced the live snapshots. An owner record would not do there: after a real restore the replicas must write to
the store at once, to cross a gap. So each snapshot names its cluster instead. A replica may restore from its own cluster's and then from [its ancestors'](bugs/rehearsal-snapshots.md), and deletes, trims behind and builds on only those of its own.
The price is that the old cluster's two snapshots stay until an operator deletes them, and that no files are collected until then.
