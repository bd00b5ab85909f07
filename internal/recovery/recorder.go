package recovery

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/storage/ring"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// saveEvery is how stale a commit point, or a trim point that nobody was told, may be in the manifest. Those change all
	// the time, and each save costs two fsyncs. Any other change is saved at once.
	saveEvery = 10 * time.Second
	// A save takes time in proportion to the logs. Beyond fewLogs, a beat in which nothing has changed is skipped.
	fewLogs = 200
	// announceTimeout is how long a deletion waits for a node's disk.
	announceTimeout = time.Second
	// abandonedAfter is how long after its announcement a deletion that has not happened is taken to be abandoned.
	abandonedAfter = 10 * time.Second
	// maxRecordTimeout is as far as the timeout of [Recorder.Record] grows.
	maxRecordTimeout = 10 * time.Second
	// recordPatience is how long it goes on beginning rounds. Where disks refuse, a client must hear why before it turns to another node.
	recordPatience = 2500 * time.Millisecond
)

var (
	deletionMethod = rpc.Method[Deletion, rpc.Nothing]{Name: "rebuild.deletion"}
	flushMethod    = rpc.Method[flushRequest, rpc.Nothing]{Name: "rebuild.flush"}
)

// A File is where a node keeps its [Manifest].
type File struct {
	// Found is the last that Save was given in an earlier incarnation, if anything.
	Found []byte
	// Save replaces that durably and atomically. It is called away from the loop, one
	// call at a time. If it is nil, nothing is kept.
	Save func([]byte) error
	// OnDisk, if it is set, is told [Manifest.Disk] whenever that has been looked into.
	OnDisk func(disk uint64)
}

// A Recorder keeps one node's manifest up to date with its mirror of the metadata store.
type Recorder struct {
	*rpc.Endpoint
	// Ring is the node's, if it has one.
	Ring *ring.Ring

	logs   *virtuallog.Logs
	peers  *health.Table
	disk   uint64
	file   File
	logger *slog.Logger

	// copies is the node's store. copiesAtStart are what it held when the node started, until the mirror has first been recorded.
	copies        *disk.Store
	copiesAtStart []uint64

	// manifest is the newest, and saved is the encoding that the disk has.
	manifest Manifest
	saved    []byte
	// checkedDisk is set once this run has held [Manifest.Disk] against the chains.
	checkedDisk bool
	// openedEpoch is set once this run has let a restore go on without one machine.
	openedEpoch bool
	// recorded are the chains that the manifest was made from, by name.
	recorded map[string]*chain.Chain
	cursors  mirroredCursors
	// held has [Manifest.Held] by the copies' IDs, and the open copies that have no batch yet.
	held map[uint64]HeldCopy
	// encodedLogs has the encoding of each of the manifest's logs, or nil until it is saved. Created names the logs that it lacks: see created.go.
	encodedLogs [][]byte
	created     []string
	// unsaved has the ID of each new log, by name, until a save of its record has ended.
	unsaved map[string]uint64
	ended   loop.Signal
	// recording is the round that the callers of [Recorder.Record] wait for, and nextRecording the one after it.
	recording, nextRecording *recording
	recordingTook            time.Duration // the last round
	// recordedCursors is the revision as of which two manifests are known to have the cursors.
	recordedCursors metastore.Revision
	// published has the [lineage.Timeline.Resumed] that each archive is known to have.
	published map[logSite]batch.Position
	// err says why the last save failed.
	err error

	// So many saves have been asked for, and the first so many of those have been served.
	asked, served   uint64
	wanted, flushed loop.Signal
}

