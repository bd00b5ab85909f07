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

// A Branch is what a log has written since one restore. Only a restored cluster has any, and that starts at cluster version 3 or above.
type Branch struct {
	Restore uint64 `json:"restore"`
	// From is set once the log has gone on. Every entry from there on has a segment that is marked with this restore or a later one.
	From *batch.Position `json:"from,omitempty"`
}

// Branched returns a log's branches after one more restore.
func Branched(earlier []Branch, restore uint64) []Branch {
	return append(slices.DeleteFunc(slices.Clone(earlier), func(b Branch) bool { return b.From == nil }), Branch{Restore: restore})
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
	last := len(c.Branches) - 1
	if last < 0 || c.Branches[last].From != nil || !c.marked(next.ID, c.Branches[last].Restore) || next.Source != nil && next.Source.Left == nil {
		return c.Branches
	}
	return append(slices.Clip(c.Branches[:last]), Branch{c.Branches[last].Restore, new(next.Start)})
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
			// A later restore may have no branch, if only a segment or an archive remembered it.
			return !slices.ContainsFunc(c.Restores, func(restore uint64) bool {
				return c.marked(id, restore) && !slices.ContainsFunc(c.Branches[:i], func(earlier Branch) bool { return earlier.Restore == restore })
			})
		}
	}
	return false
}
