// Package recovery makes the logs' chains again after the metadata store was lost.
//
// Every segment's first batch describes it, and names its predecessor with the boundary at
// which the chain ended that. So a chain can be walked backwards from its last segment,
// wherever the copies are by now. A backup is one more source of the same facts.
//
//	manifest.go, recorder.go  what each node writes down beforehand, which no copy would show
//	flush.go, deletions.go    how a change, or a deletion, reaches the manifests of other nodes
//	cursors.go                the cursors among that, and how they come back
//	kept.go                   the records of what was given up, which the manifests have too
//	spent.go                  which of its ring's copies were trimmed or deleted, and so not given up
//	trims.go                  the trims that cursors hold back
//	inventory.go              what a node's disk, an archive or the etcd protocol holds
//	compare.go                whether an inventory may be that of an older copy of a disk
//	evidence.go               all the answers, sorted by log and by segment
//	timeline.go               what a history writes down in its archives
//	histories.go              whether the evidence shows a history that the operator has yet to choose or turn down
//	lineage.go                what is left out, since it is not of the chosen history
//	missed.go                 whether only disks that missed an earlier restore know of a log
//	unchosen.go               which copies are kept, in case that was the wrong choice
//	ancestor.go               how a disk that missed the chosen history keeps its own, however late it comes
//	clones.go                 whether one history has two pasts
//	detached.go               whether a backup or an archive follows from the disks
//	unlinked.go               which archived segments only the operator can tell from a clone's
//	assemble.go               the best placement for a segment, from the copies that were found
//	rivals.go                 which of a segment's copies in two archives is kept
//	walk.go                   the chain
//	relink.go                 the links that an accepted loss has changed since they were written
//	gaps.go                   the positions that were given up, whichever segments are found
//	salvage.go                which copies of a segment count, if some have fillers
//	tail.go                   where its last segment ends, and whether the log may go on from there
//	holders.go                how the fourth copies extend that segment
//	missing.go, admit.go      why a log can go on without one machine
//	choice.go                 how the next restore learns which begin such a log went on from
//	unproven.go               what is intact, and would be given up with an accepted loss
//	converge.go               whether it replaces the chain that another node has stored
//	search.go                 what comes late for a log that has gone on without it
//
// Two rules keep ghosts out. A segment ends where its successor says, never where its
// bytes stop. And the last segment found is taken to be the last only if a later
// one could not have been missed. Until then the log is recovering: see [chain.Recovery].
//
// So a rebuild keeps three invariants. A log whose tail is unresolved shows no entry that is not known to have committed.
// Each intact batch that its chain leaves out for that reason is in some segment's [chain.Unproven]. And the rebuild
// condemns no copy of a log until everything that may have one has answered.
//
// Any node may rebuild, and may stop at any line. Each round starts from the chain that
// the last one stored, and replaces it by compare-and-swap, so a node that answers late
// or dies early only costs another round.
package recovery

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// Each node leaves the work for this long to each node that is up and comes before it by name.
	turnEvery = 3 * time.Second
	// While nothing changes, rounds slow down from minPause to maxPause.
	minPause, maxPause = 50 * time.Millisecond, 5 * time.Second
	// lookTimeout bounds [Rebuilder.LookAgain].
	lookTimeout = 3 * time.Second
)

// A Rebuilder is one node's part in a restore. In a store that was never restored it only answers questions.
type Rebuilder struct {
	*Recorder
	// witness is nil for a node whose disk is taken on trust.
	witness Witness

	// What the nodes and the places have said is kept between rounds, since a recovering log's copies do not change.
	nodes  map[string]*source[*inventory]
	places map[chain.Destination]*source[listing]
	// readBack has the answers of [walk.readsBack].
	readBack map[site]bool
	// lastAnswer is when a node or a place last answered for the first time.
	lastAnswer time.Time
	// weighed has, by each log's ID, the view from which this node last stored a chain, or found none to store.
	weighed map[uint64]uint64
	// searched has, by each log's ID, the view of its last search. The archives were last listed for one at relisted.
	searched map[uint64]searchView
	relisted time.Time
	// unsought has the answers of [Rebuilder.Unsought].
	unsought map[uint64]bool
	// failure says why the last round did not finish.
	failure error
	// So many rounds have begun and ended, and roundEnded is broadcast. hurried is set once this node is not to wait for its turn.
	begun, ended uint64
	roundEnded   loop.Signal
	hurried      bool
	// news is set, and changed broadcast, when another round is due at once.
	news    bool
	changed loop.Signal
}

