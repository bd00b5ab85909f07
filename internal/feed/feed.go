// Package feed gets a log's committed batches to the nodes whose clients follow it.
//
// Twelve readers of a busy log need twelve times its bytes, which no one machine can send, and the
// sequencer's link is the one that appends wait for. So the nodes pass the batches on to each other
// in a tree. Its roots are the replicas, which have the batches already and need only the commit
// point. Its leaves serve the readers.
//
//	sequencer ··commit point··> replica ──> node ──> node ──> reader
//	                                   └──> node     └──────> reader
//
// The tree only fills each node's cache. What a reader may see is still decided by package virtuallog,
// and whatever the tree does not bring is read from the loglet. So a wrong tree costs time and never an answer.
//
// tree.go lays the tree out, intake.go is a child's side of an edge and outlet.go the parent's,
// steer.go sends readers to the nodes that have room, and lag.go finds a node that cannot keep up.
package feed

import (
	"log/slog"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/batch"
	"github.com/switchyard-log/switchyard/internal/chain"
	"github.com/switchyard-log/switchyard/internal/peers"
	"github.com/switchyard-log/switchyard/internal/rpc"
	"github.com/switchyard-log/switchyard/internal/virtuallog"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// DefaultBusyRate is the bytes a second from which a log's readers are counted and steered. A lighter
	// log's readers stay where they are, and their nodes are all fed by one replica, which is the shortest way.
	DefaultBusyRate = 4 << 20
	// A log stays busy for busyMemory, so that its readers keep their places through a pause.
	busyMemory = 10 * time.Second
	// A busy log's tree is reviewed every reviewEvery, and any log's rate is sampled every sampleEvery.
	reviewEvery = 50 * time.Millisecond
	sampleEvery = 250 * time.Millisecond
	// A feed starts at its first reader's place if a replica is likely to have that in memory, and otherwise at the tail.
	startBytes = 32 << 20
)

// Feeds is one node's part in the trees of all logs.
type Feeds struct {
	// BusyRate is [DefaultBusyRate], unless a simulation lowers it so as to grow trees with little data.
	BusyRate float64

	endpoint *rpc.Endpoint
	logs     *virtuallog.Logs
	peers    *peers.Table
	logger   *slog.Logger
	// feeds has the logs that have a follower or a child here.
	feeds []*feed
	// avoided counts the reasons not to take batches from a node, and roundTrips is how long each has taken to answer a probe.
	avoided    map[string]int
	roundTrips map[string]time.Duration
	// penalties are those that this node has given its parents, and penalty the one that it has given itself.
	penalties  map[string]penalty
	penalty    penalty
	announcing bool
}

// A feed is this node's part in one log's tree.
type feed struct {
	*Feeds
	log *virtuallog.Log

	// intakes has one for the open segment while any consumer is near the tail, and one for
	// each earlier segment whose last batches are still on their way. The oldest is first.
	intakes   []*intake
	outlets   []*outlet
	followers []*Follower

	reviewing *loop.Task
	busyUntil time.Time
	// reported is how many followers the other nodes are told of.
	reported int
	sample   sample
	steering steering
}

// New starts to serve. The node's reports to its peers must include [Feeds.Report].
func New(e *rpc.Endpoint, logs *virtuallog.Logs, peers *peers.Table, logger *slog.Logger) *Feeds {
	fs := &Feeds{
		BusyRate: DefaultBusyRate, endpoint: e, logs: logs, peers: peers, logger: logger,
		avoided: map[string]int{}, roundTrips: map[string]time.Duration{}, penalties: map[string]penalty{},
	}
	logs.Feeder = fs
	logs.OnChange(func(log *virtuallog.Log) {
		if f := fs.find(log); f != nil {
			f.chainChanged()
		}
	})
	peers.OnChange(fs.reattach)
	subscribeMethod.Handle(e, fs.subscribe)
	pushMethod.Handle(e, fs.receive)
	complainMethod.Handle(e, fs.hearComplaint)
	probeMethod.Handle(e, func(_ string, _ *rpc.Nothing, reply func(*rpc.Nothing, error)) { reply(&rpc.Nothing{}, nil) })
	return fs
}

// Report fills in what the other nodes need to lay out the same trees as this one.
func (fs *Feeds) Report(r *peers.Report) {
	r.Lagging = fs.penalty.serving(fs.endpoint.Now())
	for _, f := range fs.feeds {
		if f.reported > 0 {
			if r.Followers == nil {
				r.Followers = map[uint64]int{}
			}
			r.Followers[f.log.Chain.ID] = f.reported
		}
	}
}

