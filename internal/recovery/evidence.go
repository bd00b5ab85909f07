package recovery

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// Evidence is all that one round knows, apart from the chains in the store.
type evidence struct {
	// restore is the ID of the one that is under way.
	restore uint64
	// descent says which history it goes on from. The line has the IDs under which that and its ancestors have written, and zero.
	descent lineage.Descent
	line    map[uint64]bool
	// served are the restored histories that the answering disks have served.
	served []string
	// answered has the nodes that have listed their copies, and spares names those of them that take new ones.
	answered map[string]*inventory
	spares   []string
	// witnesses names the witness nodes, which take no copy even to make up a number.
	witnesses []string
	// The roster is the nodes of the old cluster. Of those, the silent have not answered, and
	// those in diskLost have answered from a disk that may lack what they had.
	roster           []NodeRecord
	retired          map[string]bool
	silent, diskLost []string
	// uncompared names those whose disks some node that has answered could still refute.
	uncompared []string
	// remembers is set if some node that has answered knows which nodes the old cluster had.
	remembers bool
	// blind names the nodes that have a damaged copy of some segment that nothing describes, or any copy that has vanished.
	blind []string
	// epoch is set if the logs may go on without the one machine that is missing, and unvouched
	// names the nodes whose disks prevent that. See missing.go.
	epoch     uint64
	unvouched []string

	// anyLog are the places that may hold segments of any log.
	anyLog []chain.Destination
	// listed says whether each place that has been asked has answered in full.
	listed map[chain.Destination]bool
	// listedAt has the start of each of those listings.
	listedAt map[chain.Destination]time.Time

	logs     map[uint64]*logEvidence
	segments map[uint64]*traces
}

// A logEvidence is what is known of the log with one ID.
type logEvidence struct {
	id   uint64
	name string
	// known is its chain in the store, from a backup or an earlier round. old is the chain that
	// has its name there, which is another if the backup's log has been deleted and made again.
	known, old *chain.Chain
	// described are its segments that have a description somewhere.
	described []*traces
	// leftOut are the segments that are not on the parent's line, and leftOutTo is the highest position that is known of such a history.
	leftOut   []*traces
	leftOutTo batch.Position
	// timelines are what its archives say of its histories.
	timelines []lineage.Timeline
	// archives are the places that only this log is known to have used.
	archives []chain.Destination
	// records are oldest first.
	records []LogRecord
	choices []chain.Choice
	// served is like [evidence.served], for the disks that have a record of the log.
	served []string
	// deletedAt is the highest [Deletion.Number] in any manifest.
	deletedAt *uint64
	// ours is set if it has left a trace outside the archives, which clusters can share.
	ours bool
}

// Traces are what has been found of one segment.
type traces struct {
	description *chain.Description
	copies      []foundCopy
	stored      []stored
	// held is what the holders' rings have of each stripe, if the description names any holder.
	held []heldCopy
	// rings are the copies in any ring whose batches are the segment's. They count if there is no description.
	rings []foundCopy
	// remnants are the placements without members whose first batch is damaged.
	remnants []loglet.Placement
}

func (s *traces) onlyArchived() bool {
	return len(s.copies) == 0 && !slices.ContainsFunc(s.stored, func(p stored) bool { return p.Protocol != api.ArchiveProtocol })
}

// A foundCopy is a file on a node.
type foundCopy struct {
	node string
	copyReport
}

func (e *evidence) log(id uint64) *logEvidence {
	if e.logs[id] == nil {
		e.logs[id] = &logEvidence{id: id}
	}
	return e.logs[id]
}

func (e *evidence) segment(id uint64) *traces {
	if e.segments[id] == nil {
		e.segments[id] = new(traces)
	}
	return e.segments[id]
}

func (e *evidence) describe(d *chain.Description) *logEvidence {
	l := e.log(d.Log)
	if s := e.segment(d.Segment.ID); s.description == nil {
		s.description, l.name, l.described = d, d.Name, append(l.described, s)
	}
	return l
}

