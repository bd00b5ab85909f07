package quorum

import "github.com/switchyard-log/switchyard/loglet"

// A member tells the appender how far its batches are covered, so that the holder can forget them:
// see hold.go. A batch is covered once three witnesses keep a count that was taken after its sync.
// Two would do for a firm acknowledgement while the others are away. But a batch that had rested on
// four nodes would then rest on three, and two older disks could lose it.
//
// The witnesses hear a count at every tick anyway, and the news rides on the next acknowledgement.
// So covering a log that is in use takes no message and no sync of its own.

const (
	// coverBytes is how much a node syncs, for all its logs, before it asks its witnesses ahead of
	// their tick. It is an eighth of a ring.
	coverBytes = 16 << 20
	// maxMarks bounds what a copy remembers while too few witnesses answer.
	maxMarks = 8
)

// A mark says that a copy's batches below an offset were synced before a count was taken.
type mark struct {
	count uint64
	below loglet.Offset
}

// markSynced is called when a copy that has a holder has synced so many more bytes.
func (r *Replica) markSynced(c *copyState, bytes int) {
	next := mark{r.witness.NextCount(), c.acknowledged}
	if last := len(c.marks) - 1; last >= 0 && (c.marks[last].count == next.count || len(c.marks) == maxMarks) {
		c.marks[last] = next
	} else {
		c.marks = append(c.marks, next)
	}
	if r.unurged += bytes; r.unurged >= coverBytes {
		r.unurged = 0
		r.witness.WhenWitnessed(func() {})
	}
}

// covered returns the offset below which a copy's batches are covered, as far as this member goes.
func (r *Replica) covered(c *copyState) loglet.Offset {
	for len(c.marks) > 0 && r.witness.Covers(c.marks[0].count) {
		c.covered, c.marks = c.marks[0].below, c.marks[1:]
	}
	return c.covered
}

// cover asks the witnesses at once, unless they cover an offset already. A seal does not matter, and
// a later incarnation has no marks.
func (r *Replica) cover(_ string, req *firmRequest, reply func(*openReply, error)) {
	c := r.state(req.Member)
	answer := func() { reply(&openReply{Covered: r.covered(c)}, nil) }
	if r.covered(c) >= req.Below || len(c.marks) == 0 {
		answer()
	} else {
		r.witness.WhenWitnessed(answer)
	}
}
