package repair_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/cluster/vouch/vouchtest"
	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/loglets/archive"
	"github.com/switchyard-log/switchyard/internal/loglets/archive/archivetest"
	"github.com/switchyard-log/switchyard/internal/loglets/quorum"
	"github.com/switchyard-log/switchyard/internal/loglets/striped"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/meta/metastore/metastoretest"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

const (
	repairAfter = 5 * time.Second
	entryBytes  = 10 << 10
)

var theLog = engine.Ref{Name: "log"}

// A rig is a cluster of engines on one simulated clock, with a log named "log".
// Scenarios reach it through the first node, which they therefore never kill.
type rig struct {
	*loop.Task
	t       *testing.T
	options repair.Options
	store   metastoretest.Store
	nodes   map[string]*node
	// requests counts the calls to the metadata store, and wholeReads those for which etcd reads every segment's key.
	requests, wholeReads int
	tail                 batch.Position
	// entryBytes, if set, shortens or lengthens the entries.
	entryBytes int
	// isolated names a node that reaches only the metadata store, or several that reach each other too.
	isolated string
	// soleWriter, if set, names the only node whose writes reach the metadata store.
	soleWriter string
	// lost names the methods whose requests between nodes are lost.
	lost string
	// delayed is one whose requests take delay, or else half a second.
	delayed string
	delay   time.Duration
	// meanwhile, if set, runs once, as the first of those is sent.
	meanwhile func()
	// format4 is set if the nodes archive as they did at cluster version 1.
	format4 bool
	// initialVersion is the cluster version at which the first node founds the cluster.
	initialVersion version.Version
	// givenUp is what accepted losses have written to files.
	givenUp []byte
	// restorable is set if the nodes that start keep recovery manifests.
	restorable bool
	// cacheBytes, if set, is the size of the disk's cache on each node that starts.
	cacheBytes int64
	// appendsAt, if set, names the node that takes the appends.
	appendsAt string
	// outside, if set, makes the protocol "outside" from quorum on each node that starts.
	outside func(*quorum.Loglet) loglet.Loglet
}

// A node is a machine, and the engine that runs on it unless that is nil.
type node struct {
	*engine.Engine
	name, zone  string
	fs          *memfs.FS
	identity    uint64
	incarnation *incarnation
	port        *port
	// manifest is the recovery manifest that it has saved.
	manifest []byte
	// clockError is how wrong the wall clock of its next incarnation will be.
	clockError time.Duration
	// inherits is set if it takes every log to have used every archive before a restore.
	inherits bool
	// lacksMirrors is set if it reads only the first location of an archive.
	lacksMirrors bool
	// mountPoints are what it finds in the place of the archives that it has not mounted.
	mountPoints map[string]string
	// afterArchiving runs whenever the node has filled an archive.
	afterArchiving func()
	// archivesFull is set if it can write nothing to an archive.
	archivesFull bool
	// archivesUnsynced is set if it can read what it has written there, but not make that durable.
	archivesUnsynced bool
	// archivingTakes is added to each fill of an archive.
	archivingTakes time.Duration
	// listingTakes is added to each listing of an archive, which fails if listingFails is set.
	listingTakes time.Duration
	listingFails bool
	// archivedBatchesRead counts the batches that the node has got from archives.
	archivedBatchesRead int
}

// Surroundings are the cluster as a node's archives see it.
type surroundings struct {
	archivetest.Cluster
	rig   *rig
	node  *node
	store *metastore.Store
}

func (s surroundings) ClusterVersion() version.Version {
	if s.rig.format4 {
		return version.V1
	}
	return s.store.ClusterVersion()
}

func (s surroundings) MayHaveInherited(uint64, func(string) bool) bool { return s.node.inherits }

// Mounts are the archives as one node sees them.
type mounts struct {
	*archive.Store
	node *node
}

func (m mounts) visible(p loglet.Placement) loglet.Placement {
	if m.node.lacksMirrors {
		return chain.Sites(p)[0]
	}
	return p
}

