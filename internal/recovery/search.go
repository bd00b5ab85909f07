package recovery

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// A log may go on while it still lacks older entries, which nobody has given up. The rounds then go
// on too, even after the restore has ended, and put what a late node or archive has in its place.
//
// Such a search is a walk over only the segments that the chain [chain.Chain.Seeks]. The rest of
// the chain is live, and no inventory says anything about it. Repair moves none of the sought
// segments, so an inventory stays true of those for as long as its node runs.

// relistEvery is how often a search lists an archive again, unless an operator asks for a loss.
const relistEvery = 30 * time.Second

// A searchView is what a log's last search went by. A node stores at most one chain for each view,
// so two nodes that reach different others do not replace each other's chains for ever.
type searchView struct {
	// incarnations has the process that listed each node's copies.
	incarnations map[string]uint64
	// stored counts the log's placements without members.
	stored int
	// listed has the start of the listing that it had of each place.
	listed map[chain.Destination]time.Time
}

// seeking returns the chains that are no longer recovering, and still lack something.
func (r *Rebuilder) seeking(t *loop.Task) []*chain.Chain {
	return slices.DeleteFunc(slices.Clone(r.logs.Store.Chains()), func(c *chain.Chain) bool { return c.Recovering() || !c.Seeking(t.Breathe) })
}

// Search returns once a log's chain has all that its archives, and the nodes which are up, hold of its sought segments.
func (r *Rebuilder) Search(t *loop.Task, log *chain.Chain) error {
	delete(r.searched, log.ID) // Another node may have stored less since.
	asked := t.Now()
	r.lookAgain(t)
	if now := r.logs.Store.Chain(log.Name); now == nil || !now.Seeking(t.Breathe) {
		return nil
	}
	for _, location := range log.Inherited {
		place := chain.Destination{Protocol: api.ArchiveProtocol, Location: location}
		// One that has never answered may have been closed long ago. A slow listing must not have to be the very last.
		if s, used := r.places[place], r.searched[log.ID].listed[place]; s == nil || !s.answered && s.tried {
			continue
		} else if s.err != nil {
			return api.Errorf(api.Error_REFUSED, "the archive %s may have those entries, and cannot be listed: mend it, or restore again with --without-archive (%v)", location, s.err)
		} else if used.Before(asked) && (s.took < lookTimeout/2 || !used.Equal(s.began)) {
			return api.Errorf(api.Error_REFUSED, "the archive %s may have those entries, and is still being listed: ask again", location)
		}
	}
	for _, p := range r.up() {
		if r.searched[log.ID].incarnations[p.Name] != p.Incarnation {
			return api.Errorf(api.Error_REFUSED, "%s is up, and the restore has not yet looked through its copies: wait for it, or stop it", p.Name)
		}
	}
	return nil
}

// SearchedHere reports whether the chains name all that this node holds of their sought segments.
func (r *Rebuilder) SearchedHere(t *loop.Task) bool {
	return !slices.ContainsFunc(r.seeking(t), func(c *chain.Chain) bool {
		return r.searched[c.ID].incarnations[r.Name] != r.peers.Get(r.Name).Incarnation
	})
}

// searchRound is all that is left of a round once the restore has ended.
func (r *Rebuilder) searchRound(t *loop.Task) error {
	store := r.logs.Store
	r.askNodes(t)
	e := r.gather(t)
	r.askPlaces(t, e)
	e.findLine(t, store.Restoration().Descent, nil)
	e.candidates(store) // This leaves out what other histories have written.
	return r.searchAll(t, e)
}

// soughtArchives lists the archives that may have what some log seeks.
func (r *Rebuilder) soughtArchives(t *loop.Task) (places []chain.Destination) {
	relist := t.Since(r.relisted) >= relistEvery
	for _, c := range r.seeking(t) {
		for _, location := range c.Inherited {
			place := chain.Destination{Protocol: api.ArchiveProtocol, Location: location}
			if places = append(places, place); relist && r.places[place] != nil {
				r.places[place].stale, r.relisted = true, t.Now()
			}
		}
	}
	return places
}

