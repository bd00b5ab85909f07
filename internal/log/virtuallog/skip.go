package virtuallog

import (
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A filtered read leaves out the batches that a [loglet.Sifter] has proved to have none of its tags, and scans all others.

// leastSifted is the fewest batches that are worth a question.
const leastSifted = 4

// A sifting is what a scan has learnt of a run of one segment's batches.
type sifting struct {
	segment uint64 // its ID
	loglet.Run
	without []loglet.Run
}

func (k *sifting) covers(segment *chain.Segment, at loglet.Offset) bool {
	return k.segment == segment.ID && k.From <= at && at < k.To
}

// mustSift reports whether a filtered scan, which has batches of a segment before it up to end, should first ask about them.
func (s *scan) mustSift(segment *chain.Segment, end loglet.Offset) bool {
	at := s.next.Offset
	if s.sifted.covers(segment, at) || s.meetsLoss(segment) {
		return false
	}
	return end-at >= leastSifted && (segment.End != nil || !s.recent(s.next)) && !s.short(segment, s.at, s.Reading)
}

// meetsLoss reports whether the scan may have a gap or a filler ahead of it. It must meet each, so it then leaves nothing out.
func (s *scan) meetsLoss(segment *chain.Segment) bool {
	return s.first < s.Chain.LostTo || segment.Holes.Batches > 0
}

// sift asks about a run of committed batches, and its answer covers at least the first. If that fails, the scan reads them all.
func (s *scan) sift(t *loop.Task, segment *chain.Segment, r loglet.Run) sifting {
	got := sifting{segment: segment.ID, Run: r}
	sifter, ok := s.logs.Protocols[segment.Placement.Protocol].(loglet.Sifter)
	if !ok {
		return got
	}
	q := loglet.TagQuery{Run: r, Priority: loglet.Priority{Class: s.class(segment, s.at, s.Reading), Log: s.Chain.ID}}
	for _, tag := range s.Filter {
		q.Tags = append(q.Tags, uint64(tag))
	}
	if without, err := sifter.Sift(t, segment.Placement.Of(segment.ID), q); err == nil && len(without) > 0 {
		got.without, got.To = without, without[len(without)-1].To
	} else if err != nil { // The disks may only be busy, so it asks again after a few spans.
		got.To = r.From + loglet.Offset(maxSpans*spanBytes/s.shape(segment).bytes)
	}
	got.To = min(max(got.To, r.From+1), r.To)
	return got
}

// skip moves a filtered scan, which has batches of a segment before it, to the next that it must read. It returns where those end.
//
// The last of the batches is read whatever it has, since only a batch can tell the reader what position it has reached.
func (s *scan) skip(segment *chain.Segment, end loglet.Offset) loglet.Offset {
	at, known := &s.next.Offset, &s.sifted
	if !known.covers(segment, *at) || s.meetsLoss(segment) {
		return end
	}
	for ; len(known.without) > 0 && known.without[0].From <= *at; known.without = known.without[1:] {
		*at = max(*at, min(known.without[0].To, end-1))
	}
	if len(known.without) > 0 {
		return min(end, known.without[0].From)
	}
	return end
}
