package repair

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A segment that has intact entries behind a lost batch is copied, with a filler in the place of each lost batch. The copy is a segment
// like any other to the loglets, to repair and to a restore. It has a new placement, so that a node which returns brings nothing back.
//
// Only a sealed segment can move. So an open one first ends after its last intact batch, and the sequencer's replay stops at its first hole.

// salvageProtocol takes the copy. An archive may be the reason for the loss, and repair moves the segment on if the log wants that.
const salvageProtocol = "quorum"

// maxFillers is how many fillers are written at a time.
const maxFillers = 4096

// Remains are what is left of a segment.
type remains struct {
	end   batch.Boundary
	holes []batch.Hole
	// unread are all the batches that could not be read, in the holes and beyond the end.
	unread []loglet.Span
	// kept counts the entries behind the first lost position.
	kept uint64
	// fence and generation are the last that an append behind a hole had.
	fence, generation uint64
}

// survey looks for intact entries between a boundary, up to which a segment can be read, and an offset.
func (k *Repairer) survey(t *loop.Task, c *chain.Chain, s *chain.Segment, from batch.Boundary, to loglet.Offset) (remains, error) {
	left, lostSome, worthKeeping := remains{end: from}, false, false
	next := from.Offset
	for batches, unsure := range k.intact(t, s.Remains(), from.Offset, to) {
		if unsure != nil {
			return left, k.mayBeIntact(s.Number, unsure)
		}
		if next < batches[0].Start().Offset {
			left.unread = append(left.unread, loglet.Span{From: next, To: batches[0].Start().Offset})
		}
		next = batches[len(batches)-1].End().Offset
		for _, b := range batches {
			if left.end.Offset < b.Start().Offset {
				// A stand-in begins where the segment that was found before it ends, or else at the trim point, which may lie inside a batch.
				if s.Unplaced() && s.Number == c.First && left.end.Offset == 0 && left.end.Position < b.End().Position && s.Start <= c.Trim {
					left.end.Position = min(left.end.Position, b.Start().Position)
				}
				if !(batch.Hole{From: left.end, To: b.Start()}).Fillable() {
					continue
				}
				left.holes = append(left.holes, batch.Hole{From: left.end, To: b.Start()})
				lostSome = lostSome || left.end.Position < b.Start().Position
			}
			if left.end = b.End(); len(left.holes) == 0 {
				from = left.end // It can be read after all.
				continue
			}
			for r := range b.Heads().Records() {
				if r.Verdict == batch.Landed {
					left.fence, left.generation = r.Fence, r.GenerationAfter()
				}
				if lostSome {
					left.kept += uint64(r.Count)
				}
				worthKeeping = worthKeeping || r.Count > 0 && left.end.Position > c.Trim
			}
		}
	}
	if next < to && to == math.MaxInt64 {
		left.unread = append(left.unread, loglet.Span{From: next, To: next + 1})
	} else if next < to {
		left.unread = append(left.unread, loglet.Span{From: next, To: to})
	}
	switch {
	case !worthKeeping:
		return remains{end: from, unread: left.unread}, nil
	case s.End != nil && left.end != *s.End:
		left.holes, left.end = append(left.holes, batch.Hole{From: left.end, To: *s.End}), *s.End
	}
	return left, nil
}

// loss describes the holes and what follows the end. If the segment is open, its log is to go on at resumption.
func (r remains) loss(s *chain.Segment, resumption batch.Position) Loss {
	last := batch.Hole{From: r.end, To: batch.Boundary{Position: resumption}}
	if s.End != nil {
		last.To = *s.End
	}
	lost := Loss{From: r.end.Position, To: r.end.Position, Kept: r.kept}
	for i, h := range append(slices.Clip(r.holes), last) {
		if s.End != nil {
			lost.Batches += uint64(h.To.Offset - h.From.Offset)
		}
		if some := h.From.Position < h.To.Position; i == 0 || some && lost.From == lost.To {
			lost.From, lost.To = h.From.Position, h.To.Position
		} else if some {
			lost.To = h.To.Position
		}
	}
	return lost
}