// OpenRecorder starts to keep the manifest of a node whose disk has that identity.
func OpenRecorder(e *rpc.Endpoint, logs *virtuallog.Logs, peers *health.Table, copies *disk.Store, disk uint64, file File, logger *slog.Logger) *Recorder {
	b := &Recorder{Endpoint: e, logs: logs, peers: peers, disk: disk, file: file, logger: logger, saved: file.Found, recorded: map[string]*chain.Chain{}}
	var err error
	if b.manifest, err = ReadManifest(file.Found); err != nil {
		logger.Warn("this node's recovery manifest is damaged, and is being made again", "error", err)
	}
	b.encodedLogs, b.unsaved = make([][]byte, len(b.manifest.Logs)), map[string]uint64{}
	b.held = map[uint64]HeldCopy{}
	for _, h := range b.manifest.Held {
		b.held[h.Copy] = h
	}
	b.copies, b.copiesAtStart = copies, copies.Copies()
	copies.Keep(b.manifest.Brought)
	logs.Store.AccessTokens.Learn(b.manifest.Revoked)
	logs.Store.SaveRevocations = func(t *loop.Task) error { b.Flush(t); return b.err }
	logs.Store.FollowKept(b.manifest.Kept, b.ask)
	logs.Store.OnNodes(b.ask)
	logs.Store.OnRestoration(b.ask)
	logs.Store.OnChain(b.noteChain)
	deletionMethod.Serve(e, func(t *loop.Task, _ string, d *Deletion) (*rpc.Nothing, error) {
		b.manifest.Deletions = withDeletion(b.manifest.Deletions, *d)
		b.rollIfAbandoned(*d)
		b.Flush(t)
		return &rpc.Nothing{}, b.err
	})
	undeletedMethod.Handle(e, b.serveUndeleted)
	flushMethod.Serve(e, func(t *loop.Task, _ string, req *flushRequest) (*rpc.Nothing, error) {
		if req.Choice != nil {
			b.noteChoice(*req.Choice)
		}
		if len(req.Lone) > 0 || req.Choice != nil {
			b.noteLone(req.Lone)
			b.Flush(t)
			return &rpc.Nothing{}, b.err
		}
		err := logs.Store.Sync(t)
		if err == nil && req.Cursors {
			err = logs.Store.SyncCursors(t)
		}
		if err == nil && req.Kept {
			_, err = logs.Store.Kept(t)
		}
		if b.Flush(t); err == nil && req.Cursors && b.cursors.behind {
			err = metastore.ErrUnreachable
		}
		return &rpc.Nothing{}, cmp.Or(err, b.err)
	})
	for _, d := range b.manifest.Deletions {
		if d.Number != always {
			b.rollIfAbandoned(d)
		}
	}
	b.published = map[logSite]batch.Position{}
	e.Go(b.keep)
	e.Go(b.keepTimelines)
	return b
}

// urgent reports whether a chain has changed in a way that no copy would show.
func urgent(was, now *chain.Chain) bool {
	return was == nil || now == nil || was.ID != now.ID || was.LostTo != now.LostTo || was.Resumes() != now.Resumes() || was.Policy != now.Policy || was.Stop != now.Stop ||
		was.Migration.Destination != now.Migration.Destination || was.Layout != now.Layout || (was.Recovery == nil) != (now.Recovery == nil)
}

// RecordedCommit returns the commit point that the manifest has for the open segment with an ID, or zero.
func (b *Recorder) RecordedCommit(segment uint64) loglet.Offset {
	for _, record := range b.manifest.Logs {
		if record.Open.ID == segment {
			return record.Open.End.Offset
		}
	}
	return 0
}

func (b *Recorder) ask() {
	b.asked++
	b.wanted.Broadcast()
}

// Flush waits until the manifest on the disk is as new as the mirror. A node calls it before
// it deletes a copy, so that a rebuild can tell what was trimmed or moved from what is lost.
// A save that fails holds up nothing: a full disk is freed only by deleting.
func (b *Recorder) Flush(t *loop.Task) {
	b.ask()
	for needed := b.asked; b.served < needed; {
		b.flushed.Wait(t)
	}
}

