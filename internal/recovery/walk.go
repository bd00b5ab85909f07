package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A walk makes one log's chain, from its last segment backwards.
type walk struct {
	*Rebuilder
	*logEvidence
	e *evidence
	t *loop.Task

	head     chain.Head
	recovery chain.Recovery
	// gaps are those that the log is known to have. See gaps.go.
	gaps []Gap
	// reopening is set in a walk that tries to do without one machine, and stays set if the last segment allows that.
	reopening bool
	// segments are those so far, last first.
	segments []*chain.Segment
	// skipped is a segment that the chain does without, and from whose link the walk goes on. See [walk.prependBefore].
	skipped *chain.Segment
	// floor, if set, is the segment at which a walk across a stand-in ends. See search.go.
	floor *chain.Segment
	// doubted is the ID of a segment whose remnant must not be kept: see [walk.setAsideForRemnant].
	doubted uint64
	// showing has the answers of [walk.shows].
	showing map[string]bool
	// unsound has the IDs of the segments with several archived copies, of which none reads back.
	unsound []uint64
}

// walkLog walks one log's chain.
func (r *Rebuilder) walkLog(t *loop.Task, e *evidence, l *logEvidence, reopening bool) *walk {
	w := &walk{Rebuilder: r, logEvidence: l, e: e, t: t, gaps: l.knownGaps(t), reopening: reopening, showing: map[string]bool{}}
	last := w.findLast()
	w.makeHead(last)
	w.ruleOutLostHistory()
	w.ruleOutResumption(last)
	if !w.endInRemnant(last) {
		w.endLast(last)
		w.setAsideUnproven()
	}
	w.walkBack()
	w.judge()
	w.recordUnproven()
	w.recordInherited()
	return w
}

// recordInherited names the log's archives in its head, since its segments there may be trimmed from this chain and live on in another.
func (w *walk) recordInherited() {
	archives := slices.Concat(w.archives, []chain.Destination{w.head.Policy.Archive})
	for _, s := range w.segments {
		archives = withArchive(archives, chain.DestinationOf(s.Placement))
	}
	locations := slices.Clone(w.head.Inherited)
	for _, d := range archives {
		if d.Protocol == api.ArchiveProtocol {
			locations = append(locations, d.Location, d.Mirror)
		}
	}
	slices.Sort(locations)
	w.head.Inherited = slices.DeleteFunc(slices.Compact(locations), func(location string) bool { return location == "" })
}

// rebuild stores the best chain that the evidence allows, if that is better than the one in the store.
func (r *Rebuilder) rebuild(t *loop.Task, e *evidence, l *logEvidence) error {
	w, choosing := r.walkLog(t, e, l, true), false
	if w.reopening {
		// A log that is recovering for another reason stays unresolved too, since the missing machine may return meanwhile.
		if _, err := w.chain(); err != nil || w.recovering() {
			sealable := err == nil && w.recovery.Undecided == ""
			w = r.walkLog(t, e, l, false)
			w.recovery.Sealable = sealable && (w.recovery.Missing != nil || w.recovery.Disabled != "")
		} else if choice := w.unchosen(); choice != nil { // The next round goes on.
			w, choosing = r.walkLog(t, e, l, false), true
			w.recovery.Chosen, w.recovery.Sealable = choice, true
		} else if err := w.recordChoice(t, w.segments[0]); err != nil {
			return err
		} else {
			w.reopen()
		}
	}
	next, err := w.chain()
	if err != nil { // The other logs must not wait for this one.
		w.segments, w.recovery.Undecided = w.segments[:1], "its segments do not fit together ("+err.Error()+")"
		w.recovery.Misfit = true
		w.segments[0].Restored = new(w.committed(w.segments[0]))
		next, err = w.chain()
	}
	if err != nil {
		return err
	}
	if open := next.Open(); next.Recovery != nil && open.Restored == nil {
		panic(fmt.Sprintf("recovery: log %q is recovering, and nothing limits how far its last segment is read", l.name))
	}
	unchosen := w.unchosenCopies(next) // A node that answers late may have some, and yet add nothing to the chain.
	if err := r.logs.Store.Keep(t, slices.Concat(unchosen, w.unchosenArchived(next))...); err != nil {
		return err
	} else if err := w.keepGivenUp(); err != nil {
		return err
	}
	view := w.view()
	if l.old != nil && !choosing {
		if w.heardLess(next) {
			if next = w.restated(); next == nil {
				return nil
			}
		}
		if w.same(next) || w.yields(next, view) {
			r.weighed[l.id] = view
			return nil
		}
	}
	var leftovers []loglet.Placement
	if next.Recovery == nil && len(w.unanswered()) == 0 {
		leftovers = w.withLeftOut(w.leftovers(), next, unchosen)
	}
	if err := r.restoreCursors(t, l); err != nil {
		return err
	}
	if err := r.logs.Store.Replace(t, l.old, next, leftovers); err != nil {
		return err
	}
	r.weighed[l.id] = view
	r.logger.Info("rebuilt a log", "log", l.name, "segments", next.Segments.Len(), "from", next.Trim, "recovering", next.Refusal())
	return nil
}

