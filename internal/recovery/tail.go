package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// Where the last segment that was found ends is the one thing that no successor can say.
//
// Suppose that it has no successor with a description. Then no later segment acknowledged
// anything or answered a tail check, since a sequencer does neither before its first batch has
// committed. So any end will do that covers the segment's own commits, as after any seal, even if
// the lost chain had given it a lower one. Every process that could append to it has stopped.
//
// Suppose that such a successor cannot be ruled out. Then whatever lies beyond the
// highest recorded commit point may be a ghost, at a position that the successor gave to another entry.
// That goes for the segment's own begin too: see [walk.setAsideUnproven].

// leaveUnresolved keeps the tail from being decided. The first reason stands.
func (w *walk) leaveUnresolved(format string, args ...any) {
	w.recovery.Undecided = cmp.Or(w.recovery.Undecided, fmt.Sprintf(format, args...))
}

// unanswered names the nodes and the places that may hold more of the log.
func (w *walk) unanswered() []string {
	names := slices.Clone(w.e.silent)
	return append(names, w.silentPlaces()...)
}

func (w *walk) silentPlaces() (names []string) {
	for _, place := range uniquePlaces(slices.Concat(w.e.anyLog, w.archives)) {
		if w.e.silentPlace(place) {
			names = append(names, PlaceName(place))
		}
	}
	return names
}

// ruleOutSuccessor leaves the log unresolved unless everything that could hold a later segment has answered.
func (w *walk) ruleOutSuccessor() {
	if missing, one := w.e.oneMissing(); one && len(w.e.unvouched) > 0 {
		w.leaveUnresolved("%s may hold a later part of it, and without that node the disk of %s cannot be told from an older copy "+
			"(if you are sure that it is none, run 'switchyard node vouch %s')",
			missing, strings.Join(w.e.unvouched, " or "), strings.Join(w.e.unvouched, " && switchyard node vouch "))
	}
	if names := w.unanswered(); len(names) > 0 {
		w.recovery.Unanswered = names
		w.recovery.SilentArchives = slices.DeleteFunc(uniquePlaces(slices.Concat(w.e.anyLog, w.archives)), func(place chain.Destination) bool {
			return place.Protocol != api.ArchiveProtocol || place.Location == "" || !w.e.silentPlace(place)
		})
		w.leaveUnresolved("%s may hold a later part of it, and has not answered (a node must be restored and started)", strings.Join(names, " or "))
	}
	if !w.e.remembers {
		w.leaveUnresolved("no node remembers the old cluster")
	}
	if len(w.e.diskLost) > 0 {
		w.leaveUnresolved("%s may have held a later part of it, on a disk that was lost", strings.Join(w.e.diskLost, " or "))
	}
	if len(w.e.uncompared) > 0 {
		w.leaveUnresolved("%s may be on an older copy of its disk, and has not yet heard from every node that could tell", strings.Join(w.e.uncompared, " or "))
	}
	if len(w.e.blind) > 0 {
		w.leaveUnresolved("%s has a damaged copy that may be a later part of it", strings.Join(w.e.blind, " or "))
	}
	if w.deletedBeyond(w.segments[0]) {
		w.leaveUnresolved("its deletion may have removed a later part of it")
	}
}

