package recovery

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// saveEvery is how stale a commit point or a trim point may be in the manifest. Those change all
	// the time, and each save costs two fsyncs. Any other change is saved at once.
	saveEvery = 10 * time.Second
	// announceTimeout is how long a deletion waits for a node's disk.
	announceTimeout = time.Second
)

var (
	deletionMethod = rpc.Method[Deletion, rpc.Nothing]{Name: "rebuild.deletion"}
	flushMethod    = rpc.Method[rpc.Nothing, rpc.Nothing]{Name: "rebuild.flush"}
)

// A File is where a node keeps its [Manifest].
type File struct {
	// Found is the last that Save was given in an earlier incarnation, if anything.
	Found []byte
	// Save replaces that durably and atomically. It is called away from the loop, one
	// call at a time. If it is nil, nothing is kept.
	Save func([]byte) error
}

// A Recorder keeps one node's manifest up to date with its mirror of the metadata store.
type Recorder struct {
	*rpc.Endpoint

	logs   *virtuallog.Logs
	peers  *health.Table
	disk   uint64
	file   File
	logger *slog.Logger

	// manifest is the newest, and saved is the encoding that the disk has.
	manifest Manifest
	saved    []byte
	// recorded are the chains that the manifest was made from, by name.
	recorded map[string]*chain.Chain
	// err says why the last save failed.
	err error

	// So many saves have been asked for, and the first so many of those have been served.
	asked, served   uint64
	wanted, flushed loop.Signal
}

// OpenRecorder starts to keep the manifest of a node whose disk has that identity.
func OpenRecorder(e *rpc.Endpoint, logs *virtuallog.Logs, peers *health.Table, disk uint64, file File, logger *slog.Logger) *Recorder {
	b := &Recorder{Endpoint: e, logs: logs, peers: peers, disk: disk, file: file, logger: logger, saved: file.Found, recorded: map[string]*chain.Chain{}}
	var err error
	if b.manifest, err = ReadManifest(file.Found); err != nil {
		logger.Warn("this node's recovery manifest is damaged, and is being made again", "error", err)
	}
	logs.Store.OnNodes(b.ask)
	logs.Store.OnChain(func(name string) {
		if urgent(b.recorded[name], logs.Store.Chain(name)) {
			b.ask()
		}
	})
	deletionMethod.Serve(e, func(t *loop.Task, _ string, d *Deletion) (*rpc.Nothing, error) {
		b.manifest.Deletions = withDeletion(b.manifest.Deletions, *d)
		b.Flush(t)
		return &rpc.Nothing{}, b.err
	})
	flushMethod.Serve(e, func(t *loop.Task, _ string, _ *rpc.Nothing) (*rpc.Nothing, error) {
		err := logs.Store.Sync(t)
		b.Flush(t)
		return &rpc.Nothing{}, cmp.Or(err, b.err)
	})
	e.Go(b.keep)
	return b
}