// later reports whether a comes after b in their log. A log that went on after an accepted loss used
// the numbers of the lost segments again, and a node that was away then may still have those. Of two
// successors with one number, the later attempt replaced the earlier, which had then taken over nothing.
func later(a, b *chain.Segment) bool {
	return cmp.Or(compareNumbers(a, b), cmp.Compare(a.Attempt, b.Attempt)) > 0
}

// findLast returns a copy of the latest segment that is known to have been written to. One that was only
// recorded had acknowledged nothing, and the backup that has it may be from before an earlier restore.
func (w *walk) findLast() *chain.Segment {
	var last *chain.Segment
	if w.known != nil {
		for s := range w.known.Segments.All() {
			written := s.End != nil && !s.Empty() || s.End == nil && (s.Restored.Offset > 0 || w.known.Recovery.Inventoried || s.ID == w.known.Recovery.Last)
			if written && !s.Unplaced() && !w.passedOver(s) {
				last = s
			}
		}
	}
	for _, s := range w.described {
		if !w.prepared(s) && !w.passedOver(&s.description.Segment) && (last == nil || later(&s.description.Segment, last)) {
			last = &s.description.Segment
		}
	}
	switch {
	case last == nil && w.known != nil:
		last = w.known.Open()
	case last == nil:
		last = &chain.Segment{ID: w.NewID(), Number: w.records[len(w.records)-1].Open.Number, Sequencer: w.Name}
		for _, record := range w.records {
			last.Start, last.StartTime = max(last.Start, record.Trim), max(last.StartTime, record.Open.End.Time)
			last.Source = cmp.Or(record.Source, last.Source)
		}
	case w.inKnown(last.Number, last.ID) != nil:
		last = w.inKnown(last.Number, last.ID)
	}
	last = new(*last)
	for _, record := range w.records { // If a later segment is given up unseen, the log goes on with its fence.
		if record.Open.Number >= last.Number && cmp.Or(cmp.Compare(record.Generation, last.Generation), cmp.Compare(record.Fence, last.Fence)) > 0 {
			last.Fence, last.Generation = record.Fence, record.Generation
		}
	}
	return last
}

// prepared reports whether a segment is the successor that the lost store had ready for the one that is last by an operator's
// word. It may have taken over since, but no other can have. The chain keeps it, and an ordinary handover finds out.
func (w *walk) prepared(s *traces) bool {
	c := w.known
	return c != nil && c.Open().ID == c.Recovery.Last && c.SuccessorID() == s.description.Segment.ID && !w.deleted()
}

// inKnown returns the segment with a number and an ID, if the chain in the store has it.
func (w *walk) inKnown(number, id uint64) *chain.Segment {
	if w.known == nil {
		return nil
	}
	if s := w.known.Segment(number); s != nil && s.ID == id && (!s.Unplaced() || s.End == nil && s.Remnant == nil) {
		return s
	}
	return nil
}