// probes lists unread batches for the other nodes to try. If the copies are on nodes, those have said what they hold, and
// the first will do. Otherwise they are both ends of each span and then all that is between, or an even sample of that.
func (r remains) probes(p loglet.Placement) (offsets []loglet.Offset) {
	var unread loglet.Offset
	for _, span := range r.unread {
		if len(p.AllMembers()) > 0 {
			return []loglet.Offset{span.From}
		}
		offsets, unread = append(offsets, span.From, span.To-1), unread+span.To-span.From
	}
	for _, span := range r.unread {
		for at := span.From + 1; at < span.To-1; at += unread/maxProbes + 1 {
			offsets = append(offsets, at)
		}
	}
	return slices.Compact(offsets)
}

// noteIn tells an open segment what the next sequencer needs in order to do without the batches from the first hole on.
func (r remains) noteIn(open *chain.Segment) {
	if open.FirstHole = nil; len(r.holes) > 0 {
		open.FirstHole = &r.holes[0].From
	}
	if cmp.Or(cmp.Compare(r.generation, open.Generation), cmp.Compare(r.fence, open.Fence)) > 0 {
		open.Fence, open.Generation = r.fence, r.generation
	}
}

func (r remains) notedIn(open *chain.Segment) bool {
	return len(r.holes) == 0 || open.FirstHole != nil && *open.FirstHole == r.holes[0].From
}

// beingSalvaged reports whether a process that is still running has set out to fill a segment's holes.
func (k *Repairer) beingSalvaged(s *chain.Segment) bool {
	return s.Salvager != nil && k.peers.Get(s.Salvager.Node).Up && k.peers.Get(s.Salvager.Node).Incarnation == s.Salvager.Incarnation
}

// endSettled fails if a segment is followed by a missing stretch whose loss has not been accepted. If that were found, it would
// give the segment a later end. The log could then neither undo a loss before that end, nor drop the batches that nobody gave up.
func endSettled(c *chain.Chain, s *chain.Segment) error {
	next := c.StandInAfter(s)
	if next == nil {
		return nil
	}
	to := ""
	if next.End != nil {
		to = fmt.Sprint(" --to ", next.End.Position)
	}
	return api.Errorf(api.Error_INVALID, "where segment %d ends is not known, so nothing of it was given up: first bring back what follows it, "+
		"or see 'switchyard log accept-loss %s --from %d%s'", s.Number, c.Name, next.Start, to)
}

// fillHoles moves a sealed segment to a copy that has fillers in its holes.
// It goes on if the caller is cancelled, since a large segment may outlast any one request.
func (k *Repairer) fillHoles(t *loop.Task, log *virtuallog.Log, s *chain.Segment, holes []batch.Hole, lost Loss, stillAbsent func() error) error {
	if err := k.logs.Store.CheckAttempt(t); err != nil {
		return err
	}
	return t.Wait(func(done func(error)) {
		k.Go(func(t *loop.Task) {
			err := k.moveWithFillers(t, log, s, holes, chain.Holes{From: lost.From, To: lost.To, Batches: lost.Batches}, stillAbsent)
			if err != nil {
				err = api.Errorf(api.Error_UNKNOWN, "cannot copy the intact entries of segment %d, so nothing of it was given up: %v", s.Number, err)
			}
			done(err)
		})
	})
}

