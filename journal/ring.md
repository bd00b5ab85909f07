# The ring

- **Question.** Where does a holder keep [the fourth copy](fourth-copy.md), and how does it know after a restart that it has lost none of it?
- **Answer.** In one file for all logs, whose blocks are reused. Every sector says which write it belongs to, and the file lists the incarnations for which it can answer.
- **Status.** It stands. The bytes are drawn in `internal/storage/ring/format.go`.

## Decisions

The alternatives here were reasoned about, and not built.

| Problem | Choice | Why not otherwise |
|---|---|---|
| The plan wrote 128 MiB when the ring was made | The file starts at 8 KiB, and grows by at most 1 MiB when no earlier block is free | Small machines and test clusters would each pay for a load that they never have. Growth costs one more sync, about 130 times in a ring's life at most |
| A missing ring, and one that was never needed, look the same | A label lists the last 60 incarnations. Each start adds its own, and a holder is blank for any that is not listed | A mark in the counter goes back with the ring. With the list, a file that is missing, emptied, older than the incarnation or another node's is blank by one rule |
| A reused block has old records behind the new ones | Each sector has its block's generation, the position of its group, and a checksum | With checksums only in records, a flaw in the last group cannot be told from a tear: [the segments' files learned that](disk-format.md#a-checksum-in-each-sector). The stamps take 3% of the space |
| Nothing in a full block proves how long it was | A table of one sector has each block's generation and end. It shares the sync of a generation's first group | Syncing it first would put two syncs in the wait of one append in every 4 MiB. If the group lands and the table does not, its sectors have a later generation than the table's, which shows that the block was free |
| Damage is forgotten once its block is reused | The scan first strikes the block's incarnation from the label | Blanking every earlier incarnation would make one flipped bit count against segments that it cannot have touched |
| A scan of 128 MiB would slow a start | It runs in the background, and reads only the blocks that the table lists | The label is synced before the scan, so an incarnation that dies during it is still listed |

An append costs the holder one write and one `fdatasync`, over old blocks, shared with whatever arrived during the last sync.
A full disk and a full ring are both refusals. A failed or stalled write counts in the disk's health.

**What it cannot tell.** A last group that reads as zeros or as its older self is a tear, as far as the file shows. That counts as a disk that has gone back.

**A wrong first rule.** Any unsound sector in the open block counted as damage. A flaw in a block's stale part then blanked each later incarnation that used the block. The test that flips a bit in every sector found it, and now only the group at the block's end is judged.

## In a restore

With every machine, a rebuild treats the ring as one more copy of the last segment: it extends the tail and the commit point, and never counts towards a majority. Three of the four copies must be unharmed, as for a seal.
The plan had a blank holder count as the missing machine. That would have made the log wait for an epoch and for vouched disks, only for the seal to make the same count.

Copying the ring into the replicas first would have left the rest of the rebuild unchanged. But a log that stays unresolved would then have been written to. So the rebuilt placement names the holder while only the ring has a batch, and reads turn to it.
The same goes for a sealed segment whose files fall short, and for [one of which no replica is left](bugs/ring-forgets-given-up-entries.md).

## A search for losses

A model that had not designed the rule read it and its code, for cases that lose an entry which `witnessed` keeps. It found none with two older disks or fewer. It found three with more, in which the listener's fault came **later** than the others, and not at the same moment.
In each, three copies go back and the fourth is off, or all four go back. The log rightly waits on the listener's word, but that word was only in memory, and was asked for anew by each attempt to seal.

| What then happens | Before | Now |
|---|---|---|
| The listener restarts, at any time before the fourth copy returns | The next seal cut the entry off | It has saved the notice in its ring, as soon as the sender was lost or a seal asked |
| The listener misses one question, as in a pause | The same | The first seal has handed the notice to the replicas, which saved it |
| An operator restores the metadata, which stops every node | The log went on without the entry | The rebuild reads the saved notices |

`test/sim/kept_notice_test.go` lost the entry in all 13 of its cases without the change. The table of rules and the Spin model could not show them, since each has one moment of faults and then one seal that counts.
Neither has the saved notices, which only add waits where a replica has lost a batch that it had synced.

**What remains.** The listener must now fail before it sees that the sender is lost, or be silent to the first seal that could decide. A notice whose sender had been running for ten more seconds is not saved, since by then its witnesses know.

These were examined, and lose nothing: a gap in the ring below a batch that committed on four copies; a holder that forgets after a planned handover, or after a seal's repair; a replica's old machine that still runs; and a restore that waits longer than a holder takes to forget.