// makeHead takes the settings from whatever saw the log last. Positions only rise, so the highest counts.
func (w *walk) makeHead(last *chain.Segment) {
	h, d := &w.head, w.e.segment(last.ID).description
	if w.known != nil {
		*h = w.known.Head
		w.recovery = chain.Recovery{Confirmed: h.Recovery.Confirmed, Last: h.Recovery.Last, Beyond: h.Recovery.Beyond, Chosen: h.Recovery.Chosen, BackedUp: h.Recovery.BackedUp}
	}
	current := w.inKnown(last.Number, last.ID) != nil
	if d != nil && !current {
		h.Layout, h.Policy, h.Migration = d.Layout, d.Policy, d.Migration
	}
	if len(w.records) > 0 {
		if record := w.latestSettings(); record.Open.Number >= last.Number {
			h.Layout, h.Policy, h.Migration = record.Layout, record.Policy, record.Migration
		} else if len(w.e.missing()) <= 1 && w.e.remembers {
			h.Policy = record.Policy // Two nodes record each policy, and a begin may be written from a mirror that lacks it.
		}
	}
	if d != nil {
		h.Trim, h.LostTo = max(h.Trim, d.Trim), max(h.LostTo, d.LostTo)
		h.Stop = h.Stop.Later(d.Stop)
	}
	for _, record := range w.records {
		h.Trim, h.LostTo = max(h.Trim, record.Trim), max(h.LostTo, record.LostTo)
		if len(h.Forerunners) == 0 {
			h.Forerunners = record.Forerunners
		}
		h.InheritedFence, h.Stop = cmp.Or(h.InheritedFence, record.InheritedFence), h.Stop.Later(record.Stop)
	}
	h.Restores = append(w.e.pastRestores(w.logEvidence), w.e.restore)
	w.recallPast(last)
	h.ID, h.TrimAsked, h.Overrule = w.id, w.heldTrim(), 0
	h.TrimTarget = max(h.Trim, h.TrimAsked)
	if w.known == nil || !w.known.Recovery.Inventoried {
		h.Swap, h.TrimPaused = nil, true
	} else if h.Policy != w.known.Policy || h.TrimAsked > w.known.TrimAsked {
		h.TrimPaused = true // An operator has confirmed another policy, or has not seen this trim.
	}
}

// recallPast gives the head what tells a reader of a fork when the chain no longer has the reader's segment.
func (w *walk) recallPast(last *chain.Segment) {
	// A branch begins with a new segment, and in a standby only after the promotion.
	h, standby := &w.head, last.Source != nil && last.Source.Left == nil && !last.Unplaced()
	best := chain.Branched(&chain.Head{}, h.Restores, false)
	if w.known != nil {
		best = chain.Branched(&w.known.Head, h.Restores, standby || w.known.Open().ID == last.ID)
	}
	for _, record := range w.records {
		if d := record.Dropped; d != nil && (h.Dropped == nil || d.End.Position >= h.Dropped.End.Position) {
			h.Dropped = d
		}
		earlier := &chain.Head{Branches: record.Branches, Restores: record.Restores}
		if branches := chain.Branched(earlier, h.Restores, standby || record.Open.ID == last.ID); certainty(branches) >= certainty(best) {
			best = branches
		}
	}
	h.Branches = best
}

// certainty ranks the accounts of a log's branches, first by how many have a position.
func certainty(branches []chain.Branch) (n int) {
	for _, b := range branches {
		if b.From != nil {
			n += 1 << 16
		} else if !b.Late {
			n++
		}
	}
	return n
}

// walkBack adds the segments before those that the walk has, as far as the trim point.
func (w *walk) walkBack() {
	for i := 0; ; i++ {
		w.t.Breathe(i)
		next := cmp.Or(w.skipped, w.segments[len(w.segments)-1])
		if w.skipped = nil; w.floor != nil && next.Number <= w.floor.Number {
			return
		}
		link := w.previous(next)
		if link == nil {
			return
		}
		s, whole := w.sealed(*link)
		// The next sequencer starts from the last checkpoint, so that one is needed even if it is trimmed.
		needed := w.floor == nil && !slices.ContainsFunc(w.segments, func(s *chain.Segment) bool {
			end := cmp.Or(s.End, s.Restored)
			return end != nil && end.Checkpointed()
		})
		// An operator's cut may have taken that checkpoint. A trimmed segment that is only
		// hoped for must not then join the chain behind the operator, for the next sequencer to wait on.
		if known := w.inKnown(link.Number, link.ID); link.End.Position <= min(w.head.Trim, w.head.LostTo) && (known == nil || known.Empty()) {
			whole = whole && w.found(s)
		}
		if needed && !whole {
			w.leaveUnresolved("the segment before its last one was not found")
		}
		if link.End.Position <= w.head.Trim && (!needed || !whole) {
			return
		}
		if s == nil {
			w.bridge(*link)
			continue
		}
		if known := w.inKnown(s.Number, s.ID); known != nil && w.e.segment(next.ID).description == nil && next.Salvages == 0 {
			s.Restored = known.Restored // An end that an earlier round took from a commit point is no more exact now.
		}
		if _, relinked := w.relink(next); relinked {
			s.Shortened = true // So that the next manifests have the link too.
		}
		w.prependBefore(s, whole)
	}
}

