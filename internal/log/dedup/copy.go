package dedup

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// A log that was made as a copy of another is a standby until it is promoted. A standby takes only a copier's records.
// Those need no tokens: an import names its position and the segment of the entry before it, and is written only if both match
// the tail. So a retry, or a second copier, writes nothing twice. A promotion is a record too, which orders it with every import.

const (
	// The source goes on unseen after the last entry that was copied. So a promotion skips more
	// generations than the source can have begun with resets, and more epochs than it gives out in a month.
	promotionResets = 10_000
	promotionEpochs = 1_000_000_000_000
)

// refusedByStandby is the answer to an append. No fence can be raised above this value, so it has no other meaning.
var refusedByStandby = Answer{Code: api.Error_FORBIDDEN, Value: math.MaxUint64}

// Copy is how far a copy of another log has got.
type Copy struct {
	// Segment is the ID of the source's segment that had the last entry, and Time is that entry's. Segment is zero after a gap.
	Segment uint64
	Time    batch.Time
	// GapTo is set from when a gap has been decided until a handover has moved the tail there. Nothing is imported or promoted meanwhile.
	GapTo batch.Position
	// Source has the highest values that copiers have reported.
	Source batch.Report
	// Once the log is Promoted, its own entries begin At a position.
	Promoted bool
	At       batch.Position
}

// skipped is the state once the tail has moved across lost positions.
func (c Copy) skipped(to batch.Position) Copy {
	if c.Segment = 0; c.GapTo <= to {
		c.GapTo = 0
	}
	return c
}

// knows reports whether a report has nothing new but its time. Copiers send such reports for as long as their source is idle.
// If those were written, the standby would grow until its retention had trimmed every entry, or its quota was used up.
func (c Copy) knows(r batch.Report) bool {
	return r.Tail <= c.Source.Tail && r.Generation <= c.Source.Generation && r.Epoch <= c.Source.Epoch
}

// decideCopied is [Draft.Decide] for a copier's record. Its answer has the tail, or with FENCED the position of the promotion.
func (d *Draft) decideCopied(r *batch.Record) (_ Answer, fresh bool) {
	switch s := &d.state; {
	case !d.IsCopy || s.Copy.Promoted:
		return Answer{Code: api.Error_FENCED, Value: uint64(s.Copy.At)}, false
	case !s.fits(r):
		return Answer{Code: api.Error_WRONG_TAIL, Value: uint64(s.Tail)}, false
	case r.Verdict == batch.SourceReport && s.Copy.knows(r.Report()):
		return Answer{Value: uint64(s.Tail)}, false
	case r.Verdict == batch.Promotion:
		r.SetBranch(d.Branch)
	}
	if d.Admit != nil && r.Verdict != batch.Promotion {
		if refusal := d.Admit(*r); refusal != 0 {
			return Answer{Code: api.Error_REFUSED, Value: refusal}, false
		}
	}
	d.state.advanceCopy(r)
	return Answer{Value: uint64(d.state.Tail)}, true
}

// fits reports whether a copier's record may come next in a standby.
func (s *State) fits(r *batch.Record) bool {
	switch {
	case r.Verdict == batch.SourceReport:
		return true
	case s.Copy.GapTo != 0:
		return false
	case r.Verdict == batch.Promotion:
		return !r.Conditional || r.ExpectTail == s.Tail
	case r.Verdict == batch.ImportGap:
		from, to := r.Gap()
		return from == s.Tail && to > from
	}
	run := r.Imported()
	return run.Position == s.Tail && run.Time >= s.Copy.Time && (s.Copy.Segment == 0 || run.After == s.Copy.Segment)
}

// advanceCopy moves the state past a copier's record.
func (s *State) advanceCopy(r *batch.Record) {
	switch c := &s.Copy; r.Verdict {
	case batch.Import:
		s.Tail, s.Age = s.Tail+batch.Position(r.Count), s.Age+uint64(r.Count)
		s.Fence, s.Generation = r.Fence, r.Generation
		c.Segment, c.Time = r.Imported().Segment, r.Imported().Time
	case batch.ImportGap:
		_, c.GapTo = r.Gap()
	case batch.SourceReport:
		was, now := c.Source, r.Report()
		c.Source = batch.Report{
			Tail: max(was.Tail, now.Tail), Generation: max(was.Generation, now.Generation),
			Epoch: max(was.Epoch, now.Epoch), Complete: max(was.Complete, now.Complete),
		}
	case batch.Promotion:
		c.Promoted, c.At = true, s.Tail
		s.Fence, s.Generation = 0, (max(s.Generation, c.Source.Generation)/promotionResets+1)*promotionResets
		// The source may itself have been promoted since the last report. The generation, which every entry carries, counts such promotions.
		promotions := s.Generation % resetRange / promotionResets
		s.Age = max(s.Age+promotions*promotionEpochs, c.Source.Epoch+promotionEpochs)
		s.BranchOff(r.Branch())
	}
}

// applyCopied moves the table past a copier's record. Any writer of the source may have tokens among the
// entries that were copied, so after a promotion every earlier epoch has expired, and no name is known to be new.
func (t *Table) applyCopied(r *batch.Record) {
	if t.advanceCopy(r); r.Verdict == batch.Promotion {
		t.horizon, t.forgotten = t.Age, fingerprints{lost: true}
	}
}

// RecallPromotion promotes a standby that has no record of its promotion, since that is lost or a loss has taken its place.
// The copiers' reports may be lost too, so it takes one that was kept elsewhere.
func (t *Table) RecallPromotion(at batch.Position, kept batch.Report) {
	if kept.Generation == WithoutResets(kept.Generation) { // The epoch depends on the resets that are known.
		kept.Generation += max(t.Generation, t.Copy.Source.Generation) % resetRange
	}
	t.applyCopied(new(kept.Record()))
	t.applyCopied(&batch.Record{Verdict: batch.Promotion})
	t.Copy.At = at
}

// Outgrows reports whether a source has got so far that the report kept for [Table.RecallPromotion] no longer stands for it.
// The epoch may lag a little, since the gap after a lost end adds far more to it.
func Outgrows(now, kept batch.Report) bool {
	const lag = promotionEpochs / 100
	return now.Generation/promotionResets > kept.Generation/promotionResets || now.Epoch > kept.Epoch+lag
}

// copyMark begins a checkpoint that has a [Copy]. Any other begins with a window, which is never negative.
var copyMark = binary.AppendUvarint(nil, math.MaxUint64)

func (c Copy) appendTo(b []byte) []byte {
	if c == (Copy{}) {
		return b
	}
	var promoted uint64
	if c.Promoted {
		promoted = 1
	}
	b = append(b, copyMark...)
	for _, v := range [...]uint64{
		c.Segment, uint64(c.Time), uint64(c.GapTo), uint64(c.Source.Tail), c.Source.Generation, c.Source.Epoch, uint64(c.Source.Complete), promoted, uint64(c.At),
	} {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

func decodeCopy(d *decoder) Copy {
	rest, marked := bytes.CutPrefix(d.rest, copyMark)
	if d.rest = rest; !marked {
		return Copy{}
	}
	return Copy{
		Segment: d.number(), Time: batch.Time(d.number()), GapTo: batch.Position(d.number()),
		Source:   batch.Report{Tail: batch.Position(d.number()), Generation: d.number(), Epoch: d.number(), Complete: batch.Time(d.number())},
		Promoted: d.number() != 0, At: batch.Position(d.number()),
	}
}