// moveWithFillers takes the steps of [Repairer.round]: it records a placement, fills it, and switches to it.
func (k *Repairer) moveWithFillers(t *loop.Task, log *virtuallog.Log, s *chain.Segment, holes []batch.Hole, given chain.Holes, stillAbsent func() error) error {
	w := k.logStates[log]
	if w == nil {
		return log.Gone()
	}
	candidates := k.candidates()
	for _, c := range k.placer.Candidates() { // A node that is down keeps a place, for repair to fill or replace.
		if !k.view.nodes[c.Node].target {
			candidates = append(candidates, c.Member)
		}
	}
	target, err := k.place(chain.Destination{Protocol: salvageProtocol}, w.Chain, w.Chain.Layout.Replicas, 0, candidates)
	if err != nil {
		return err
	}
	moving := s.Revised(func(s *chain.Segment) {
		s.Moving, s.Whole, s.Salvager = target, false, &chain.Salvager{Node: k.Name, Incarnation: k.peers.Get(k.Name).Incarnation}
	})
	// A rebuild may give the segment new versions meanwhile, so the placement says whether the move is still this one.
	ifOwn := func(edit func(*chain.Chain, *chain.Segment) *chain.Change) error {
		return k.update(t, w, func(c *chain.Chain) *chain.Change {
			if now := c.Segment(s.Number); now != nil && now.Moving != nil && now.Moving.ID == target.ID {
				return edit(c, now)
			}
			return nil
		})
	}
	k.revise(t, w, []*chain.Segment{moving})
	if now := w.Chain.Segment(s.Number); now == nil || now.Moving == nil || now.Moving.ID != target.ID {
		return errOvertaken
	}
	reachable := target.Filter(k.present)
	copied := *s
	copied.Start = min(s.Start, holes[0].From.Position)
	if err = k.copyWithFillers(t, w.Chain, &copied, holes, reachable); err == nil {
		err = ifOwn(func(c *chain.Chain, now *chain.Segment) *chain.Change {
			if now.Start != s.Start || *now.End != *s.End || stillAbsent() != nil {
				return nil // A rebuild has learned better bounds than those of the copy, or a node may fill the holes.
			}
			return c.Salvage(now, copied.Start, len(reachable.Members) == len(target.Members), given)
		})
	}
	_ = ifOwn(func(c *chain.Chain, now *chain.Segment) *chain.Change { // It fails only if the log is gone.
		return c.Revise([]*chain.Segment{now.Revised(func(s *chain.Segment) { s.Moving = nil })})
	})
	k.condemnLateWrites(t, w, s.Number, *target)
	if now := w.Chain.Segment(s.Number); now != nil && now.Placement.ID != target.ID {
		return cmp.Or(err, errOvertaken)
	}
	return nil
}

// copyWithFillers writes a segment to some members of a new placement, and reads it back. It fails if more is lost than the holes.
func (k *Repairer) copyWithFillers(t *loop.Task, c *chain.Chain, s *chain.Segment, holes []batch.Hole, to loglet.Placement) error {
	description := k.describeCopy(t, c, s).Encode()
	source := loglet.Source(func(t *loop.Task, from, to loglet.Offset) (fillers [][]byte, _ error) {
		if i := sort.Search(len(holes), func(i int) bool { return from < holes[i].To.Offset }); i < len(holes) && from < holes[i].From.Offset {
			to = min(to, holes[i].From.Offset)
		} else if i < len(holes) {
			for at := from; at < min(to, holes[i].To.Offset, from+maxFillers); at++ {
				fillers = append(fillers, holes[i].Filler(s.ID, at, description))
			}
			return fillers, nil
		}
		for batches := range k.readable(t, s.Remains(), from, to) {
			all := raw(batches)
			if from == 0 {
				all[0] = batches[0].Relabelled(description)
			}
			return all, nil
		}
		return nil, fmt.Errorf("%w batch %d", errUnreadable, from)
	})
	// The first batch goes alone, since a restore would take a copy without it for one of the old ones.
	for _, length := range []loglet.Offset{1, s.End.Offset} {
		if err := k.logs.Protocols[salvageProtocol].Fill(t, to, length, source.Shared(4*maxChunkBytes)); err != nil {
			return err
		}
	}
	end := s.Beginning()
	for batches := range k.readable(t, &chain.Segment{ID: s.ID, End: s.End, Placement: to}, 0, s.End.Offset) {
		end = batches[len(batches)-1].End()
	}
	if end != *s.End {
		return fmt.Errorf("batch %d of the new copy cannot be read back", end.Offset)
	}
	return nil
}

// describeCopy returns the description by which a restore tells a copy with fillers from the segment's older ones, and from a rehearsal's.
func (k *Repairer) describeCopy(t *loop.Task, c *chain.Chain, s *chain.Segment) *chain.Description {
	opened := *s
	opened.End, opened.Moving, opened.Salvager, opened.Whole, opened.Restored = nil, nil, nil, false, nil
	opened.AcceptedEnd, opened.FirstHole, opened.Holes, opened.Salvages, opened.Version = nil, nil, chain.Holes{}, 0, 0
	opened.Remnant, opened.Unproven, opened.Sought = nil, nil, false
	d := c.Describe(&opened)
	for first := range k.readable(t, s, 0, 1) {
		if own, err := chain.ReadDescription(first[0]); err == nil {
			own.Restore = d.Restore
			d = own
		}
	}
	d.Salvages = s.Salvages + 1
	return d
}