func (b *Recorder) keep(t *loop.Task) {
	var changes uint64 // as of the last save
	for {
		b.saveCreatedUntil(t, t.Now().Add(t.UntilBeat(saveEvery)))
		if b.served == b.asked && len(b.recorded) > fewLogs && b.settled() && changes == b.logs.Changes() {
			continue // The same manifest would come of it.
		}
		serving := b.asked
		changes = b.logs.Changes()
		if b.logs.Store.Loaded() {
			b.recordBrought(t)
			b.recordNodes(t)
			b.recordLogs(t)
			b.recordFences(t)
			b.recordHeld()
			b.recordStrays(t)
			b.manifest.Kept = b.logs.Store.LastKept()
		}
		b.save(t)
		b.served = serving
		b.flushed.Broadcast()
	}
}

// settled reports whether the manifest waits for nothing but changes to the logs.
func (b *Recorder) settled() bool {
	return b.err == nil && !b.cursors.behind && b.manifest.Disk == b.disk && !b.logs.Store.Restoring()
}

func (b *Recorder) save(t *loop.Task) {
	defer b.noteSaved()
	if b.file.Save == nil {
		return
	}
	manifest, encodedLogs, revoked, saved := b.manifest, b.encodedLogs, b.logs.Store.AccessTokens.Revocations(), b.saved
	b.saved, b.err = loop.Await(t, func(done func([]byte, error)) {
		var err error
		t.Offload(func(context.Context) {
			manifest.Revoked = revoked.Encode()
			if text := manifest.encodeWith(encodedLogs); !bytes.Equal(text, saved) {
				if saved, err = text, b.file.Save(text); err != nil {
					saved = nil
				}
			}
		}, func() { done(saved, err) })
	})
}

// recordNodes only adds a node that a restore has not accounted for, since that may have to be repeated: a node that an
// operator retires meanwhile may have the only copies of a log that has not yet been found.
func (b *Recorder) recordNodes(t *loop.Task) {
	store := b.logs.Store
	// A former disk that has been put back says that it is whole, so each run checks that once.
	if (b.manifest.Disk != b.disk || !b.checkedDisk) && store.AccountedFor(b.Name) {
		if b.checkedDisk = true; !b.lacksCopies(t) {
			b.manifest.Disk = b.disk
		} else if b.manifest.Disk == b.disk {
			b.manifest.Disk = 0
		}
	}
	if b.file.OnDisk != nil {
		b.file.OnDisk(b.manifest.Disk)
	}
	nodes, mayTakeCopies := slices.Clone(b.manifest.Nodes), b.disksMayTakeCopies()
	for _, n := range store.Nodes() {
		i, found := slices.BinarySearchFunc(nodes, n.Name, func(record NodeRecord, name string) int { return cmp.Compare(record.Name, name) })
		if !found {
			nodes = slices.Insert(nodes, i, NodeRecord{Name: n.Name, Since: store.Restoration().ID, Joining: true})
		}
		nodes[i].Address, nodes[i].Joining, nodes[i].Witness = n.Address, nodes[i].Joining && n.Joining, n.Witness
		// Until the restore has heard this node, its record may be all that shows that the other's disk was replaced.
		if store.AccountedFor(n.Name) && store.AccountedFor(b.Name) {
			nodes[i].Disk = n.Disk
		}
		if n.Swept != 0 && mayTakeCopies {
			nodes[i].Sightings = b.withSighting(nodes[i].Sightings, n)
		}
	}
	if restoration := store.Restoration(); restoration.ID != 0 && store.AccountedFor(b.Name) {
		b.manifest.Line = lineage.Union(restoration.Descent.Line(), []string{lineage.ID(restoration.ID)})
	}
	b.manifest.Complete = b.manifest.Complete || store.Inventoried() == nil
	if !store.Restoring() || store.Restoration().Settled {
		retired := slices.DeleteFunc(slices.Clone(store.Retired()), func(name string) bool { return !store.AccountedFor(name) })
		retired = slices.Compact(slices.Sorted(slices.Values(slices.Concat(b.manifest.Retired, retired))))
		b.manifest.Retired = slices.DeleteFunc(retired, func(name string) bool {
			n, known := store.Node(name)
			return known && n.State != metastore.Retired // The name is in use again since a restore.
		})
		nodes = slices.DeleteFunc(nodes, func(n NodeRecord) bool { return slices.Contains(b.manifest.Retired, n.Name) })
	}
	b.manifest.Nodes = nodes
}