// previous returns the link to the last segment before s that is not empty, or nil if there is none.
func (w *walk) previous(s *chain.Segment) *chain.Link {
	if g := w.gapBelow(s.Start); s.Unplaced() && g.To == s.Start && g.To > 0 {
		return w.outOfGaps(g.Previous)
	}
	return w.outOfGaps(w.recordedLink(s))
}

// recordedLink is [walk.previous] by the links alone.
// The chain in the store comes first, since it has the losses that an operator has accepted.
func (w *walk) recordedLink(s *chain.Segment) *chain.Link {
	var described *chain.Link
	if d := w.e.segment(s.ID).description; d != nil && d.Segment.Start == s.Start { // Or else one of the two is a remnant's.
		described = d.Previous
	}
	relink, relinked := w.relink(s)
	if relinked {
		described = relink
	}
	if known := w.inKnown(s.Number, s.ID); known == nil || known.Start != s.Start || w.known.Recovery.Misfit || relinked && relink == nil {
		return described
	}
	givenUp := false
	for before := w.known.Segment(s.Number - 1); before != nil; before = w.known.Segment(before.Number - 1) {
		switch {
		case before.Empty():
			givenUp = givenUp || described != nil && described.ID == before.ID
		case before.Restored != nil && described != nil && !givenUp:
			return described // The chain has only that segment's commit point: see [walk.bridge].
		default:
			link := &chain.Link{Number: before.Number, ID: before.ID, End: *before.End}
			if relinked && endsSooner(relink, link) {
				return relink // The chain is from before that loss.
			}
			return link
		}
	}
	if described != nil && described.End.Position > w.head.Trim {
		return nil // It has been given up.
	}
	return described
}

// linked returns a copy of the segment that a link names, or nil if nothing is known of it.
func (w *walk) linked(link chain.Link) *chain.Segment {
	known, salvages := w.inKnown(link.Number, link.ID), 0
	if known != nil {
		salvages = known.Salvages
	}
	switch d := w.redescribe(link, salvages); {
	case d != nil && (known == nil || d.Salvages > salvages && d.Segment.Start != known.Start && w.counted(link.ID, salvages, link.End.Offset, known.Placement) == d.Salvages):
		return new(d.Segment) // In the second case its remnant has been kept since the chain was made.
	case known != nil:
		return new(*known)
	}
	return nil
}

// sealed is [walk.linked] with the link's end and the best placement. It also says
// whether all of the segment has been found, or may yet be on a node that has not answered.
func (w *walk) sealed(link chain.Link) (_ *chain.Segment, whole bool) {
	s := w.linked(link)
	if s == nil {
		return nil, false
	}
	s.End, s.Restored, s.AcceptedEnd, s.FirstHole = &link.End, nil, nil, nil
	// An operator may have had its holes filled during this restore, in copies that no inventory lists.
	if w.known == nil || !w.known.Recovery.Inventoried {
		s.Holes, s.Salvager = chain.Holes{}, nil
	} else if s.Holes.Batches > 0 {
		return s, true
	}
	moving := s.Moving
	found := w.locate(s, link.End.Offset)
	if s.Salvager != nil {
		s.Moving = moving
	}
	s.Sought = found.tail(1) < link.End.Offset
	return s, !s.Sought || w.awaited(s.Placement)
}

