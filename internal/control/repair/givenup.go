package repair

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// An operator may accept a loss by mistake, and a machine that was thought gone may return. So an accepted loss deletes nothing.
// It first writes a [metastore.Kept] record for each placement that it touches. When such a placement becomes garbage, a node moves
// its copy under given-up/, and an archive or the etcd protocol goes on holding it. This file lets the operator list, save and purge those.

// A GivenUp is one thing that is set aside: a record in the metadata store, or a directory under a node's given-up/.
type GivenUp struct {
	// Name is the record's, or the node's and the directory's with a colon between them.
	Name string
	// Log is empty, and Segment nil, if they are not known.
	Log     string
	Segment *uint64
	// Place says where the data is, for a person to read.
	Place string
	// Bytes is known only of a directory.
	Bytes uint64
}

// GivenUpDirs are the directories under a node's given-up/. The methods block, and are called away from the loop.
type GivenUpDirs interface {
	// List leaves the node's name out of each Name.
	List() ([]GivenUp, error)
	// Read visits the intact batches in a directory, one segment after another, until visit fails.
	Read(name string, visit func(batch.Batch) error) error
	// Remove may be repeated.
	Remove(name string) error
}

// A SavedFile has entries that were given up, each as an [UnprovenEntry].
type SavedFile struct {
	// Path begins with the node's name and a colon. It is empty if there are no entries.
	Path    string
	Entries uint64
}

const (
	// fileTimeout bounds the saving or removal of one directory, which may hold gigabytes.
	fileTimeout = 10 * time.Minute
	// listTimeout bounds a listing, and statusPatience is how long a status report waits for one before it shows the last.
	listTimeout, statusPatience = 10 * time.Second, 200 * time.Millisecond
)

var (
	listDirsMethod  = rpc.Method[rpc.Nothing, []GivenUp]{Name: "repair.list-given-up"}
	saveDirMethod   = rpc.Method[string, SavedFile]{Name: "repair.save-given-up"}
	removeDirMethod = rpc.Method[string, rpc.Nothing]{Name: "repair.purge-given-up"}
)

// keep records every placement that may hold what a segment's loss gives up. The successor is nil unless that is given up too.
func (k *Repairer) keep(t *loop.Task, log string, s *chain.Segment, successor *chain.Successor) error {
	var records []metastore.Kept
	for _, p := range slices.Concat(s.Placements(), s.Remains().Placements()) {
		records = append(records, metastore.Kept{Log: log, Number: s.Number, ID: s.ID, Placement: p})
	}
	for _, u := range s.Unproven {
		records = append(records, metastore.Kept{Log: log, Number: u.Number, ID: u.ID, Placement: u.Placement})
	}
	if successor != nil {
		records = append(records, metastore.Kept{Log: log, Number: successor.Number, ID: successor.ID, Placement: successor.Placement})
	}
	if err := k.logs.Store.Keep(t, records...); err != nil || len(records) == 0 {
		return err
	}
	return k.RecordKept(t)
}

// ServeGivenUp lets every node reach this one's directories.
func (k *Repairer) ServeGivenUp(dirs GivenUpDirs) {
	k.givenUp.dirs = dirs
	listDirsMethod.Serve(k.Endpoint, func(t *loop.Task, _ string, _ *rpc.Nothing) (*[]GivenUp, error) {
		found, err := loop.Block(t, listTimeout, func(context.Context) ([]GivenUp, error) { return dirs.List() })
		return &found, err
	})
	saveDirMethod.Serve(k.Endpoint, func(t *loop.Task, _ string, name *string) (*SavedFile, error) {
		file := fmt.Sprintf("%s-%016x.jsonl", *name, t.NewID())
		return loop.Block(t, fileTimeout, func(ctx context.Context) (*SavedFile, error) { return k.saveDir(ctx, *name, file) })
	})
	removeDirMethod.Serve(k.Endpoint, func(t *loop.Task, _ string, name *string) (*rpc.Nothing, error) {
		return &rpc.Nothing{}, t.Block(fileTimeout, func(context.Context) error { return dirs.Remove(*name) })
	})
}

// ListGivenUp returns all that is set aside, and names the nodes that did not say what they have.
func (k *Repairer) ListGivenUp(t *loop.Task) (all []GivenUp, unanswered []string, _ error) {
	records, err := k.logs.Store.Kept(t)
	if err != nil {
		return nil, nil, err
	}
	for _, r := range records {
		p := r.Placement
		g := GivenUp{Name: r.Name(), Log: r.Log, Place: cmp.Or(p.Location, strings.Join(p.Nodes(), ", "), p.Protocol)}
		if r.ID != 0 {
			g.Segment = &r.Number
		}
		all = append(all, g)
	}
	nodes := slices.DeleteFunc(k.logs.Store.Nodes(), func(n metastore.Node) bool { return n.State == metastore.Retired })
	_ = loop.Each(t, nodes, func(t *loop.Task, _ int, n metastore.Node) error {
		var dirs *[]GivenUp
		if k.givenUp.dirs != nil && !k.peers.Get(n.Name).Down {
			dirs, _ = listDirsMethod.Call(t, k.Endpoint, n.Name, &rpc.Nothing{}, listTimeout)
		}
		if dirs == nil {
			unanswered = append(unanswered, n.Name)
			return nil
		}
		for _, g := range *dirs {
			g.Name = n.Name + ":" + g.Name
			all = append(all, g)
		}
		return nil
	})
	slices.SortFunc(all, func(a, b GivenUp) int { return cmp.Or(cmp.Compare(a.Log, b.Log), cmp.Compare(a.Name, b.Name)) })
	slices.Sort(unanswered)
	return all, unanswered, nil
}