// endLast begins the chain with its last segment, which stays open, and finds how far that may be read.
func (w *walk) endLast(last *chain.Segment) {
	w.segments = []*chain.Segment{last}
	known, found := w.inKnown(last.Number, last.ID), w.e.segment(last.ID)
	w.reopening = w.reopening && w.canReopen(found)
	if known != nil && known.End == nil && known.ID == w.recovery.Last && !w.deleted() && w.recovery.Undecided == "" {
		w.reopening = false
		last.Restored = nil // By the operator's word it is as the lost store had it, and an ordinary seal ends it.
		return
	}
	if w.reopening || w.heardAll() && found.description != nil && len(found.copies) > 0 {
		w.disownArchived(found)
	}
	end := w.committed(last)
	last.End, last.Restored, last.Sealed = nil, &end, time.Time{}
	if known != nil && w.known.Recovery.Inventoried && w.known.Recovery.Undecided == "" {
		w.reopening = false
		return // An earlier round has decided, and its witnesses need not answer again.
	}
	if w.neverWritten(last) {
		w.endUnwritten()
		return
	}

	original := last.Placement
	if found.description != nil {
		original = found.description.Segment.Placement
	}
	a := w.locate(last, endless)
	if !w.reopening {
		w.ruleOutSuccessor()
	}
	rival := func(s *traces) bool {
		return s != found && !later(last, &s.description.Segment) && !w.passedOver(&s.description.Segment)
	}
	if w.mayHaveBeenPassedOver(last) || slices.ContainsFunc(w.described, rival) {
		w.leaveUnresolved("two segments claim to be its last")
	}
	committed := end.Offset
	if w.reopening {
		committed = 0
	}
	// A seal makes its own count of the fourth copies, and can take an operator's word.
	sound := w.e.sound(original, committed) && (w.reopening || w.e.soundWithoutWitnesses(original, a)) && !a.lacksHeldCommit()
	if a.tail(1) < end.Offset || !w.e.moved(found, original) && !sound {
		w.leaveUnresolved("too few copies of its last segment were found")
	}
	archived := a.stored != nil && a.stored.Protocol == api.ArchiveProtocol
	if len(w.records) == 0 && archived || a.unindexed() {
		w.leaveUnresolved("its last segment is in an archive, so it must have had a later one")
	}
	if w.recovery.Undecided != "" {
		return
	}
	tail, err := w.boundaryAt(last, a.tail(1))
	if err == nil && tail.Position < max(w.reached(), w.head.Trim) {
		w.leaveUnresolved("it had reached position %d, and its copies end at %d", max(w.reached(), w.head.Trim), tail.Position)
		return
	}
	if archived && slices.ContainsFunc(w.records, func(record LogRecord) bool { return record.Open.ID != 0 && record.Open.ID != last.ID }) {
		w.leaveUnresolved("its last segment is in an archive, and the nodes remember another, so their disks may be older copies")
		return
	}
	if w.reopening {
		if err := w.readyForSeal(last, a, end.Offset, a.tail(1)); err != nil {
			w.leaveUnresolved("its last segment cannot be made ready for a seal: %v", err)
		}
		return
	}
	if err == nil {
		err = w.replicate(last, last.Placement, a, end.Offset, tail.Offset)
	}
	if err != nil {
		w.logger.Warn("cannot settle the last segment of a restored log", "log", w.name, "error", err)
		w.leaveUnresolved("the end of its last segment cannot be read, or cannot be copied to a majority")
		w.forget(last.Placement)
		return
	}
	if err := w.recordChoice(w.t, last); err != nil {
		w.leaveUnresolved("%v", err)
		return
	}
	last.Restored = &tail
}

// endInRemnant begins the chain with a stand-in, if a node saw a later segment than the last that was found, and that
// one's copies have lost its description. It is read no further than it is known to have committed, and only an accepted loss ends it.
func (w *walk) endInRemnant(last *chain.Segment) bool {
	var latest *chain.Segment
	for _, s := range w.traced() {
		found := w.e.segment(s.ID)
		damaged := len(found.remnants)+len(found.rings) > 0 || slices.ContainsFunc(found.copies, func(c foundCopy) bool { return c.Damaged })
		if found.description == nil && damaged && (compareNumbers(s, last) > 0 || last.Unplaced()) && (latest == nil || compareNumbers(s, latest) > 0) {
			latest = s
		}
	}
	return latest != nil && w.endInStandIn(latest, last)
}