// urgent reports whether a chain has changed in a way that no copy would show.
func urgent(was, now *chain.Chain) bool {
	return was == nil || now == nil || was.ID != now.ID || was.LostTo != now.LostTo || was.Resumes() != now.Resumes() || was.Policy != now.Policy ||
		was.Migration.Destination != now.Migration.Destination || was.Layout != now.Layout || (was.Recovery == nil) != (now.Recovery == nil)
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

// FlushEverywhere is [Recorder.Flush] on each node that is up. One node deletes a segment of an archive or of the etcd
// protocol for all. If only its own manifest said why, and it then retired or lost its disk, a rebuild would call the segment lost.
// So it fails unless two nodes have saved theirs.
func (b *Recorder) FlushEverywhere(t *loop.Task) error {
	saved := 0
	if b.Flush(t); b.err == nil {
		saved++
	}
	others := slices.DeleteFunc(slices.Clone(b.peers.All()), func(p *health.Peer) bool { return !p.Up || p.Name == b.Name })
	_ = loop.Each(t, others, func(t *loop.Task, _ int, p *health.Peer) error {
		_, err := flushMethod.Call(t, b.Endpoint, p.Name, &rpc.Nothing{}, announceTimeout)
		if err == nil {
			saved++
		}
		return err
	})
	if saved < 2 && len(b.logs.Store.Nodes()) >= 3 {
		return fmt.Errorf("two nodes must record why a segment is deleted, and %s found only %d that could", b.Name, saved)
	}
	return nil
}

// AnnounceDeletion has the nodes record that a log is about to be deleted. Its copies outlive
// it for a while, and a rebuild would otherwise take them for a log that is still wanted.
//
// It fails unless two nodes have saved it, since a restore may do without either of them. It waits for a bad
// disk only to make up the two: the log is sealed meanwhile, and a handover would soon undo the deletion's work.
func (b *Recorder) AnnounceDeletion(t *loop.Task, log, open uint64) error {
	var sound, degraded []string
	for _, p := range b.peers.All() {
		if b.peers.DiskFailedFor(p.Name) > 0 {
			degraded = append(degraded, p.Name)
		} else if p.Up || p.Name == b.Name {
			sound = append(sound, p.Name)
		}
	}
	recorded := 0
	announce := func(t *loop.Task, _ int, node string) error {
		_, err := deletionMethod.Call(t, b.Endpoint, node, &Deletion{log, open}, announceTimeout)
		if err == nil {
			recorded++
		}
		return err
	}
	_ = loop.Each(t, sound, announce)
	if recorded < 2 {
		_ = loop.Each(t, degraded, announce)
	} else {
		b.Go(func(t *loop.Task) { _ = loop.Each(t, degraded, announce) })
	}
	if recorded < 2 && len(b.logs.Store.Nodes()) >= 3 {
		return fmt.Errorf("two nodes must record a log's deletion, and %s found only %d that could", b.Name, recorded)
	}
	return nil
}

func (b *Recorder) keep(t *loop.Task) {
	for {
		if b.served == b.asked {
			b.wanted.WaitFor(t, t.UntilBeat(saveEvery))
		}
		serving := b.asked
		if b.logs.Store.Loaded() {
			b.recordNodes(t)
			b.recordLogs(t)
		}
		b.save(t)
		b.served = serving
		b.flushed.Broadcast()
	}
}

func (b *Recorder) save(t *loop.Task) {
	if b.file.Save == nil {
		return
	}
	manifest, saved := b.manifest, b.saved
	b.saved, b.err = loop.Await(t, func(done func([]byte, error)) {
		var err error
		t.Offload(func(context.Context) {
			if text := manifest.encode(); !bytes.Equal(text, saved) {
				if saved, err = text, b.file.Save(text); err != nil {
					saved = nil
				}
			}
		}, func() { done(saved, err) })
	})
}

// recordNodes only adds to the manifest during a restore, which may have to be repeated: a node that an
// operator retires meanwhile may have the only copies of a log that has not yet been found.
func (b *Recorder) recordNodes(t *loop.Task) {
	store := b.logs.Store
	if b.manifest.Disk != b.disk && !store.Restoring() && !b.lacksCopies(t) {
		b.manifest.Disk = b.disk
	}
	nodes := slices.Clone(b.manifest.Nodes)
	for _, n := range store.Nodes() {
		i, found := slices.BinarySearchFunc(nodes, n.Name, func(record NodeRecord, name string) int { return cmp.Compare(record.Name, name) })
		if !found {
			nodes = slices.Insert(nodes, i, NodeRecord{Name: n.Name, Since: store.Restoration().ID})
		}
		nodes[i].Address = n.Address
	}
	b.manifest.Complete = b.manifest.Complete || store.Inventoried() == nil
	if !store.Restoring() {
		retired := slices.Compact(slices.Sorted(slices.Values(slices.Concat(b.manifest.Retired, store.Retired()))))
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
	store, old := b.logs.Store, map[uint64]LogRecord{}
	for _, record := range b.manifest.Logs {
		old[record.ID] = record
	}
	var (
		logs     []LogRecord
		recorded = map[string]*chain.Chain{}
		live     = map[uint64]uint64{} // the number of each log's open segment
	)
	for i, c := range store.Chains() {
		t.Breathe(i)
		recorded[c.Name] = c
		if c.Recovery != nil {
			continue // The record is evidence for the rebuild, and must not be replaced by its guesses.
		}
		logs, live[c.ID] = append(logs, b.recordLog(t, c, old[c.ID])), c.Open().Number
	}
	deletions := slices.DeleteFunc(slices.Clone(b.manifest.Deletions), func(d Deletion) bool {
		open, ok := live[d.Log]
		return ok && (d.Number == always || d.Number < open)
	})
	for _, record := range b.manifest.Logs {
		if _, ok := live[record.ID]; ok {
			continue
		}
		if store.Restoring() && !store.Deleted(record.Name) {
			logs = append(logs, record)
		} else {
			deletions = withDeletion(deletions, Deletion{record.ID, always})
		}
	}
	slices.SortFunc(logs, func(a, b LogRecord) int { return cmp.Compare(a.ID, b.ID) })
	b.manifest.Logs, b.manifest.Deletions, b.recorded = logs, deletions, recorded
}

func (b *Recorder) recordLog(t *loop.Task, c *chain.Chain, old LogRecord) LogRecord {
	open := c.Open()
	record := LogRecord{
		ID: c.ID, Name: c.Name, Version: c.Version, Open: chain.Link{Number: open.Number, ID: open.ID, End: open.Beginning()},
		Trim: c.Trim, LostTo: c.LostTo, Resumes: c.Resumes(), Layout: c.Layout, Policy: c.Policy, Migration: c.Migration,
	}
	if log := b.logs.Get(c.Name); log != nil && log.Chain.Open().ID == open.ID {
		record.Open.End = log.CommitPoint()
	}
	if old.Open.ID == open.ID && old.Open.End.Offset > record.Open.End.Offset {
		record.Open = old.Open // An earlier incarnation had heard more.
	}
	if was := b.recorded[c.Name]; was == c {
		record.Archives = old.Archives
	} else {
		record.Archives = archivesOf(t, c)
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