// A source is a node or a place, and its latest answer.
type source[T any] struct {
	answer T
	// incarnation is the process that gave the answer or is being asked, if the source is a node.
	incarnation uint64
	asking      *loop.Task
	// tried is set once a question has ended, and answered once one has succeeded. err is how the last one ended.
	tried, answered bool
	err             error
	// began is when the last question that has ended was put, and took how long that lasted.
	began time.Time
	took  time.Duration
	// stale is set if it is to be asked again, although it has answered.
	stale bool
}

// A Witness says whether this node's disk may be an older copy of itself.
type Witness interface {
	// Compared reports whether some nodes have all answered this one, and none has refuted its disk.
	Compared(nodes []string) bool
	// Intact reports whether the disk is known to hold all that it acknowledged together with any of some nodes, even one that is gone.
	Intact(nodes []string) bool
	// ProvenUpToRestore reports whether the disk is known to hold all that it acknowledged before this restore.
	ProvenUpToRestore() bool
	// Rival names a node whose disk and this one refute each other, if there is one.
	Rival() string
}

// Start starts a node's rebuilder.
func Start(recorder *Recorder, witness Witness) *Rebuilder {
	r := &Rebuilder{
		Recorder: recorder, witness: witness,
		nodes: map[string]*source[*inventory]{}, places: map[chain.Destination]*source[listing]{}, weighed: map[uint64]uint64{},
		readBack: map[site]bool{}, searched: map[uint64]searchView{}, unsought: map[uint64]bool{},
	}
	accountMethod.Serve(r.Endpoint, r.serveAccount)
	copiesMethod.Serve(r.Endpoint, r.serveCopies)
	compareMethod.Serve(r.Endpoint, r.serveCompare)
	rivalMethod.Serve(r.Endpoint, r.serveRival)
	epochMethod.Serve(r.Endpoint, r.serveEpoch)
	r.peers.OnChange(r.wake)
	r.logs.Store.OnNodes(r.wake)
	r.logs.Store.OnChain(func(name string) {
		if c := r.logs.Store.Chain(name); c == nil || c.Recovery != nil {
			r.wake()
		}
	})
	r.Go(r.run)
	return r
}

func (r *Rebuilder) wake() {
	r.news = true
	r.changed.Broadcast()
}

func (r *Rebuilder) run(t *loop.Task) {
	store := r.logs.Store
	store.AwaitLoaded(t)
	backoff := loop.Backoff{Min: minPause, Max: maxPause}
	for began := t.Now(); store.Restoring() || store.Seeking(t) != ""; {
		r.news = false // The last round's failure stands until this one has ended, or it would come and go in status.
		ahead := slices.IndexFunc(r.up(), func(p *health.Peer) bool { return p.Name == r.Name })
		if ahead >= 0 && r.peers.Acquainted() && (r.hurried || t.Since(began) >= time.Duration(ahead)*turnEvery) {
			r.begun++
			r.failure, r.ended = r.round(t), r.begun
			r.roundEnded.Broadcast()
		}
		t.Sleep(minPause)
		if r.news || r.changed.WaitFor(t, r.pause(&backoff)) {
			backoff.Reset()
		}
	}
	r.nodes, r.places, r.weighed, r.unsought, r.failure = nil, nil, nil, nil, nil
}

// LookAgain lists the archives and the other places anew, and rebuilds the logs from that, before an operator gives up what was not found.
// One of them may have just been mounted or started. It does not wait long for one that hangs.
func (r *Rebuilder) LookAgain(t *loop.Task) {
	if len(r.places) > 0 || r.ended == 0 {
		r.lookAgain(t)
	}
}

func (r *Rebuilder) lookAgain(t *loop.Task) {
	awaitRound := func(t *loop.Task) {
		r.hurried = true
		r.wake()
		for needed := r.begun + 1; r.ended < needed && r.nodes != nil; {
			r.roundEnded.WaitFor(t, minPause)
		}
	}
	_ = t.Within(lookTimeout, func(t *loop.Task) error {
		for _, s := range r.places {
			s.stale = true
		}
		awaitRound(t)
		for slices.ContainsFunc(slices.Collect(maps.Values(r.places)), func(s *source[listing]) bool { return s.asking.Running() }) {
			t.Sleep(minPause / 5)
		}
		awaitRound(t)
		return nil
	})
}