// endInStandIn begins the chain with an open stand-in for a segment without a description, if it has a remnant, and entries that are
// known to have committed. It has the sequencer, the fence and the source of the last segment that was found.
func (w *walk) endInStandIn(latest, last *chain.Segment) bool {
	end := w.committed(latest)
	gap, before, whole := w.standIn(chain.Link{Number: latest.Number, ID: latest.ID, End: end})
	if w.findRemnant(gap); gap.Remnant == nil || end.Offset == 0 || end.Position <= gap.Start {
		return false
	}
	gap.End, gap.Restored, gap.Sequencer, gap.Fence, gap.Generation = nil, &end, last.Sequencer, last.Fence, last.Generation
	gap.Source = last.Source
	for _, record := range w.records {
		if record.Open.ID == gap.ID { // The log may have been promoted since the last segment that was found began.
			gap.Source = cmp.Or(record.Source, gap.Source)
		}
	}
	w.segments, w.reopening, w.recovery.Missing = []*chain.Segment{gap}, false, &gap.Start
	w.prependBefore(before, whole)
	if found := w.e.segment(gap.ID); len(found.copies)+len(found.remnants) > 0 {
		w.leaveUnresolved("the first batch of its last segment is damaged")
	}
	w.ruleOutSuccessor()
	w.leaveUnresolved("too few copies of its last segment were found") // Only a ring has any.
	return true
}

// setAsideUnproven ends a log that is unresolved one segment earlier, unless the last is known to have taken over.
//
// A successor seals the open segment, finds a batch that is on one replica, and writes its begin, which reaches
// one replica too. Another node seals both, finds neither batch, and drops the successor. Its own successor, on
// nodes that are now silent, gives that batch's positions to other entries. So a begin that is not known to have
// committed says nothing of where its predecessor ends, and that one is read only up to its commit point.
func (w *walk) setAsideUnproven() {
	last := w.segments[0]
	if w.recovery.Undecided == "" || w.tookOver(last) {
		return
	}
	// A link to an earlier segment only repeats the chain, and what is below the trim point is not shown.
	link := w.previous(last)
	if link == nil || link.Number+1 != last.Number || link.End.Position <= w.head.Trim {
		return
	}
	before := w.linked(*link)
	if before == nil {
		w.setAsideForRemnant(last, *link)
		return
	} else if before.End != nil && w.inKnown(last.Number, last.ID) != nil {
		return // A chain has had both.
	}
	end := w.committed(before)
	if last.Start > link.End.Position && end.Offset >= link.End.Offset {
		return // An operator has given up what follows the link, which must not come back.
	}
	before.End, before.Restored, before.Sealed, before.AcceptedEnd, before.Contested = nil, &end, time.Time{}, nil, false
	w.locate(before, endless)
	w.segments[0] = before
	w.goOnBeyond(last)
}

// setAsideForRemnant is the same for a predecessor that has lost its description. Nothing of that is shown yet, but an accepted loss
// keeps a remnant up to its stand-in's end. If none of its entries is known to have committed it is no remnant, and they all go to a file.
func (w *walk) setAsideForRemnant(last *chain.Segment, link chain.Link) {
	before := &chain.Segment{Number: link.Number, ID: link.ID}
	switch {
	case w.committed(before).Offset >= link.End.Offset:
	case w.endInStandIn(before, last):
		w.goOnBeyond(last)
	default:
		w.doubted = link.ID
	}
}

// goOnBeyond allows for a segment that was set aside. Its begin may have committed after all, so the log must go on beyond the positions that followed it.
func (w *walk) goOnBeyond(last *chain.Segment) {
	w.recovery.Beyond = max(w.recovery.Beyond, chain.Beyond(last.Start, w.Since(cmp.Or(last.Origin.Time, w.Now()))))
}

// tookOver reports whether a commit point or a node's manifest shows that the last segment's begin has committed.
func (w *walk) tookOver(last *chain.Segment) bool {
	return last.Restored.Offset > 0 || slices.ContainsFunc(w.records, func(record LogRecord) bool { return record.Open.ID == last.ID })
}

// moved reports whether a segment has a copy outside its first placement. Only a sealed
// segment gets one, and gives up an old copy only for a whole one.
func (e *evidence) moved(s *traces, original loglet.Placement) bool {
	return slices.ContainsFunc(s.copies, func(c foundCopy) bool { return !original.Has(loglet.Member{Copy: c.ID}) }) ||
		slices.ContainsFunc(s.stored, func(p stored) bool { return p.ID != original.ID && !p.unindexed })
}