// lacksCopies reports whether some chain still counts on an earlier disk of this node. A successor
// counts too, since it may have taken over and acknowledged appends before the store has heard of that.
func (b *Recorder) lacksCopies(t *loop.Task) bool {
	seen := 0
	for _, c := range b.logs.Store.Chains() {
		for s := range c.All() {
			seen++
			t.Breathe(seen)
			if !s.Empty() && slices.ContainsFunc(s.Placement.AllMembers(), func(m loglet.Member) bool { return m.Node == b.Name && m.Disk != b.disk }) {
				return true
			}
		}
	}
	return false
}

func (b *Recorder) recordLogs(t *loop.Task) {
	store, old := b.logs.Store, b.manifest.Logs
	// These must be of one moment. A restore may end while this waits, and a log that had not gone on would then pass for deleted.
	chains, restoring := store.Chains(), store.Restoring()
	var (
		logs     = slices.Grow([]LogRecord(nil), len(chains))
		recorded = make(map[string]*chain.Chain, len(chains))
		live     = make(map[uint64]uint64, len(chains)) // the number of each log's open segment
	)
	b.mirrorCursors(t, chains)
	slices.SortFunc(chains, func(a, b *chain.Chain) int { return cmp.Compare(a.ID, b.ID) }) // as the old records are
	for i, c := range chains {
		t.Breathe(i)
		recorded[c.Name] = c
		if c.Recovery != nil {
			continue // The record is evidence for the rebuild, and must not be replaced by its guesses.
		}
		for len(old) > 0 && old[0].ID < c.ID {
			old = old[1:]
		}
		var was LogRecord
		if len(old) > 0 && old[0].ID == c.ID {
			was = old[0]
		}
		logs, live[c.ID] = append(logs, b.recordLog(t, c, was)), c.Open().Number
	}
	deletions := slices.DeleteFunc(slices.Clone(b.manifest.Deletions), func(d Deletion) bool {
		open, ok := live[d.Log]
		return ok && (d.Number == always || d.Number < open)
	})
	for _, record := range b.manifest.Logs {
		if _, ok := live[record.ID]; ok {
			continue
		}
		if restoring && !store.Deleted(record.Name) {
			if c := recorded[record.Name]; c != nil && c.ID == record.ID {
				record = withLosses(t, record, c)
			}
			logs = append(logs, record)
		} else {
			deletions = withDeletion(deletions, Deletion{record.ID, always})
		}
	}
	b.manifest.Lone = slices.DeleteFunc(slices.Clone(b.manifest.Lone), func(s LoneSegment) bool {
		open, ok := live[s.Log]
		return ok && s.Number <= open || slices.Contains(deletions, Deletion{s.Log, always})
	})
	b.manifest.Choices = slices.DeleteFunc(slices.Clone(b.manifest.Choices), func(c chain.Choice) bool {
		return c.Number < live[c.Log] || slices.Contains(deletions, Deletion{c.Log, always})
	})
	slices.SortFunc(logs, func(a, b LogRecord) int { return cmp.Compare(a.ID, b.ID) })
	b.manifest.Served = b.manifest.served()
	b.manifest.Logs, b.manifest.Deletions, b.recorded = logs, deletions, recorded
	b.encodedLogs = make([][]byte, len(logs))
}

// withLosses adds to a record the losses that a recovering chain has had accepted. Those are no guesses.
func withLosses(t *loop.Task, record LogRecord, c *chain.Chain) LogRecord {
	if record.Resumes = max(record.Resumes, c.Resumes()); mayBeAnotherHistory(c, record) {
		return record
	}
	record.Salvages = withSalvages(t, record.Salvages, c)
	if c.Recovery.Inventoried && !c.Recovery.Misfit && c.LostTo > 0 {
		record.LostTo, record.Relinks = max(record.LostTo, c.LostTo), withRelinks(record.Relinks, relinksOf(t, c))
		record.Gaps = withGaps(record.Gaps, gapsOf(t, c))
	}
	return record
}