func (r *Rebuilder) searchAll(t *loop.Task, e *evidence) error {
	var failures []error
	for _, c := range r.seeking(t) {
		if err := r.search(t, e, c); err != nil {
			failures = append(failures, fmt.Errorf("log %q: %w", c.Name, err))
		}
	}
	r.noteUnsought(t, e)
	return errors.Join(failures...)
}

// noteUnsought finds this node's copies that no rebuild or search will ask for, whichever nodes are still to come.
func (r *Rebuilder) noteUnsought(t *loop.Task, e *evidence) {
	own, store := e.answered[r.Name], r.logs.Store
	if own == nil {
		return
	}
	nothingSought := store.AccountedFor(r.Name) && store.Seeking(t) == ""
	for i, held := range own.copies {
		t.Breathe(i)
		if d := e.segment(held.Segment).description; nothingSought || d != nil && doneWith(store, d) {
			r.unsought[held.ID] = true
		}
	}
}

// doneWith reports whether a segment's log has gone on and seeks nothing where that begins, or has been deleted since.
func doneWith(store *metastore.Store, d *chain.Description) bool {
	c := store.Chain(d.Name)
	if c == nil || c.Recovery != nil {
		return store.Deleted(d.Name)
	}
	start := max(d.Segment.Start, c.Trim)
	s := c.Holding(start)
	return c.ID != d.Log || start < s.Start || !c.Seeks(s)
}

// Unsought reports whether a restore that is still under way is known to have no use for one of this node's copies, unless a chain names that.
func (r *Rebuilder) Unsought(copyID uint64) bool { return r.unsought[copyID] }

// search stores a chain with all that the evidence has of a log's sought segments, if that is news.
func (r *Rebuilder) search(t *loop.Task, e *evidence, c *chain.Chain) error {
	l, view := e.log(c.ID), searchView{incarnations: map[string]uint64{}, listed: e.listedAt}
	for name := range e.answered {
		view.incarnations[name] = r.nodes[name].incarnation
	}
	for _, s := range slices.Concat(l.described, l.leftOut) {
		view.stored += len(s.stored)
	}
	if was := r.searched[c.ID]; was.stored == view.stored && maps.Equal(was.incarnations, view.incarnations) {
		r.searched[c.ID] = view
		return nil
	}
	known := *c
	known.Recovery = &chain.Recovery{Inventoried: true}
	l.name, l.known = c.Name, &known
	l.archives, l.records = l.findArchives(t), nil
	for _, name := range slices.Sorted(maps.Keys(e.answered)) { // Those from before the restore know what was given up then.
		for _, record := range e.answered[name].manifest.Logs {
			if record.ID == c.ID && record.leadsTo(c) {
				l.records = append(l.records, record)
			}
		}
	}
	if !slices.Contains(e.descent.From, lineage.Detached) { // A log that has gone on cannot wait for the operator's word.
		unlinked := e.unlinkedSegments(l, true)
		l.leaveOut(func(s *traces) bool { return slices.Contains(unlinked, s) })
	}
	w := &walk{Rebuilder: r, logEvidence: l, e: e, t: t, head: c.Head, gaps: l.knownGaps(t), showing: map[string]bool{}}
	if next, err := w.searchChain(c); err != nil { // The nodes set those copies aside once the loss is accepted.
		r.logger.Warn("what has been found of a restored log does not fit into its chain", "log", c.Name, "error", err)
	} else if !bytes.Equal(soughtIn(t, next), soughtIn(t, c)) {
		if !r.logs.Store.Recorded(c.Name) {
			return errors.New("the store has yet to record its last handover")
		} else if err := r.logs.Store.Replace(t, c, next, nil); err != nil {
			return err
		}
		r.logger.Info("found more of a restored log", "log", c.Name, "complete", !next.Seeking(t.Breathe))
	}
	r.searched[c.ID] = view
	return nil
}

// leadsTo reports whether a record is of a chain's own history, or of an ancestor of that.
func (n LogRecord) leadsTo(c *chain.Chain) bool {
	return !slices.ContainsFunc(n.Restores, func(id uint64) bool { return !slices.Contains(c.Restores, id) })
}