// sound reports whether each batch that a majority of a placement had acknowledged is sure to have been
// found. Of each stripe, a majority must not have lost anything. If it has one of the batches that are known to have committed, a
// majority must also have its file. Otherwise that may have gone because it was never used, or with a segment that was sealed as empty.
func (e *evidence) sound(p loglet.Placement, committed loglet.Offset) bool {
	for stripe, members := range groups(p) {
		present, unharmed := e.count(members)
		if unharmed <= len(members)/2 || loglet.Offset(stripe) < committed && present <= len(members)/2 {
			return false
		}
	}
	return true
}

// count returns how many of some members have their file, and how many are not known to have lost anything.
func (e *evidence) count(members []loglet.Member) (present, unharmed int) {
	for _, m := range members {
		if node := e.answered[m.Node]; node != nil && node.disk == m.Disk {
			c := node.find(m.Copy)
			if c != nil {
				present++
			}
			if c == nil || !c.Damaged {
				unharmed++
			}
		}
	}
	return present, unharmed
}

// committed returns the highest boundary of a segment that is known to have been in the chain, and not to have been given up.
func (w *walk) committed(s *chain.Segment) batch.Boundary {
	end := s.Beginning()
	raise := func(boundary *batch.Boundary) {
		if boundary != nil && boundary.Offset > end.Offset {
			end = *boundary
		}
	}
	if known := w.inKnown(s.Number, s.ID); known != nil {
		raise(known.End)
		raise(known.Restored)
	}
	for _, record := range w.records {
		if record.Open.ID == s.ID {
			raise(&record.Open.End)
		}
	}
	for _, g := range w.gaps {
		if g.Previous != nil && g.Previous.ID == s.ID {
			raise(&g.Previous.End)
		}
	}
	for _, a := range w.e.segment(s.ID).assemblies(endless, s.Placement) {
		for _, commit := range slices.Compact([]loglet.Offset{min(a.commit(), a.tail(1)), min(a.commit(), a.extent())}) {
			if commit > end.Offset {
				copied := *s
				copied.End = nil
				copied.Placement, _ = w.e.place(a, commit, w.head.Layout.Replicas, w.NewID)
				raise(w.highestReadable(&copied, end.Offset, commit))
			}
		}
	}
	return w.uncut(s, end)
}

// highestReadable returns the boundary at offset high. If the batch before that is damaged, it
// searches by halves for a lower one above low, which is as true. It is nil if it finds none.
func (w *walk) highestReadable(s *chain.Segment, low, high loglet.Offset) (found *batch.Boundary) {
	for probe := high; low < high; probe = (low + high + 1) / 2 {
		if boundary, err := w.boundaryAt(s, probe); err == nil {
			low, found = probe, &boundary
		} else {
			high = probe - 1
		}
	}
	return found
}

// boundaryAt reads the boundary before an offset.
func (w *walk) boundaryAt(s *chain.Segment, offset loglet.Offset) (batch.Boundary, error) {
	if offset == 0 {
		return s.Beginning(), nil
	}
	batches, err := w.logs.ReadSegment(w.t, s, loglet.Range{From: offset - 1, To: offset, Limit: 1})
	if err != nil {
		return s.Beginning(), err
	}
	return batches[0].End(), nil
}

// replicate puts each batch below a length on a majority of a placement, as a seal does, before anyone may read it. Like a seal, it
// passes on only the commit point that is known: the one machine that has the rest may be lost half way.
func (w *walk) replicate(s *chain.Segment, to loglet.Placement, a assembly, commit, length loglet.Offset) error {
	members := groups(to)
	if a.stored != nil || a.within(to).tail(len(members[0])/2+1) >= length {
		return nil
	}
	store, err := w.logs.Protocols.Store(to.Protocol)
	if err != nil {
		return err
	}
	source := func(t *loop.Task, from, to loglet.Offset) (raw [][]byte, _ error) {
		batches, err := w.logs.ReadSegment(t, s, loglet.Range{From: from, To: to, Limit: loglet.BulkRead})
		for _, b := range batches {
			raw = append(raw, b)
		}
		return raw, err
	}
	failures := map[string]error{}
	err = loop.Each(w.t, to.Nodes(), func(t *loop.Task, _ int, node string) error {
		if slices.Contains(w.e.silent, node) {
			failures[node] = fmt.Errorf("%s has not answered", node)
		} else if err := loglet.FillUncommitted(t, store, to.On(node), commit, length, source); err != nil {
			failures[node] = err
		}
		return failures[node]
	})
	if slices.ContainsFunc(members, func(group []loglet.Member) bool {
		return len(slices.DeleteFunc(slices.Clone(group), func(m loglet.Member) bool { return failures[m.Node] != nil })) <= len(group)/2
	}) {
		return errors.Join(errors.New("too few members take the batches"), err)
	}
	return nil
}