// pause is how long to wait for news. It does not outlast the wait for a late node, whose end is no event.
func (r *Rebuilder) pause(backoff *loop.Backoff) time.Duration {
	pause := backoff.Next(r.Loop)
	if left := lateNodeTimeout - r.Since(r.lastAnswer); left > -minPause {
		return min(pause, max(left, 0))
	}
	return pause
}

func (r *Rebuilder) up() []*health.Peer {
	return slices.DeleteFunc(slices.Clone(r.peers.All()), func(p *health.Peer) bool { return !p.Up })
}

// round asks whoever has not answered, and rebuilds every log that is recovering or has no chain yet.
func (r *Rebuilder) round(t *loop.Task) error {
	store := r.logs.Store
	if err := store.Sync(t); err != nil || !store.Restoring() && store.Seeking(t) == "" {
		return err
	} else if !store.Restoring() {
		return r.searchRound(t)
	}
	r.askNodes(t)
	r.compareDisks(t)
	e := r.gather(t)
	if err := r.refuseFork(t, e); err != nil {
		return err
	}
	if err := r.enrol(t, e); err != nil {
		return err
	}
	if err := r.restoreFences(t, e); err != nil {
		return err
	}
	r.askPlaces(t, e)
	if !e.remembers && len(store.Chains()) == 0 && len(store.Restoration().Archives) == 0 {
		return errors.New("no node that has answered remembers the old cluster: restore and start its nodes, or restore with --archive or a backup that has logs (if it had none, start a new cluster)")
	}

	// A node that remembers nothing takes the store's nodes for the old cluster, and more of those may have come meanwhile.
	unknown := func(n metastore.Node) bool {
		return e.answered[n.Name] == nil && !e.retired[n.Name] && !slices.Contains(e.silent, n.Name)
	}
	if !e.remembers && slices.ContainsFunc(store.Nodes(), unknown) {
		return metastore.ErrChanged
	}
	if err := r.checkHistories(t, e); err != nil {
		return err
	}
	logs := e.candidates(store)
	if r.awaitsLateNode(e) {
		return nil
	}
	if len(logs) > 0 {
		r.openEpoch(t, e)
	}

	var failures []error
	for _, l := range logs {
		if err := r.rebuild(t, e, l); err != nil {
			failures = append(failures, fmt.Errorf("log %q: %w", l.name, err))
		}
	}
	if err := r.searchAll(t, e); err != nil {
		failures = append(failures, err)
	}
	// Nothing else names the logs in such an archive, and a directory looks empty until it is mounted.
	for _, url := range store.Restoration().Archives {
		s := r.places[chain.Destination{Protocol: api.ArchiveProtocol, Location: url}]
		if !e.remembers && store.Inventoried() != nil && len(s.answer.segments) == 0 {
			s.stale, failures = true, append(failures, fmt.Errorf("no segment was found in the archive %s: see that every node can read it, or restore again without it", url))
		}
	}
	if len(failures) > 0 {
		return errors.Join(failures...)
	}
	stage := metastore.Done
	if slices.ContainsFunc(e.silent, func(name string) bool { n, _ := store.Node(name); return n.State == metastore.Serving }) {
		stage = metastore.Partial
	} else if slices.ContainsFunc(store.Chains(), func(c *chain.Chain) bool { return c.Recovery != nil }) {
		stage = metastore.Complete
	} else if err := r.setAsideUnclaimed(t, e); err != nil {
		return err
	} else if err := r.refillBin(t, e); err != nil {
		return err
	}
	if err := store.AdvanceRestoration(t, stage); err != nil || stage != metastore.Partial || store.Holding() {
		return err
	}
	return store.SettleRestoration(t, e.missing())
}

// ask puts a question to a source, unless it has answered or is being asked.
func ask[T any](r *Rebuilder, s *source[T], question func(*loop.Task) (T, error)) {
	if s.answered && !s.stale || s.asking.Running() {
		return
	}
	s.stale = false
	s.asking = r.Go(func(t *loop.Task) {
		began := t.Now()
		s.answer, s.err = question(t)
		s.began, s.took = began, t.Since(began)
		if s.err == nil && !s.answered || !s.tried {
			s.tried, s.answered = true, s.err == nil
			if s.answered {
				r.lastAnswer = t.Now()
			}
			r.wake()
		}
	})
}