// soughtIn encodes what a chain knows of the segments that it seeks.
func soughtIn(t *loop.Task, c *chain.Chain) []byte {
	var all []any
	for s := range c.Segments.All() {
		if t.Breathe(int(s.Number-c.First) + 1); c.Seeks(s) {
			all = append(all, s.Number, s.Start, s.End, s.Placement, s.Remnant, s.Unproven)
		}
	}
	text, _ := json.Marshal(all) // The store has encoded the same types.
	return text
}

// searchChain returns a chain that differs from one only in the segments which that seeks.
func (w *walk) searchChain(c *chain.Chain) (*chain.Chain, error) {
walking:
	for s := c.Open(); s != nil; s = c.Segment(w.segments[len(w.segments)-1].Number - 1) {
		switch w.t.Breathe(len(w.segments)); {
		case c.Seeks(s) && s.Unplaced():
			if !w.cross(c, s) {
				w.segments = append(w.segments, new(*s))
			} else if w.floor == nil {
				break walking // The walk has gone as far as the trim point.
			}
		case c.Seeks(s) && s.Sought:
			w.segments = append(w.segments, w.relocated(s))
		default:
			w.segments = append(w.segments, new(*s))
		}
	}
	w.recovery.Missing = &c.Trim  // Only a log that is recovering has anything unproven.
	for _, s := range w.leftOut { // These may be a clone's, and may as well be the last copies.
		if s.onlyArchived() && w.e.line[s.description.Restore] {
			w.described = append(w.described, s)
		}
	}
	w.recordUnproven()

	change := &chain.Change{Head: c.Head, Segments: w.segments}
	slices.Reverse(change.Segments)
	for _, s := range change.Segments {
		// Whatever had the number was dated after the restore, and so after this segment's seal.
		was := c.Segment(max(s.Number, c.First))
		if s.Date, s.Stamp = was.Date, was.Stamp; was.ID == s.ID && !c.Seeks(was) {
			s.Unproven = was.Unproven
		}
	}
	change.Head.First = change.Segments[0].Number
	change.Head.LostTo = max(c.LostTo, w.gapBelow(c.Open().Start).To) // Only a late node may have heard of a loss.
	if d := c.Dropped; d != nil && d.Number >= change.Head.First {
		change.Head.Dropped = nil
	}
	return (*chain.Chain)(nil).Apply(c.Name, 0, change)
}

// relocated returns a sought segment with the best placement that has been found.
func (w *walk) relocated(s *chain.Segment) *chain.Segment {
	found, _ := w.sealed(chain.Link{Number: s.Number, ID: s.ID, End: *s.End})
	if found.Restored = s.Restored; found.Sought && len(s.Nodes()) == 0 { // Not every place can be listed.
		if _, err := w.boundaryAt(s, s.End.Offset); err == nil {
			found = new(*s)
			found.Sought = false
		}
	}
	return found
}

// cross adds what has been found of a stand-in's stretch, and the segment before it unless a loss lies
// between them. It adds nothing, and reports that, if this would undo an accepted loss or does not lead to that segment.
func (w *walk) cross(c *chain.Chain, gap *chain.Segment) bool {
	before := c.Segment(gap.Number - 1)
	for before != nil && before.Empty() {
		before = c.Segment(before.Number - 1)
	}
	adjoins := before != nil && before.End.Position == gap.Start
	if adjoins && c.StandInAfter(before) == nil {
		return false
	}
	later := w.segments
	w.segments = slices.Clone(later[:len(later)-int(c.NextWritten(gap).Number-gap.Number-1)]) // The walk adds the empty ones again.
	switch w.floor = before; {
	case before == nil:
		w.head.Trim = max(c.Trim, gap.Start)
	case adjoins:
		w.head.Trim = 0 // The walk must reach that segment, even if all that the chain has of it is trimmed.
	default:
		w.head.Trim = gap.Start
	}
	w.walkBack()
	reached := w.segments[len(w.segments)-1]
	if reached.Number > gap.Number || adjoins && (reached.ID != before.ID || reached.End.Offset < before.End.Offset) {
		w.segments = later
		return false
	}
	if adjoins && len(before.Nodes()) == 0 && !before.Sought { // Its earlier copies may be garbage.
		reached.Placement, reached.Moving, reached.Whole, reached.Sought = before.Placement, before.Moving, before.Whole, false
	}
	return true
}