// SaveGivenUp writes all the intact entries of something that is set aside to a new file.
// That is on the node which has the directory or, for a record, on this one.
func (k *Repairer) SaveGivenUp(t *loop.Task, name string) (*SavedFile, error) {
	if node, dir, ok := strings.Cut(name, ":"); ok {
		return askAboutDir(t, k, saveDirMethod, node, dir)
	}
	records, err := k.logs.Store.Kept(t)
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(records, func(r metastore.Kept) bool { return r.Name() == name })
	if i < 0 {
		return nil, NotSetAside(name)
	}
	r := records[i]
	if r.ID == 0 {
		if r.ID, err = k.segmentIn(t, r.Placement); err != nil {
			return nil, api.Errorf(api.Error_INVALID, "nothing of %s can be read in its place, so save the nodes' directories, if it has any: %v", name, err)
		}
	}
	whole := chain.Unproven{Number: r.Number, ID: r.ID, Placement: r.Placement, To: math.MaxInt64}
	entries, path, err := k.saveIntact(t, &chain.Chain{Name: r.Log}, []chain.Unproven{whole}, true)
	if entries > 0 {
		path = k.Name + ":" + path
	}
	return &SavedFile{path, entries}, err
}

// saveDir blocks. It saves what it could read even if the rest fails.
func (k *Repairer) saveDir(ctx context.Context, dir, file string) (*SavedFile, error) {
	saved, described := new(SavedFile), map[uint64]chain.Description{}
	var unwritten []byte
	write := func() error {
		if len(unwritten) == 0 {
			return nil
		}
		path, err := k.SaveUnproven(file, unwritten)
		saved.Path, unwritten = k.Name+":"+path, nil
		return err
	}
	err := k.givenUp.dirs.Read(dir, func(b batch.Batch) error {
		if d, err := chain.ReadDescription(b); err == nil {
			described[b.Segment()] = *d
		}
		d := described[b.Segment()]
		lines, count, err := encodeEntries(d.Name, d.Segment.Number, []batch.Batch{b}, 0)
		if err != nil {
			return err
		}
		if unwritten, saved.Entries = append(unwritten, lines...), saved.Entries+count; len(unwritten) < maxChunkBytes {
			return nil
		}
		return cmp.Or(write(), ctx.Err())
	})
	if err = cmp.Or(err, write()); err != nil && saved.Path != "" { // A retry would only write another file like it.
		return nil, api.Errorf(api.Error_INVALID, "only some of the entries are in %s: %v", saved.Path, err)
	}
	return saved, err
}

// PurgeGivenUp deletes something that is set aside. It may be repeated.
func (k *Repairer) PurgeGivenUp(t *loop.Task, name string) (err error) {
	if node, dir, ok := strings.Cut(name, ":"); ok {
		_, err = askAboutDir(t, k, removeDirMethod, node, dir)
	} else if len(name) != len(metastore.Kept{}.Name()) {
		err = NotSetAside(name)
	} else {
		err = k.logs.Store.Release(t, name)
	}
	if err == nil {
		k.logger.Warn("an operator has purged what was given up", "name", name)
	}
	return err
}

// NotSetAside is the error for a name that no listing has.
func NotSetAside(name string) error {
	return api.Errorf(api.Error_INVALID, "nothing that is set aside has the name %.100q: take one from 'switchyard given-up list'", name)
}

func askAboutDir[Reply any](t *loop.Task, k *Repairer, method rpc.Method[string, Reply], node, dir string) (*Reply, error) {
	if _, known := k.logs.Store.Node(node); !known {
		return nil, NotSetAside(node + ":" + dir)
	} else if k.peers.Get(node).Down {
		return nil, api.Errorf(api.Error_REFUSED, "node %s is down: start it first", node)
	}
	return method.Call(t, k.Endpoint, node, &dir, fileTimeout)
}

// A givenUpListing is the latest listing of this node's directories. Only one is under way at a time, since the disk may hang.
type givenUpListing struct {
	dirs     GivenUpDirs
	latest   []GivenUp
	underWay bool
	ended    loop.Signal
}

// DirWarnings says if this node has anything under given-up/.
func (k *Repairer) DirWarnings(t *loop.Task) []finding.Finding {
	l := &k.givenUp
	if l.dirs == nil {
		return nil
	}
	if !l.underWay {
		l.underWay = true
		var found []GivenUp
		k.Offload(func(context.Context) { found, _ = l.dirs.List() }, func() { // Status reports a bad disk by itself.
			l.latest, l.underWay = found, false
			l.ended.Broadcast()
		})
	}
	if l.ended.WaitFor(t, statusPatience); len(l.latest) == 0 {
		return nil
	}
	var bytes uint64
	for _, g := range l.latest {
		bytes += g.Bytes
	}
	return finding.NodeKeepsGivenUp.Only(k.Name, humanize.IBytes(bytes))
}

// KeptWarnings names the logs that have records.
func (k *Repairer) KeptWarnings(t *loop.Task) (warnings []finding.Finding) {
	records, _ := k.logs.Store.Kept(t) // Status reports a silent store by itself.
	for _, r := range records {
		warnings = append(warnings, finding.LogKeepsGivenUp.With(r.Log))
	}
	return warnings
}