// gather sorts what the nodes have said.
func (r *Rebuilder) gather(t *loop.Task) *evidence {
	store := r.logs.Store
	e := &evidence{
		answered: map[string]*inventory{}, retired: map[string]bool{}, listed: map[chain.Destination]bool{}, listedAt: map[chain.Destination]time.Time{},
		logs: map[uint64]*logEvidence{}, segments: map[uint64]*traces{}, restore: store.Restoration().ID,
	}
	roster := map[string]NodeRecord{}
	answering := r.answering()
	for _, name := range answering {
		found := r.nodes[name].answer
		e.answered[name], e.anyLog = found, append(e.anyLog, found.places...)
		if n, _ := store.Node(name); n.State == metastore.Serving && n.AdmittedWith(found.disk) && !n.Witness {
			e.spares = append(e.spares, name)
		}
		for _, n := range found.manifest.Nodes {
			if n.Since != store.Restoration().ID {
				if other, named := roster[n.Name]; named {
					n.Joining = n.Joining && other.Joining
				}
				roster[n.Name], e.remembers = n, e.remembers || found.manifest.Complete
			}
		}
		e.addManifest(found.manifest)
		e.addCopies(t, name, found.copies)
	}
	e.addRings()
	for name, n := range roster {
		if n.Witness {
			e.witnesses = append(e.witnesses, name)
		}
	}
	for _, n := range store.Nodes() {
		if n.Witness {
			e.witnesses = append(e.witnesses, n.Name)
		}
		// A node that has not joined is there by a backup's word, or an earlier round's. And
		// while nobody who has answered remembers the old cluster, any other node may be of it.
		if n.Swept == 0 || !e.remembers && e.answered[n.Name] == nil {
			roster[n.Name] = NodeRecord{Name: n.Name, Address: n.Address}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(roster)) {
		if e.retired[name] {
			continue
		}
		e.roster = append(e.roster, roster[name])
		if found := e.answered[name]; found == nil {
			e.silent = append(e.silent, name)
		} else if !found.intact() || e.replaced(name) {
			e.diskLost = append(e.diskLost, name)
		} else if !found.comparedWithAll(answering) {
			e.uncompared = append(e.uncompared, name)
		}
	}

	for _, url := range store.Restoration().Archives {
		e.anyLog = append(e.anyLog, chain.Destination{Protocol: api.ArchiveProtocol, Location: url})
	}
	for _, l := range e.logs {
		slices.SortStableFunc(l.records, LogRecord.compare)
	}
	slices.SortStableFunc(e.spares, func(a, b string) int {
		return compareBools(r.peers.Get(a).Degraded != "", r.peers.Get(b).Degraded != "")
	})
	return e
}

// replaced reports whether some node that has answered knows another by a different disk.
// That node may have been given back a former disk, which no count refutes. Or an operator's own store may
// have gone back, and empty disks that joined it then lack nothing by its chains. The nodes that had seen more stayed out.
//
// But a node was only away while the disk was replaced if it has seen no more, and another that has kept its disk knows the new one.
func (e *evidence) replaced(name string) bool {
	disk := e.answered[name].disk
	for _, found := range e.answered {
		if e.changedSince(name, found.manifest.node(name).Sightings) {
			return true
		}
		if known := found.manifest.diskOf(name); known == 0 || known == disk {
			continue
		}
		if slices.ContainsFunc(e.answered[name].manifest.Logs, func(r LogRecord) bool { return !found.manifest.follows(r.Store) }) {
			continue // Its word is from before a restore in which this disk has served.
		}
		seconded := false
		for other, theirs := range e.answered {
			seconded = seconded || found.manifest.diskOf(other) == theirs.disk && theirs.manifest.diskOf(name) == disk
		}
		if !seconded || e.hasSeenMore(found.manifest, e.answered[name].manifest) {
			return true
		}
	}
	return false
}

// hasSeenMore reports whether one manifest has a log that another lacks, or a segment that the other has neither reached nor passed.
func (e *evidence) hasSeenMore(one, other Manifest) bool {
	records := map[uint64]LogRecord{}
	for _, record := range other.Logs {
		records[record.ID] = record
	}
	return slices.ContainsFunc(one.Logs, func(own LogRecord) bool {
		theirs, known := records[own.ID]
		if !known {
			deletedAt := e.log(own.ID).deletedAt
			return deletedAt == nil || *deletedAt != always
		}
		return theirs.Open.ID != own.Open.ID && (theirs.Open.Number <= own.Open.Number || theirs.Open.End.Position < own.Open.End.Position)
	})
}

// addChains takes the recovering chains as the mirror has them now.
func (e *evidence) addChains(store *metastore.Store) {
	for _, l := range e.logs {
		l.known = nil
	}
	for _, c := range store.Chains() {
		if c.Recovery != nil {
			l := e.log(c.ID)
			l.name, l.known, l.ours = c.Name, c, true
		}
	}
}

// unasked lists the places that are sought or may hold segments of the logs that are to be rebuilt, and are not yet in the evidence.
func (e *evidence) unasked(t *loop.Task, store *metastore.Store, sought []chain.Destination) []chain.Destination {
	e.addChains(store)
	places := slices.Concat(e.anyLog, sought)
	for _, id := range slices.Sorted(maps.Keys(e.logs)) {
		if l := e.logs[id]; l.ours && l.wanted(store) {
			l.archives = l.findArchives(t)
			for _, archive := range l.archives {
				places = append(places, sites(archive)...)
			}
		}
	}
	return slices.DeleteFunc(uniquePlaces(places), func(place chain.Destination) bool {
		_, asked := e.listed[place]
		return asked
	})
}

func (e *evidence) addManifest(manifest Manifest) {
	for _, name := range manifest.Retired {
		e.retired[name] = true
	}
	served := lineage.IDs(manifest.served())
	e.served = lineage.Union(e.served, served)
	for _, record := range manifest.Logs {
		l := e.log(record.ID)
		l.served = lineage.Union(l.served, served)
		l.name, l.records, l.ours = record.Name, append(l.records, record), true
		for _, id := range record.Forerunners { // The manifest may have forgotten their deletions, or never have had them.
			e.log(id).deletedAt = new(uint64(always))
		}
	}
	for _, c := range manifest.Choices {
		l := e.log(c.Log)
		l.choices = append(l.choices, c)
	}
	for _, d := range manifest.Deletions {
		if l := e.log(d.Log); l.deletedAt == nil || *l.deletedAt < d.Number {
			l.deletedAt = &d.Number
		}
	}
}

// salvagedMeanwhile reports whether an accepted loss has written a copy during this restore. Only the chain says whether
// that counts. A rebuild that took it into a placement of its own would see it deleted with the loss's placement.
func (e *evidence) salvagedMeanwhile(c copyReport) bool {
	var d chain.Description
	return c.Salvages > 0 && json.Unmarshal(c.Description, &d) == nil && d.Restore == e.restore
}

func (e *evidence) addCopies(t *loop.Task, node string, copies []copyReport) {
	for i, c := range copies {
		t.Breathe(i)
		if e.salvagedMeanwhile(c) {
			continue
		}
		s := e.segment(c.Segment) // Those that say nothing gather under zero.
		s.copies = append(s.copies, foundCopy{node, c})
		if d := new(chain.Description); s.description == nil && len(c.Description) > 0 && json.Unmarshal(c.Description, d) == nil {
			e.describe(d).ours = true
		}
	}
}

func (e *evidence) addPlace(place chain.Destination, all listing, complete bool) {
	e.listed[place] = complete
	for _, timeline := range all.timelines {
		l := e.log(timeline.Log)
		timeline.History.Source = PlaceName(place)
		l.timelines = append(l.timelines, timeline)
	}
	for _, found := range all.segments {
		if found.description == nil {
			s := e.segment(found.remnantOf)
			s.remnants = append(s.remnants, found.Placement)
			continue
		}
		l, s := e.describe(found.description), e.segment(found.description.Segment.ID)
		if s.onlyArchived() && place.Protocol != api.ArchiveProtocol {
			s.description = found.description // The one in the archive may be a rehearsal's.
		}
		s.stored = append(s.stored, found)
		l.ours = l.ours || place.Protocol != api.ArchiveProtocol
	}
}

// findArchives lists the archives that the log is known to have used. The newest record has them all, if it
// is newer than the chain or the description. An older list may name one that has since been emptied and closed.
func (l *logEvidence) findArchives(t *loop.Task) (places []chain.Destination) {
	var newest *chain.Description
	for _, s := range l.described {
		if newest == nil || later(&s.description.Segment, &newest.Segment) {
			newest = s.description
		}
	}
	if len(l.records) > 0 {
		places = l.records[len(l.records)-1].Archives
	}
	if newest != nil && (len(l.records) == 0 || l.records[len(l.records)-1].Open.Number < newest.Segment.Number) {
		places = withArchive(withArchive(places, newest.Policy.Archive), newest.Migration.Destination)
	}
	if l.known != nil && (len(l.records) == 0 || l.records[len(l.records)-1].Open.Number <= l.known.Open().Number) {
		for _, place := range slices.Concat(archivesOf(t, l.known), l.known.Recovery.SilentArchives) {
			places = withArchive(places, place)
		}
	}
	return places
}

// wanted reports whether the log's name is still the rebuild's to fill. It is not once
// a log with the name has gone on, or has been made or deleted, in the new store.
func (l *logEvidence) wanted(store *metastore.Store) bool {
	c := store.Chain(l.name)
	return l.name != "" && !store.Deleted(l.name) && (c == nil || c.Recovering())
}

// deleted reports whether someone set out to delete the log, and it opened no segment after that.
func (l *logEvidence) deleted() bool {
	if l.deletedAt == nil {
		return false
	}
	wentOn := func(s *traces) bool { return s.description.Segment.Number > *l.deletedAt }
	return !slices.ContainsFunc(l.described, wentOn)
}

// deletedBeyond reports whether a deletion may have removed a later segment than one. It is announced anew for each segment that opens meanwhile.
func (l *logEvidence) deletedBeyond(last *chain.Segment) bool {
	return l.deleted() && *l.deletedAt > last.Number
}

// lastSeen is when the log last opened a segment, as far as the descriptions show.
func (l *logEvidence) lastSeen() (last time.Time) {
	for _, s := range l.described {
		if opened := s.description.Segment.Origin.Time; opened.After(last) {
			last = opened
		}
	}
	return last
}

// reached is a position up to which the log is known to have been committed, by others than its copies.
func (l *logEvidence) reached() (p batch.Position) {
	for _, record := range l.records {
		p = max(p, record.Open.End.Position, record.Trim)
	}
	if l.known != nil {
		p = max(p, l.known.Open().Restored.Position, l.known.Trim)
	}
	return p
}

// candidates chooses a log for each name that is to be rebuilt, in order of name.
func (e *evidence) candidates(store *metastore.Store) []*logEvidence {
	e.addChains(store)
	e.findBlindSpots()
	byName := map[string][]*logEvidence{}
	for _, id := range slices.Sorted(maps.Keys(e.logs)) {
		l := e.logs[id]
		e.dropDetached(l)
		e.disown(l)
		e.dropSuperseded(l)
		// A deletion that was only asked for may not have happened, and the log's segments may be anywhere that has not answered.
		allAnswered := len(e.silent) == 0 && !slices.ContainsFunc(slices.Concat(e.anyLog, l.archives), e.silentPlace)
		vanished := len(l.described) == 0 && l.known == nil && (len(l.records) == 0 || l.deleted() && allAnswered)
		if l.wanted(store) && (l.ours || l.invited(store)) && !vanished {
			byName[l.name] = append(byName[l.name], l)
		}
	}
	var chosen []*logEvidence
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		// A name is taken again only after a deletion, so at most one of these is still wanted.
		l := slices.MaxFunc(byName[name], func(a, b *logEvidence) int {
			return cmp.Or(compareBools(a.confirmed(), b.confirmed()), compareBools(a.ours, b.ours), compareBools(!a.deleted(), !b.deleted()),
				compareBools(!e.missedRestore(a), !e.missedRestore(b)), a.lastSeen().Compare(b.lastSeen()))
		})
		l.old, chosen = store.Chain(name), append(chosen, l)
	}
	return chosen
}

