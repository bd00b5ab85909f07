package chain

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// The IDs beyond a fork have no marks (branch.go) if it was made below cluster version 3, or if no input of a later restore knew its position.
// Such a log remembers the IDs of the segments that it drops instead. It also begins to mark its new segments, so that this comes to an end.

const (
	// A head has at most maxSpans spans, of spanSegments each. It forgets the oldest.
	maxSpans, spanSegments = 64, 64
	// tagBytes is how much of an ID is remembered.
	tagBytes = 4
)

// A DroppedSpan is positions whose segments have been dropped. Each entry from From to before To was written by a segment that Tags has.
type DroppedSpan struct {
	From batch.Position `json:"from"`
	To   batch.Position `json:"to"`
	Tags []byte         `json:"tags"`
}

// A Past is spans in order of position. It says nothing of the positions between them, so a node of 0.2.0 may drop it, or fail to extend it.
type Past []DroppedSpan

// End is where the last span ends.
func (past Past) End() batch.Position {
	if len(past) == 0 {
		return 0
	}
	return past[len(past)-1].To
}

func tagOf(id uint64) []byte { return binary.BigEndian.AppendUint32(nil, uint32(id)) }

// disowns reports whether some other segment than the one with an ID wrote the entry before a position.
func (past Past) disowns(id uint64, p batch.Position) bool {
	i := slices.IndexFunc(past, func(s DroppedSpan) bool { return s.From < p && p <= s.To })
	if i < 0 {
		return false
	}
	claimed := tagOf(id)
	for tag := range slices.Chunk(past[i].Tags, tagBytes) {
		if bytes.Equal(tag, claimed) {
			return false
		}
	}
	return true
}

// with adds the positions of one more segment, and leaves the memory of past alone.
func (past Past) with(id uint64, from, to batch.Position) Past {
	span := DroppedSpan{from, to, tagOf(id)}
	if n := len(past); n > 0 && past[n-1].To == from && len(past[n-1].Tags) < spanSegments*tagBytes {
		past, span = past[:n-1], DroppedSpan{past[n-1].From, to, slices.Concat(past[n-1].Tags, span.Tags)}
	}
	return append(slices.Clip(past[max(0, len(past)+1-maxSpans):]), span)
}

// pastWith returns the past once a segment has been dropped.
func (c *Chain) pastWith(past Past, s *Segment) Past {
	from := s.Start
	if left := c.Left(); left != nil { // A reader of a copied entry may name the source's segment.
		from = max(from, *left)
	} else if s.Source != nil {
		return past
	}
	if from >= s.End.Position || !s.WroteAll() || !c.hasUnmarkedFork() ||
		slices.ContainsFunc(c.Branches, func(b Branch) bool { return b.From != nil && *b.From <= from }) {
		return past
	}
	return past.with(s.ID, from, s.End.Position)
}

// hasUnmarkedFork reports whether the log has gone on from a restore or a promotion at which no branch of its own begins.
func (c *Chain) hasUnmarkedFork() bool {
	unmarked := func(restore uint64) bool {
		return !slices.ContainsFunc(c.Branches, func(b Branch) bool { return b.Restore == restore && !b.Late })
	}
	return slices.ContainsFunc(c.Restores, unmarked) || c.Left() != nil && unmarked(promotion)
}

// BeginMarks adds to a change, if there is one, that a log which has a fork and no marks gets them from now on. It needs cluster version 3.
func (c *Chain) BeginMarks(change *Change) *Change {
	if change != nil && len(c.Branches) == 0 && c.hasUnmarkedFork() {
		late := Branch{Restore: promotion, Late: true}
		if n := len(c.Restores); n > 0 {
			late.Restore = c.Restores[n-1]
		}
		change.Head.Branches = []Branch{late}
	}
	return change
}