func (fs *Feeds) find(log *virtuallog.Log) *feed {
	if i := slices.IndexFunc(fs.feeds, func(f *feed) bool { return f.log == log }); i >= 0 {
		return fs.feeds[i]
	}
	return nil
}

func (fs *Feeds) open(log *virtuallog.Log) *feed {
	f := fs.find(log)
	if f == nil {
		f = &feed{Feeds: fs, log: log}
		fs.feeds = append(fs.feeds, f)
	}
	return f
}

// Read implements [virtuallog.Feeder].
func (fs *Feeds) Read(t *loop.Task, log *virtuallog.Log, s *chain.Segment, r loglet.Range) ([]batch.Batch, error) {
	if f := fs.find(log); f != nil {
		f.rouse()
		if open := log.Chain.Open(); f.intake(open.ID) == nil && f.wanted() {
			from := log.Mark().Offset
			if s.ID == open.ID && r.From < from && uint64(from-r.From) <= startBytes/(log.Mark().Bytes/uint64(from)+1) {
				from = r.From
			}
			f.startIntake(from)
		}
		if in := f.intake(s.ID); in != nil {
			if batches := in.read(t, s, r); len(batches) > 0 {
				return batches, nil
			}
		}
	}
	return fs.logs.ReadSegment(t, s, r)
}

// wanted reports whether anyone here would find the log's next batch in the cache. A reader that
// has stalled, or has fallen far behind, would not, and must not keep a busy log's bytes coming.
func (f *feed) wanted() bool {
	return !f.log.Deleted && (slices.ContainsFunc(f.outlets, (*outlet).takesBatches) || slices.ContainsFunc(f.followers, (*Follower).near))
}

// chainChanged subscribes to a new segment at once, even if the readers have yet to finish the last one.
func (f *feed) chainChanged() {
	if len(f.intakes) > 0 && f.intake(f.log.Chain.Open().ID) == nil && f.wanted() {
		f.startIntake(0)
	}
	f.review()
}

// rouse has the feed reviewed soon. One that nothing passes through sets no timer.
func (f *feed) rouse() {
	if f.reviewing.Running() {
		return
	}
	f.sample.begin(f)
	f.reviewing = f.endpoint.Go(func(t *loop.Task) {
		for first := true; first || f.busy(); first = false {
			for f.busy() && t.Since(f.sample.at) < sampleEvery-reviewEvery {
				t.Sleep(reviewEvery)
				f.review()
			}
			t.Sleep(sampleEvery - t.Since(f.sample.at))
			f.takeSample()
			f.review()
		}
	})
}

func (f *feed) busy() bool { return f.endpoint.Now().Before(f.busyUntil) }

// review brings the feed in line with the chain, its consumers and what the other nodes report.
func (f *feed) review() {
	wanted := f.wanted()
	for _, in := range slices.Clone(f.intakes) {
		if !wanted || in.complete() {
			in.stop()
		} else if f.busy() || in.segment != f.log.Chain.Open().ID {
			in.attach()
		}
	}
	f.count()
	if f.busy() && !f.log.Deleted {
		f.steer()
	}
}

// left is called when a consumer has.
func (f *feed) left() {
	if len(f.followers)+len(f.outlets) > 0 {
		f.countSoon()
		return
	}
	f.review()
	f.reviewing.Cancel()
	f.feeds = slices.DeleteFunc(f.feeds, func(other *feed) bool { return other == f })
}

// reattach has every intake choose its parent again.
func (fs *Feeds) reattach() {
	for _, f := range fs.feeds {
		for _, in := range slices.Clone(f.intakes) {
			in.attach()
		}
	}
}

// penalize avoids a node for a time that grows if it fails this one again.
func (fs *Feeds) penalize(node string) {
	p := fs.penalties[node].renewed(fs.endpoint.Now(), firstAvoidance)
	fs.penalties[node] = p
	fs.endpoint.After(p.until.Sub(fs.endpoint.Now()), fs.avoid(node))
}

// avoid takes no batches from a node until release is called.
func (fs *Feeds) avoid(node string) (release func()) {
	fs.avoided[node]++
	fs.reattach()
	return func() {
		if fs.avoided[node]--; fs.avoided[node] == 0 {
			delete(fs.avoided, node)
		}
		fs.reattach()
	}
}