// invited reports whether the log has segments in an archive that the operator has named. Another cluster's log in a shared
// archive must not come under this one's control by accident.
func (l *logEvidence) invited(store *metastore.Store) bool {
	return slices.ContainsFunc(l.described, func(s *traces) bool {
		return slices.ContainsFunc(s.stored, func(p stored) bool { return slices.Contains(store.Restoration().Archives, p.Location) })
	})
}

func (l *logEvidence) confirmed() bool { return l.known != nil && l.known.Recovery.Confirmed }

// findBlindSpots looks for damaged copies that may be all that is left of some log's last segment.
// A node that has lost one whole file may have lost others, which were too new for its record.
func (e *evidence) findBlindSpots() {
	named := map[uint64]bool{} // IDs of segments and of copies
	record := func(s *chain.Segment) {
		named[s.ID] = true
		for _, m := range s.Placement.AllMembers() {
			named[m.Copy] = true
		}
	}
	for _, l := range e.logs {
		for _, s := range l.described {
			record(&s.description.Segment)
			if s.description.Previous != nil {
				named[s.description.Previous.ID] = true
			}
		}
	}
	for id, s := range e.segments {
		for _, c := range s.copies {
			if c.Vanished || c.Damaged && !named[id] && !named[c.ID] {
				e.blind = append(e.blind, c.node)
			}
		}
	}
	slices.Sort(e.blind)
	e.blind = slices.Compact(e.blind)
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// sites returns a destination's location, and its mirror if it has one, as places of their own.
func sites(d chain.Destination) []chain.Destination {
	all := []chain.Destination{{Protocol: d.Protocol, Location: d.Location}}
	if d.Mirror != "" {
		all = append(all, chain.Destination{Protocol: d.Protocol, Location: d.Mirror})
	}
	return all
}

// silentPlace reports whether a destination has not answered. Its mirror may answer for it, since a move fills both.
func (e *evidence) silentPlace(d chain.Destination) bool {
	return !slices.ContainsFunc(sites(d), func(site chain.Destination) bool { return e.listed[site] })
}

func comparePlaces(a, b chain.Destination) int {
	return cmp.Or(cmp.Compare(a.Protocol, b.Protocol), cmp.Compare(a.Location, b.Location))
}

func uniquePlaces(places []chain.Destination) []chain.Destination {
	return slices.Compact(slices.SortedFunc(slices.Values(places), comparePlaces))
}

// PlaceName is how [chain.Recovery.Unanswered] names a place.
func PlaceName(place chain.Destination) string {
	if place.Protocol == api.ArchiveProtocol && place.Location != "" {
		return "the archive " + place.Location
	}
	return "the " + place.Protocol + " protocol"
}
