// Package fanout gets a log's committed batches to the nodes whose clients follow it.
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
package fanout

import (
	"log/slog"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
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
	// A feed starts at its first reader's place if its parent is likely to have that in memory, and otherwise at the tail.
	startBytes = 64 << 20
)

// Feeds is one node's part in the trees of all logs.
type Feeds struct {
	// BusyRate is [DefaultBusyRate], unless a simulation lowers it so as to grow trees with little data.
	BusyRate float64

	endpoint *rpc.Endpoint
	logs     *virtuallog.Logs
	peers    *health.Table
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

	// intakes has one for each segment whose batches are on their way, oldest first. While the feed is
	// wanted they are started in turn, and started is the number of the segment whose turn is next.
	intakes   []*intake
	started   uint64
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
func New(e *rpc.Endpoint, logs *virtuallog.Logs, peers *health.Table, logger *slog.Logger) *Feeds {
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
func (fs *Feeds) Report(r *health.Report) {
	r.Lagging, r.Lagged = fs.penalty.serving(fs.endpoint.Now()), fs.endpoint.Since(fs.penalty.until) < lagMemory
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
		f.expect(s, r.From)
		if in := f.intake(s.ID); in != nil {
			if batches := in.read(t, s, r); len(batches) > 0 {
				return batches, nil
			}
		}
	}
	return fs.logs.ReadSegment(t, s, r)
}

// expect starts the intake that a consumer at an offset of a segment needs, unless the loglet must serve it.
//
// A whole subtree may lag, behind a slow link or a slow replica. It then goes on from segment to segment at its own pace, as one
// stream. Were each node to fall back on the replicas, those would have to send the log a dozen times, and none would ever catch up.
func (f *feed) expect(s *chain.Segment, from loglet.Offset) {
	switch open, mark := f.log.Chain.Open(), f.log.Mark(); {
	case f.intake(s.ID) != nil || !f.wanted():
	case f.started > 0 && s.Number == f.started:
		f.startIntake(s, batch.Edge{Offset: from, Position: s.Start})
	case f.started > 0 && s.Number < f.started:
	case s.ID == open.ID && from < mark.Offset && uint64(mark.Offset-from) <= startBytes/(mark.Bytes/uint64(mark.Offset)+1):
		f.startIntake(open, batch.Edge{Offset: from, Position: mark.Position})
	default:
		f.startIntake(open, mark)
	}
}

// head is the position up to which the log has reached this node.
func (f *feed) head() batch.Position {
	if len(f.intakes) > 0 && f.intakes[0].parent != "" {
		return f.intakes[0].position
	}
	return f.log.Mark().Position
}

// wanted reports whether anyone here would find the log's next batch in the cache. A reader that
// has stalled, or has fallen far behind, would not, and must not keep a busy log's bytes coming.
func (f *feed) wanted() bool {
	return !f.log.Deleted && (slices.ContainsFunc(f.outlets, (*outlet).takesBatches) || slices.ContainsFunc(f.followers, (*Follower).near))
}

// chainChanged subscribes to a new segment at once, unless this node is so far from the end of the last that the two would compete.
func (f *feed) chainChanged() {
	if open := f.log.Chain.Open(); f.started > 0 && open.Number == f.started && f.wanted() && f.log.BytesAfter(f.head()) <= windowBytes {
		f.startIntake(open, open.Beginning())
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
	if !wanted {
		f.started = 0
	}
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
func (fs *Feeds) penalize(node string, why error) {
	fs.logger.Debug("avoiding a node as the source of a feed", "source", node, "reason", why)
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
