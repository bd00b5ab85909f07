package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// A reader that resumes names the segment of its last entry. If that entry is lost or trimmed, the chain may not know the ID, whether the
// segment was its own or one that a restore has missed. So each ID that a restored log draws is marked with the restore,
// and the head says from which position on. Half of such an ID is random, and the other half is the segment's number plus a hash.

// unseenSegments is more segments than a log can have lost without a trace. An ID that has no mark passes for one that has, by chance,
// once in 2^32 divided by this.
const unseenSegments = 1 << 16

// A Branch is what a log has written since one restore, or since its promotion. It needs cluster version 3, at which a restored cluster starts.
type Branch struct {
	Restore uint64 `json:"restore"`
	// From is set once the log has gone on. Every entry from there on has a segment that is marked with this restore or a later one.
	From *batch.Position `json:"from,omitempty"`
	// Late is set if the fork may lie before From, or anywhere before the next branch if there is no From. See unmarked.go.
	Late bool `json:"late,omitempty"`
}

// promotion stands for the restore's ID in a copy's first branch, whose other side is the copy's source.
const promotion = 0

// Branched returns a log's branches, given its [Head.Restores] with a new one last, and an earlier head of the log. Each
// restore gets a branch, since nothing else keeps their order. With current, the log is known to have begun no branch since that head.
func Branched(earlier *Head, restores []uint64, current bool) []Branch {
	branches := earlier.Branches
	if n := len(branches); n > 0 && earlier.isLatest(branches[n-1].Restore) {
		standby := branches[0] == Branch{Restore: promotion} // None of its branches has begun.
		branches = append(withEach(branches[:n-1], earlier.Restores[:len(earlier.Restores)-1], !standby), branches[n-1])
	}
	past, latest := restores[:len(restores)-1], restores[len(restores)-1]
	branches = slices.DeleteFunc(slices.Clone(branches), func(b Branch) bool { return b.Restore != promotion && !slices.Contains(past, b.Restore) })
	for i := len(branches) - 1; !current && i >= 0 && branches[i].From == nil && branches[i].Restore != promotion; i-- {
		branches[i].Late = true
	}
	return append(withEach(branches, past, true), Branch{Restore: latest})
}

// withEach adds a branch for each of some restores that has none.
func withEach(branches []Branch, restores []uint64, late bool) []Branch {
	branches = slices.Clone(branches)
	for _, restore := range restores {
		if !hasBranch(branches, restore) {
			branches = append(branches, Branch{Restore: restore, Late: late})
		}
	}
	return branches
}

func hasBranch(branches []Branch, restore uint64) bool {
	return slices.ContainsFunc(branches, func(b Branch) bool { return b.Restore == restore })
}

func (h *Head) isLatest(restore uint64) bool {
	return len(h.Restores) > 0 && h.Restores[len(h.Restores)-1] == restore
}

// Mark turns a random ID into one for the open segment's successor.
func (c *Chain) Mark(id uint64) uint64 {
	if len(c.Branches) == 0 {
		return id
	}
	return uint64(c.hash(id, c.Branches[len(c.Branches)-1].Restore)+uint32(c.Open().Number+1))<<32 | uint64(uint32(id))
}

func (c *Chain) marked(id, restore uint64) bool {
	return uint64(uint32(id>>32)-c.hash(id, restore)) < c.Open().Number+unseenSegments
}

func (c *Chain) hash(id, restore uint64) uint32 {
	order := binary.BigEndian
	sum := sha256.Sum256(order.AppendUint32(order.AppendUint64(order.AppendUint64(nil, c.ID), restore), uint32(id)))
	return order.Uint32(sum[:])
}

// branchesWith returns the branches once a segment has opened. A standby's readers may name its source's segments, so its branch waits.
func (c *Chain) branchesWith(next *Segment) []Branch {
	if next.Source != nil && next.Source.Left == nil {
		return c.Branches
	}
	branches := slices.Clone(c.Branches)
	for i, b := range branches {
		switch {
		case b.From != nil:
		case b.Restore == promotion && !b.Late && next.Source != nil:
			branches[i].From = new(*next.Source.Left)
		case c.marked(next.ID, b.Restore):
			branches[i].From = new(next.Start)
		}
	}
	return branches
}

// branchesPastGaps returns the branches without the lost entries with which they begin. A reader may skip those, and keep the ID that it had.
func (c *Chain) branchesPastGaps() []Branch {
	branches := slices.Clone(c.Branches)
	for i, b := range branches {
		if b.From == nil || *b.From < c.Segments.At(0).Start {
			continue
		}
		s := c.Holding(*b.From)
		for s.End != nil && (s.Start == s.End.Position || !s.WroteAll()) {
			s = c.Segment(s.Number + 1)
		}
		branches[i].From = new(max(*b.From, s.Start))
	}
	return branches
}

// branchBefore returns the branch that is known to have written the entry before a position, or nil, and the restores that may have come after it.
func (c *Chain) branchBefore(p batch.Position) (_ *Branch, later []uint64) {
	for i, b := range slices.Backward(c.branchesPastGaps()) {
		if b.From == nil || p <= *b.From {
			continue
		} else if c.isLatest(b.Restore) {
			return &b, nil
		}
		return &b, slices.DeleteFunc(slices.Clone(c.Restores), func(restore uint64) bool { return hasBranch(c.Branches[:i+1], restore) })
	}
	return nil, c.Restores
}

// Disowns reports whether the marks show that no segment with some ID wrote the log's entry before a position.
func (c *Chain) Disowns(id uint64, p batch.Position) bool {
	b, later := c.branchBefore(p)
	if b == nil || b.Restore == promotion && id == c.ID { // The first segment has the log's ID.
		return false
	}
	return !slices.ContainsFunc(append(later, b.Restore), func(restore uint64) bool { return c.marked(id, restore) })
}