// within returns the assembly with only the copies that a placement has.
func (a assembly) within(p loglet.Placement) (kept assembly) {
	for _, copies := range a.stripes {
		kept.stripes = append(kept.stripes, slices.DeleteFunc(slices.Clone(copies), func(c foundCopy) bool { return !p.Has(loglet.Member{Copy: c.ID}) }))
	}
	return kept
}

// forget has a placement's nodes asked again, since a read that failed may have found damage.
func (r *Rebuilder) forget(p loglet.Placement) {
	for _, node := range p.Nodes() {
		if s := r.nodes[node]; s != nil && s.answered {
			delete(r.nodes, node)
		}
	}
}

// judge completes the [chain.Recovery], once the walk has all the segments.
func (w *walk) judge() {
	last := w.segments[0]
	w.recovery.Inventoried = true
	heardEnough := len(w.unanswered()) == 0 || w.e.epoch > 0 && len(w.silentPlaces()) == 0
	unwritten := last.Restored != nil && w.neverWritten(last)
	switch {
	case w.recovery.Confirmed || last.Restored == nil:
	case w.deleted() || w.deletedByEarlierRound(last):
		w.recovery.Disabled = deletionAskedFor
	case !w.ours || w.known != nil && strings.HasPrefix(w.known.Recovery.Disabled, onlyArchived):
		w.recovery.Disabled = onlyArchived
	case w.e.missedRestore(w.logEvidence):
		w.recovery.Disabled = "only disks that missed an earlier restore remember it, so its name may have been used and deleted since"
	case unwritten && 2*len(w.records) > len(w.e.roster):
		// It is not just a node that missed the log's whole life, and its deletion, that remembers it.
	case len(w.described) == 0 && (len(w.unanswered()) == 0 || unwritten && heardEnough):
		w.recovery.Disabled = "no copy of it was found, so it may have been deleted"
	case len(w.records) == 0 && heardEnough && w.e.remembers:
		// Every node records a log as soon as it hears of it. The records of its deletion may have gone with nodes that were replaced since.
		w.recovery.Disabled = "no node remembers it, so it may have been deleted"
	}
	w.doubtUnlinked()
	if len(w.described) == 0 && last.Restored != nil && !unwritten {
		w.leaveUnresolved("no copy of it was found")
	}
	if last.Restored == nil {
		w.recovery = chain.Recovery{} // What is missing of it stays so, as it would have without the restore.
		return
	}
	if w.recovering() { // An archive that is a directory looks empty until it is mounted.
		for _, place := range slices.Concat(w.archives, w.e.anyLog) {
			for _, site := range sites(place) {
				if s := w.places[site]; s != nil && site.Protocol == api.ArchiveProtocol {
					s.stale = true
				}
			}
		}
	}
	opened := cmp.Or(last.Origin.Time, w.Now())
	w.recovery.Beyond = max(w.recovery.Beyond, chain.ByTheClock(w.Now()), chain.Beyond(max(last.Restored.Position, w.reached(), w.leftOutTo, w.resumed()), w.Since(opened)))
	for _, record := range w.records {
		w.recovery.Beyond = max(w.recovery.Beyond, record.Resumes)
	}
}

// deletedByEarlierRound reports whether the stored chain's author has heard of a deletion that this round has not, and no later segment makes that void.
func (w *walk) deletedByEarlierRound(last *chain.Segment) bool {
	return w.deletedAt == nil && w.known != nil && strings.HasPrefix(w.known.Recovery.Disabled, deletionAskedFor) && !later(last, w.known.Open())
}

const (
	deletionAskedFor = "its deletion had been asked for"
	onlyArchived     = "only an archive has it, so it may have been deleted or belong to another cluster"
)
