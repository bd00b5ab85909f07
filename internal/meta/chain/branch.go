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
	// Late is set if the marks began only some time after the fork. See unmarked.go.
	Late bool `json:"late,omitempty"`
}

// promotion stands for the restore's ID in a copy's first branch, whose other side is the copy's source.
const promotion = 0

// Branched returns a log's branches, given its [Head.Restores] with a new one last.
func Branched(earlier []Branch, restores []uint64) []Branch {
	return append(slices.DeleteFunc(slices.Clone(earlier), func(b Branch) bool {
		return b.Restore != promotion && (b.From == nil || !slices.Contains(restores, b.Restore))
	}), Branch{Restore: restores[len(restores)-1]})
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

// Disowns reports whether the marks show that no segment with some ID wrote the log's entry before a position.
func (c *Chain) Disowns(id uint64, p batch.Position) bool {
	for i, b := range slices.Backward(c.branchesPastGaps()) {
		if b.From != nil && *b.From < p {
			if b.Restore == promotion && (id == c.ID || c.marked(id, promotion)) { // The first segment has the log's ID.
				return false
			}
			// A later restore may have no branch, if only a segment or an archive remembered it.
			return !slices.ContainsFunc(c.Restores, func(restore uint64) bool {
				return c.marked(id, restore) && !slices.ContainsFunc(c.Branches[:i], func(earlier Branch) bool { return earlier.Restore == restore })
			})
		}
	}
	return false
}