func (m mounts) Read(t *loop.Task, p loglet.Placement, r loglet.Range) ([][]byte, error) {
	batches, err := m.Store.Read(t, m.mounted(m.visible(p)), r)
	m.node.archivedBatchesRead += len(batches)
	return batches, err
}

func (m mounts) Held(t *loop.Task, p loglet.Placement, from loglet.Offset) ([]loglet.Span, error) {
	return m.Store.Held(t, m.visible(p), from)
}

// scenario starts a node for each zone given, named n1, n2 and so on.
func scenario(t *testing.T, options repair.Options, zones []string, body func(*rig)) {
	scenarioAt(t, version.Newest, options, zones, body)
}

// scenarioAt is scenario for a cluster that starts at some cluster version.
func scenarioAt(t *testing.T, v version.Version, options repair.Options, zones []string, body func(*rig)) {
	t.Parallel()
	looptest.Run(t, func(task *loop.Task) {
		options.RepairAfter = repairAfter
		r := &rig{Task: task, t: t, options: options, nodes: map[string]*node{}, initialVersion: v}
		for i, zone := range zones {
			name := fmt.Sprint("n", i+1)
			r.nodes[name] = &node{name: name, zone: zone, fs: memfs.New(), identity: task.NewID()}
			r.start(name)
			defer r.kill(name)
		}
		task.Sleep(time.Second)
		body(r)
	})
}

func nodes(n int) []string { return make([]string, n) }

// An incarnation is the driver of one engine, which can end or have its disk stall.
type incarnation struct {
	loop.Driver
	ended, stalled bool
	// slower is added to each operation of the disk.
	slower time.Duration
	// readings counts the looks at the clock.
	readings   int
	clockError time.Duration
}

func (d *incarnation) Now() time.Time {
	d.readings++
	return d.Driver.Now().Add(d.clockError)
}

func (d *incarnation) guard(f func()) func() {
	return func() {
		if !d.ended {
			f()
		}
	}
}

func (d *incarnation) Soon(f func()) { d.Driver.Soon(d.guard(f)) }

func (d *incarnation) After(delay time.Duration, f func()) func() {
	return d.Driver.After(delay, d.guard(f))
}

func (d *incarnation) Offload(work func(context.Context), done func()) {
	d.After(time.Millisecond+d.slower, func() {
		if d.stalled {
			d.After(100*time.Millisecond, func() { d.Offload(work, done) })
			return
		}
		work(context.Background())
		done()
	})
}

// A port is an incarnation's way to the others and to the store.
type port struct {
	metastoretest.Client
	*rig
	from        string
	incarnation *incarnation
}

func (p *port) Send(to string, f rpc.Frame) {
	delay, delivery := 100*time.Microsecond, f.Deliveries()
	if p.delayed != "" {
		if _, _, method, _ := f.Parse(); string(method) == p.delayed {
			delay = cmp.Or(p.delay, 500*time.Millisecond)
			if p.meanwhile != nil {
				p.incarnation.Soon(p.meanwhile)
				p.meanwhile = nil
			}
		}
	}
	p.incarnation.After(delay, func() {
		if _, _, method, _ := f.Parse(); p.lost != "" && slices.Contains(strings.Fields(p.lost), string(method)) {
			return
		}
		if n, isolated := p.nodes[to], strings.Fields(p.isolated); n.Engine != nil && slices.Contains(isolated, to) == slices.Contains(isolated, p.from) {
			n.Receive(p.from, delivery())
		}
	})
}

func (p *port) Range(t *loop.Task, prefix string, since metastore.Revision) ([]metastore.Pair, metastore.Revision, error) {
	p.requests++
	if prefix == "live/" {
		p.wholeReads++
	}
	return p.Client.Range(t, prefix, since)
}