// found reports whether those that have answered hold all of a sealed segment.
func (w *walk) found(s *chain.Segment) bool {
	return s.Holes.Batches > 0 || slices.ContainsFunc(w.e.segment(s.ID).assemblies(s.End.Offset, s.Placement), func(a assembly) bool { return a.tail(1) >= s.End.Offset })
}

// locate gives a segment the best placement of those that were found. It keeps the one
// that it has if that may be better, and is out of reach.
func (w *walk) locate(s *chain.Segment, length loglet.Offset) assembly {
	found, original := w.e.segment(s.ID), s.Placement
	if found.description != nil {
		original = found.description.Segment.Placement
	}
	s.Moving = nil
	if found = w.current(s, length, original); s.Salvages > 0 {
		original = loglet.Placement{} // Its members have what was given up.
	}
	a, ok := best(found.assemblies(length, original), length, w.head.Layout.Replicas, s.Placement, original)
	if !ok {
		return assembly{stored: new(stored)}
	}
	if a.stored != nil {
		a.stored = w.soundest(s.ID, found, a.stored, length)
	}
	was := s.Placement
	if a.tail(1) >= length || length == endless || s.Unplaced() || !w.awaited(s.Placement) || a.resembles(s.Placement) {
		s.Placement, s.Whole = w.e.place(a, length, w.head.Layout.Replicas, w.NewID, s.Placement, original)
	}
	if s.Copies == 0 && found.description != nil {
		s.NoteCopies(&found.description.Segment)
	}
	if a.stored != nil && s.Placement.ID == a.stored.ID {
		w.findMirror(s, found, was)
	}
	return a
}

// findMirror gives an archived segment its second location again: the one at which it was also found,
// or else the one that the log's archive has. Repair then writes the copy that is missing there.
func (w *walk) findMirror(s *chain.Segment, found *traces, was loglet.Placement) {
	p := s.Placement
	if p.Protocol != api.ArchiveProtocol || p.Location == "" {
		return
	}
	mirrored := func(location, mirror string) loglet.Placement {
		archived := chain.ArchivedOf(p)
		archived.Mirror = mirror
		return archived.At(p.ID, location)
	}
	var locations []string // An operator may have spelled one in another way.
	for _, other := range found.stored {
		if other.ID == p.ID && !slices.ContainsFunc(locations, at(other.Location)) {
			locations = append(locations, other.Location)
		}
	}
	fits := func(d chain.Destination) bool {
		return d.Mirror != "" && !slices.ContainsFunc(locations, func(l string) bool { return !at(d.Location)(l) && !at(d.Mirror)(l) })
	}
	pair := slices.IndexFunc(w.archives, func(d chain.Destination) bool { return fits(d) && was.ID == p.ID && d == chain.DestinationOf(was) })
	alone := pair < 0 && slices.ContainsFunc(w.archives, func(d chain.Destination) bool { return d.Mirror == "" && at(d.Location)(p.Location) })
	if pair < 0 {
		pair = slices.IndexFunc(w.archives, fits)
	}
	if pair < 0 { // One server may have two names, which must not pass for an archive and its mirror.
		pair = slices.IndexFunc(w.archives, func(d chain.Destination) bool {
			return d.Mirror != "" && slices.ContainsFunc(locations, at(d.Location)) && slices.ContainsFunc(locations, at(d.Mirror))
		})
	}
	switch {
	case pair >= 0 && (len(locations) > 1 || !alone || !w.shows(w.archives[pair].Location) || !w.shows(w.archives[pair].Mirror)):
		s.Placement, s.Whole = mirrored(w.archives[pair].Location, w.archives[pair].Mirror), s.Whole && len(locations) > 1
	case len(locations) > 1:
		s.Placement = mirrored(locations[0], locations[1])
	}
}

// at returns a test for the spellings of a location.
func at(location string) func(string) bool {
	return func(other string) bool { return other == location || blob.Same(other, location) }
}

// shows reports whether a location has been listed in full, and has something of the log. A directory looks empty until it is mounted.
func (w *walk) shows(location string) bool {
	shows, asked := w.showing[location]
	if !asked {
		shows = w.e.listed[chain.Destination{Protocol: api.ArchiveProtocol, Location: location}] && slices.ContainsFunc(w.described, func(s *traces) bool {
			return slices.ContainsFunc(s.stored, func(p stored) bool { return p.Location == location })
		})
		w.showing[location] = shows
	}
	return shows
}