// mayBeAnotherHistory reports whether a recovering chain and a record have come through different restores, or the chain has gone on beyond a gap that the record
// has not crossed. What that chain has given up must not get into the record, since the operator may yet restore again from the record's history.
func mayBeAnotherHistory(c *chain.Chain, record LogRecord) bool {
	reached, past := record.Open.End.Position, c.Restores
	if c.Recovery.By != "" && len(past) > 0 {
		past = past[:len(past)-1]
	}
	return !slices.Equal(lineage.IDs(past), lineage.IDs(record.Restores)) || c.Resumed() > reached || chain.EraOf(c.LostTo) > chain.EraOf(reached)
}

func (b *Recorder) recordLog(t *loop.Task, c *chain.Chain, old LogRecord) LogRecord {
	open := c.Open()
	record := LogRecord{
		ID: c.ID, Name: c.Name, Version: c.Version, Open: chain.Link{Number: open.Number, ID: open.ID, End: open.Beginning()},
		Trim: c.Trim, LostTo: c.LostTo, Resumes: c.Resumes(), Layout: c.Layout, Policy: c.Policy, Migration: c.Migration, Restores: c.Restores,
		Forerunners: c.Forerunners, InheritedFence: c.InheritedFence, Stop: c.Stop, Source: open.Source, HeldTrim: b.heldTrimOf(c), Dropped: c.Dropped, Branches: c.Branches,
	}
	record.Announced = c.Layout.Replicas == 1
	if c.Layout.Replicas == 1 && open.Number == 0 {
		record.FirstOn = open.Placement.Nodes()
	}
	record.Fence, record.Generation, record.Store = open.Fence, open.Generation, b.logs.Store.Restoration().ID
	if !b.cursors.behind && b.cursors.revision > 0 { // Until the mirror has filled, the last incarnation's record stands.
		record.Cursors, record.CursorsRevision = b.cursors.logs[c.ID], b.cursors.revision
	} else if record.Cursors = old.Cursors; old.Store == record.Store {
		record.CursorsRevision = old.CursorsRevision
	}
	if log := b.logs.Get(c.Name); log != nil && log.Chain.Open().ID == open.ID {
		record.Open.End = log.CommitPoint()
	}
	if old.Open.ID == open.ID && old.Open.End.Offset > record.Open.End.Offset {
		record.Open = old.Open // An earlier incarnation had heard more.
	}
	if was := b.recorded[c.Name]; was == c || sameHistory(was, c, old) {
		record.Archives, record.Relinks, record.Gaps, record.Salvages = old.Archives, old.Relinks, old.Gaps, old.Salvages
	} else {
		record.Archives, record.Relinks, record.Gaps, record.Salvages = archivesOf(t, c), relinksOf(t, c), gapsOf(t, c), withSalvages(t, nil, c)
		if c.Seeking(t.Breathe) && old.leadsTo(c) {
			// The chain cannot show what had been given up in the segments that it lacks.
			record.Relinks, record.Salvages = withRelinks(old.Relinks, record.Relinks), withSalvages(t, old.Salvages, c)
			record.Gaps = withGaps(soughtGaps(old.Gaps, c), record.Gaps)
		}
	}
	return record
}

// archivesOf lists the places with an address of their own that a chain uses, or is about to.
func archivesOf(t *loop.Task, c *chain.Chain) []chain.Destination {
	archives := withArchive(withArchive(nil, c.Policy.Archive), c.Migration.Destination)
	for s := range c.Segments.All() {
		t.Breathe(int(s.Number-c.First) + 1)
		for _, p := range s.Placements() {
			archives = withArchive(archives, chain.DestinationOf(p))
		}
	}
	return archives
}