func (p *port) Commit(t *loop.Task, txn metastore.Txn) (metastore.Revision, error) {
	if p.soleWriter != "" && p.soleWriter != p.from {
		t.Sleep(100 * time.Millisecond)
		return 0, loop.ErrTimeout
	}
	return p.Client.Commit(t, txn)
}

func (r *rig) start(name string) {
	r.boot(name)
	require.NoError(r.t, r.nodes[name].Join(r.Task))
}

func (r *rig) boot(name string) {
	n := r.nodes[name]
	n.incarnation = &incarnation{Driver: r.Driver, clockError: n.clockError}
	l := loop.New(n.incarnation, rand.NewPCG(r.NewID(), 0))
	options := memfs.SmallOptions()
	options.CacheBytes = cmp.Or(r.cacheBytes, options.CacheBytes)
	store, err := disk.Open(l, n.fs, options)
	require.NoError(r.t, err)
	p := &port{metastoretest.Client{Store: &r.store}, r, name, n.incarnation}
	n.port = p
	n.Engine = engine.New(vouchtest.Trusting{}, engine.Config{
		Self:     metastore.Node{Name: name, Zone: n.zone, Disk: n.identity},
		Endpoint: rpc.NewEndpoint(l, name, p), KV: p, Disk: store,
		Limits: dedup.DefaultLimits, Upkeep: r.options, Logger: slog.New(slog.DiscardHandler),
		Manifest: r.manifestFile(n), InitialVersion: r.initialVersion,
		SaveUnproven: func(name string, lines []byte) (string, error) {
			r.givenUp = append(r.givenUp, lines...)
			return name, nil
		},
		Protocols: func(e *engine.Engine) virtuallog.Protocols {
			(&quorum.Replica{Incarnation: e.Incarnation, Disk: n.identity, Store: store}).Serve(e.Endpoint, vouchtest.Trusting{})
			fast := quorum.New(e.Endpoint, e.Peers)
			archives := archive.New(l, "cluster", surroundings{rig: r, node: n, store: e.Store})
			protocols := virtuallog.Protocols{"quorum": fast, "striped": striped.New(l, "quorum", fast), "archive": mounts{archives, n}}
			if r.outside != nil {
				protocols["outside"] = r.outside(fast)
			}
			return protocols
		},
	})
}

func (r *rig) kill(name string) {
	if n := r.nodes[name]; n.Engine != nil {
		n.incarnation.ended, n.fs = true, n.fs.Clone()
		n.Halt()
		n.Engine = nil
	}
}

func (r *rig) home() *node          { return r.nodes["n1"] }
func (r *rig) log() *virtuallog.Log { return r.home().Logs.Get("log") }
func (r *rig) chain() *chain.Chain  { return r.log().Chain }
func (r *rig) sealed() []*chain.Segment {
	return slices.Collect(r.chain().Segments.All())[:r.chain().Segments.Len()-1]
}

func (r *rig) create(layout chain.Layout, on ...string) {
	require.NoError(r.t, r.home().CreateLog(r.Task, "log", chain.SwapRequest{ID: r.NewID(), Layout: layout, Nodes: on}))
}

func (r *rig) swap(on ...string) {
	_, err := r.home().Swap(r.Task, "log", chain.SwapRequest{ID: r.NewID(), Nodes: on})
	require.NoError(r.t, err)
}

// grow adds sealed segments of some entries each.
func (r *rig) grow(segments, entries int, on ...string) {
	for range segments {
		r.append(entries)
		r.swap(on...)
	}
}

func (r *rig) entry(p batch.Position) []byte {
	return bytes.Repeat([]byte{byte(p)}, cmp.Or(r.entryBytes, entryBytes))
}

func (r *rig) append(entries int) {
	r.t.Helper()
	for range entries {
		require.NoError(r.t, r.tryAppend())
	}
}