// awaitFirstAnswers waits for each source that is being asked for the first time. A large
// disk takes minutes to list, and a chain made meanwhile would call its segments missing.
func awaitFirstAnswers[K comparable, T any](t *loop.Task, r *Rebuilder, sources map[K]*source[T]) {
	for slices.ContainsFunc(slices.Collect(maps.Values(sources)), func(s *source[T]) bool { return !s.tried }) {
		r.changed.Wait(t)
	}
}

func (r *Rebuilder) askNodes(t *loop.Task) {
	for _, p := range r.up() {
		name, incarnation := p.Name, p.Incarnation
		if s := r.nodes[name]; s == nil || s.incarnation != incarnation { // It may have restarted with another disk.
			if s != nil {
				s.asking.Cancel()
			}
			r.nodes[name] = &source[*inventory]{incarnation: incarnation}
		}
		s := r.nodes[name]
		ask(r, s, func(t *loop.Task) (*inventory, error) {
			found, err := r.takeInventory(t, name, incarnation)
			if err != nil {
				return s.answer, err
			}
			if s.answered { // The same incarnation has the same disk.
				found.comparedWith = s.answer.comparedWith
			}
			s.stale = found.incomplete
			return found, nil
		})
	}
	awaitFirstAnswers(t, r, r.nodes)
}

// askPlaces goes on until it knows of no more: the segments at one place may name another.
func (r *Rebuilder) askPlaces(t *loop.Task, e *evidence) {
	sought := r.soughtArchives(t)
	for places := e.unasked(t, r.logs.Store, sought); len(places) > 0; places = e.unasked(t, r.logs.Store, sought) {
		for _, place := range places {
			if r.places[place] == nil {
				r.places[place] = new(source[listing])
			}
			s := r.places[place]
			ask(r, s, func(t *loop.Task) (listing, error) { return r.list(t, place, s.answer) })
		}
		awaitFirstAnswers(t, r, r.places)
		for _, place := range places {
			e.addPlace(place, r.places[place].answer, r.places[place].answered)
			e.listedAt[place] = r.places[place].began
		}
	}
}

// enrol gives the store a record of each node of the old cluster that has not joined by itself, so that
// status names those that are away, and repair replaces them. Those that had retired stay retired.
func (r *Rebuilder) enrol(t *loop.Task, e *evidence) error {
	var records []metastore.Node
	for _, record := range e.roster {
		records = append(records, metastore.Node{Name: record.Name, Address: record.Address, Joining: record.Joining, Witness: record.Witness})
	}
	for _, name := range slices.Sorted(maps.Keys(e.retired)) {
		records = append(records, metastore.Node{Name: name, State: metastore.Retired})
	}
	for _, record := range records {
		edit := func(n *metastore.Node) error {
			if n.Name == "" {
				n.Name, n.Address, n.Joining, n.Witness = record.Name, record.Address, record.Joining, record.Witness
			}
			if n.Swept == 0 && record.State == metastore.Retired {
				n.State, n.Metadata, n.EtcdMember = metastore.Retired, false, false
			}
			return nil
		}
		before, _ := r.logs.Store.Node(record.Name)
		after := before
		_ = edit(&after)
		if after == before {
			continue
		}
		if err := r.logs.Store.UpdateNode(t, record.Name, edit); err != nil {
			return err
		}
	}
	return nil
}

// Problems says what keeps this node's manifest or its rebuild from getting on.
func (r *Rebuilder) Problems() []finding.Finding {
	var problems []finding.Finding
	if r.manifest.Disk != r.disk {
		r.ask() // An operator who finds the repair done may rely on that at once.
	}
	if r.joining() {
		var groups []string
		for _, nodes := range r.Admitters() {
			groups = append(groups, strings.Join(nodes, ", "))
		}
		problems = append(problems, finding.NodeUnrecorded.With(r.Name, strings.Join(groups, " and of ")))
	}
	if r.err != nil {
		problems = append(problems, finding.ManifestUnsaved.With(r.Name, r.err))
	}
	if r.failure != nil && !errors.Is(r.failure, metastore.ErrChanged) {
		problems = append(problems, finding.RebuildFailing.With(r.Name, r.failure))
	}
	for _, place := range slices.SortedFunc(maps.Keys(r.places), comparePlaces) {
		if err := r.places[place].err; err != nil && r.logs.Store.Holding() {
			problems = append(problems, finding.ListingFailing.With(r.Name, PlaceName(place), err))
		}
	}
	return problems
}