// awaited reports whether some part of a placement is with a node or at a place that has not answered.
func (w *walk) awaited(p loglet.Placement) bool {
	if len(p.AllMembers()) > 0 {
		return slices.ContainsFunc(p.Nodes(), func(name string) bool { return slices.Contains(w.e.silent, name) })
	}
	return slices.ContainsFunc(slices.Concat(w.e.anyLog, w.archives), func(place chain.Destination) bool {
		return place.Protocol == p.Protocol && (p.Location == "" || place.Location == p.Location) && w.e.silentPlace(place)
	})
}

// bridge crosses a stretch of segments of which nothing was found, the last of which a link names.
func (w *walk) bridge(link chain.Link) {
	gap, before, whole := w.standIn(link)
	if gap.Start < link.End.Position { // Or else the stretch had no entries.
		if link.ID != w.doubted {
			w.findRemnant(gap)
		}
		w.prepend(gap)
		w.recovery.Missing = &gap.Start
	} else if before == nil {
		w.skipped = gap // It follows a loss.
	}
	w.prependBefore(before, whole)
}

// prependBefore adds a sealed segment, if there is one, and records that it is missing unless it was found whole.
// A segment with no entries is never missing. An idle log gets one at each failover, and a backup
// may name one that an earlier restore has already done without.
func (w *walk) prependBefore(before *chain.Segment, whole bool) {
	switch {
	case before == nil:
	case whole:
		w.prepend(before)
	case before.Start == before.End.Position:
		w.skipped = before
	default:
		w.prepend(before)
		w.recovery.Missing = &before.Start
	}
}

// standIn returns one for such a stretch, and the segment before it as [walk.sealed] does, if there is one.
// That has lost its successor, so it is trusted only up to its commit point. A stand-in reaches
// back no further than a loss, and the walk then goes on before that.
func (w *walk) standIn(link chain.Link) (gap, before *chain.Segment, whole bool) {
	lostTo := w.gapBelow(link.End.Position).To
	var earlier []*chain.Segment
	for _, s := range w.described {
		earlier = append(earlier, &s.description.Segment)
	}
	if w.known != nil {
		earlier = slices.AppendSeq(earlier, w.known.Segments.All())
	}
	earlier = slices.DeleteFunc(earlier, func(s *chain.Segment) bool {
		return s.Number >= link.Number || s.Start < lostTo || s.Start > link.End.Position || s.Empty() || s.Unplaced() || w.emptied(s) || w.wasGivenUp(s, link)
	})
	slices.SortStableFunc(earlier, func(a, b *chain.Segment) int { return compareBools(later(b, a), later(a, b)) })

	gap = &chain.Segment{Number: link.Number, ID: link.ID, Start: max(w.head.Trim, lostTo), End: &link.End}
	for _, s := range earlier {
		if end := w.committed(s); end.Offset > 0 && end.Position <= link.End.Position {
			if end.Position > w.head.Trim {
				before, whole = w.sealed(chain.Link{Number: s.Number, ID: s.ID, End: end})
				gap.Start, gap.StartTime, before.Restored = end.Position, end.Time, &end
			}
			break
		}
	}
	return gap, before, whole
}

// emptied reports whether the chain in the store keeps nothing of a segment, whatever its copies hold.
func (w *walk) emptied(s *chain.Segment) bool {
	known := w.inKnown(s.Number, s.ID)
	return known != nil && known.Empty()
}