// tryAppend may be repeated after a failure, and still lands once.
func (r *rig) tryAppend() error {
	record := batch.Record{Writer: batch.NameWriter("", "w"), Sequence: uint64(r.tail), Count: 1, Entries: batch.PackEntries([][]byte{r.entry(r.tail)})}
	record.Sign()
	answers, err := loop.Await(r.Task, func(done func([]dedup.Answer, error)) {
		gateway := r.nodes[cmp.Or(r.appendsAt, "n1")]
		gateway.Gateway.Append(gateway.Logs.Get("log"), []batch.Record{record}, done)
	})
	if err == nil {
		require.Equal(r.t, dedup.Answer{Value: uint64(r.tail)}, answers[0])
		r.tail++
	}
	return err
}

func (r *rig) trim(before batch.Position) {
	_, err := r.home().Trim(r.Task, theLog, before)
	require.NoError(r.t, err)
}

func (r *rig) requireReadable() {
	r.t.Helper()
	next := r.chain().Trim
	for chunk, err := range r.home().Gateway.Read(r.Task, r.log(), gateway.Range{}) {
		require.NoError(r.t, err)
		next += batch.Position(chunk.Count)
	}
	require.Equal(r.t, r.tail, next)
}

func (r *rig) await(what string, condition func() bool) {
	r.t.Helper()
	for began := r.Now(); !condition(); r.Sleep(10 * time.Millisecond) {
		if r.Since(began) > 2*time.Minute {
			segments, _ := json.Marshal(r.chain().Segments)
			r.t.Fatalf("gave up waiting until %s\n%q\n%s", what, r.home().Problems(r.Task), segments)
		}
	}
}

func (r *rig) awaitRepaired() {
	r.t.Helper()
	r.Sleep(time.Second) // for the loss to be noticed
	r.await("every segment is whole and at rest", func() bool {
		return r.home().Repairer.Repair(r.Task).Done &&
			!slices.ContainsFunc(r.sealed(), func(s *chain.Segment) bool { return s.Moving != nil || !s.Whole && !s.Empty() })
	})
}

// awaitTidy waits until the running nodes hold exactly the copies that the chain names.
func (r *rig) awaitTidy() {
	r.t.Helper()
	r.awaitRepaired()
	for _, name := range slices.Sorted(maps.Keys(r.nodes)) {
		n := r.nodes[name]
		r.await(name+" holds just what the chain names", func() bool {
			named, held := r.named(name), n.copies()
			if successor := r.chain().Successor; successor != nil { // Its file is removed while it is unused.
				for _, m := range successor.Placement.AllMembers() {
					held = slices.DeleteFunc(held, func(id string) bool { return id == fmt.Sprintf("%016x", m.Copy) })
				}
			}
			if r.chain().Layout.Protocol == "striped" { // A stripe that got no batch needs no file.
				named = slices.DeleteFunc(named, func(id string) bool { return !slices.Contains(held, id) })
			}
			return n.Engine == nil || slices.Equal(named, held)
		})
	}
}

func (r *rig) named(node string) (copies []string) {
	for s := range r.chain().Segments.All() {
		for _, p := range s.Placements() {
			for _, m := range p.On(node).AllMembers() {
				copies = append(copies, fmt.Sprintf("%016x", m.Copy))
			}
		}
	}
	slices.Sort(copies)
	return copies
}

func (n *node) copies() (ids []string) {
	files, _ := n.fs.List()
	for _, f := range files {
		if strings.HasSuffix(f.Name, ".copy") {
			ids = append(ids, f.Name[:16])
		}
	}
	return ids
}

func (r *rig) garbage() []string {
	return slices.DeleteFunc(r.store.Keys(), func(key string) bool { return !strings.HasPrefix(key, "dead/") })
}

// damage flips a bit of each of the node's copies, about so many entries in.
func (n *node) damage(entries int) {
	files, _ := n.fs.List()
	for _, f := range files {
		if at := int64(entries * entryBytes); strings.HasSuffix(f.Name, ".copy") && at < f.Size {
			n.fs.FlipBit(f.Name, 8*at)
		}
	}
}