// findRemnant gives a stand-in the copies of its segment that have lost the description, if there are any.
func (w *walk) findRemnant(gap *chain.Segment) {
	found := w.e.segment(gap.ID)
	undescribed := &traces{rings: found.rings, copies: slices.DeleteFunc(slices.Clone(found.copies), func(c foundCopy) bool { return c.Salvages > 0 })}
	a, ok := best(undescribed.assemblies(gap.End.Offset, loglet.Placement{}), gap.End.Offset, w.head.Layout.Replicas, loglet.Placement{}, loglet.Placement{})
	switch {
	case len(found.remnants) > 0:
		gap.Remnant = &found.remnants[0]
	case ok && a.stored == nil:
		// Nothing is written under this placement, so it needs no IDs of its own, and every round comes to the same.
		p, _ := w.e.place(a, gap.End.Offset, w.head.Layout.Replicas, func() uint64 { return gap.ID })
		gap.Remnant = &p
	}
	if w.known == nil || !w.known.Recovery.Inventoried {
		return
	}
	// An operator may be having it copied.
	if was := w.known.Segment(gap.Number); was != nil && was.ID == gap.ID && was.Start == gap.Start && was.Remnant != nil {
		gap.Remnant, gap.Moving, gap.Salvager = cmp.Or(gap.Remnant, was.Remnant), was.Moving, was.Salvager
	}
}

// prepend adds a sealed segment, and stand-ins for the empty ones between it and the next.
func (w *walk) prepend(s *chain.Segment) {
	next := w.segments[len(w.segments)-1]
	if s.Sealed.IsZero() {
		s.Sealed = next.Origin.Time
	}
	for number := next.Number - 1; number > s.Number; number-- {
		empty := &chain.Segment{Number: number, Start: s.End.Position, StartTime: s.End.Time, Sealed: s.Sealed, Unseen: next.Unplaced()}
		empty.End = new(empty.Beginning())
		if w.known != nil && w.known.Segment(number) != nil && w.known.Segment(number).Empty() {
			empty.ID, empty.Origin = w.known.Segment(number).ID, w.known.Segment(number).Origin
		}
		w.segments = append(w.segments, empty)
	}
	w.segments = append(w.segments, s)
}

func (w *walk) recovering() bool {
	return w.recovery.Disabled != "" || w.recovery.Undecided != "" || w.recovery.Missing != nil
}

// chain puts the walk's result together.
func (w *walk) chain() (*chain.Chain, error) {
	change := &chain.Change{Head: w.head, Segments: slices.Clone(w.segments)}
	slices.Reverse(change.Segments)
	change.Head.First, change.Head.Recovery = change.Segments[0].Number, nil
	if d := w.head.Dropped; d != nil && d.Number >= change.Head.First {
		change.Head.Dropped = nil
	}
	if w.recovering() {
		change.Head.Recovery, w.recovery.By = &w.recovery, w.Name
	}
	// Only a last segment that an ordinary handover is to end still needs its successor ended too.
	if w.segments[0].Restored != nil {
		change.Head.Successor = nil
	}
	for _, s := range slices.Concat(w.described, w.leftOut) {
		change.Head.Attempts = max(change.Head.Attempts, s.description.Segment.Attempt)
	}
	w.segments[0].Sought = false
	for i, s := range change.Segments {
		if i > 0 && change.Segments[i-1].Date.IsZero() || s.End == nil {
			s.Date = time.Time{} // Segments are dated in order.
		}
	}
	return (*chain.Chain)(nil).Apply(w.name, 0, change)
}

// leftovers lists the log's copies that its chain does not name: those that had been trimmed,
// replaced or sealed as empty, and whose deletion was lost with the store.
func (w *walk) leftovers() (all []loglet.Placement) {
	kept := map[uint64]*chain.Segment{}
	for _, s := range w.segments {
		if !s.Empty() {
			kept[s.ID] = s
		}
	}
	for _, found := range w.described {
		if w.prepared(found) && w.segments[0].Restored == nil {
			continue
		}
		s := kept[found.description.Segment.ID]
		if s != nil && found.lacksIndex(s.Placement) {
			continue // The copy that the chain names may never have been finished.
		}
		rest := loglet.Placement{Protocol: replicated, ID: w.NewID()}
		for _, c := range found.copies {
			if m := (loglet.Member{Node: c.node, Disk: w.e.answered[c.node].disk, Copy: c.ID}); s == nil || !s.Placement.Has(m) {
				rest.Members = append(rest.Members, m)
			}
		}
		if len(rest.Members) > 0 {
			all = append(all, rest)
		}
		for _, p := range found.stored {
			if s == nil || s.Placement.ID != p.ID && !slices.Contains(w.unsound, s.ID) {
				all = append(all, p.Placement)
			}
		}
	}
	return all
}
