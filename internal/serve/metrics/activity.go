package metrics

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	activityTimeout = 300 * time.Millisecond
	maxReaders      = 16
)

var activityMethod = rpc.Method[activityRequest, NodeActivity]{Name: "monitor.activity"}

type activityRequest struct{ Log string }

// Activity is what the nodes have done, with the details of one log. Its counts
// only rise within a node's incarnation, so a rate is the difference of two.
type Activity struct {
	Time time.Time `json:"time"`
	// ChainVersion is that of the log's chain on the node that was asked.
	ChainVersion int64           `json:"chain_version"`
	WaitBounds   []float64       `json:"wait_bounds_ms"`
	Nodes        []*NodeActivity `json:"nodes"`
}

// NodeActivity is one node's part of an [Activity].
type NodeActivity struct {
	Name        string `json:"name"`
	Incarnation string `json:"incarnation"`
	// Tails are those of the one log and of the logs that are awake, if the node sequences them.
	Tails map[string]batch.Position `json:"tails"`
	// CompressionRatio is that of the one log, if the node sequences it and knows one.
	CompressionRatio float64 `json:"compression_ratio,omitempty"`

	// The rest is about the one log, at this node's gateway.
	Entries     uint64   `json:"entries"`
	Bytes       uint64   `json:"bytes"`
	Waits       []uint64 `json:"waits"`
	ReaderCount int      `json:"reader_count"`
	// Readers are those that are furthest behind.
	Readers []Reader `json:"readers"`
}

// A Reader is a read in progress.
type Reader struct {
	Client   string         `json:"client"`
	Position batch.Position `json:"position"`
}

// Activity asks every node that is up. It leaves out those that do not answer in time.
func (m *Monitor) Activity(ctx context.Context, log string) (*Activity, error) {
	e := m.server.Engine
	return loop.Run(ctx, m.server.Loop, func(t *loop.Task) (*Activity, error) {
		up := slices.DeleteFunc(slices.Clone(e.Peers.All()), func(p *health.Peer) bool { return p.Down })
		a := &Activity{Time: t.Now(), Nodes: make([]*NodeActivity, len(up))}
		err := loop.Each(t, up, func(t *loop.Task, i int, p *health.Peer) error {
			a.Nodes[i], _ = activityMethod.Call(t, e.Endpoint, p.Name, &activityRequest{log}, activityTimeout)
			return nil
		})
		a.Nodes = slices.DeleteFunc(a.Nodes, func(n *NodeActivity) bool { return n == nil })
		caller := auth.From(ctx)
		for _, n := range a.Nodes {
			maps.DeleteFunc(n.Tails, func(log string, _ batch.Position) bool { return !caller.Sees(log) })
		}
		if c := e.Store.Chain(log); c != nil {
			a.ChainVersion = c.Version
		}
		for _, bound := range gateway.WaitBounds {
			a.WaitBounds = append(a.WaitBounds, float64(bound)/float64(time.Millisecond))
		}
		return a, err
	})
}

func (m *Monitor) serveActivity(t *loop.Task, _ string, req *activityRequest) (*NodeActivity, error) {
	e := m.server.Engine
	log := e.Logs.Get(req.Log)
	traffic := e.Gateway.TrafficOf(log)
	a := &NodeActivity{
		Name: e.Name, Incarnation: strconv.FormatUint(e.Incarnation, 16), Tails: map[string]batch.Position{},
		Entries: traffic.Entries, Bytes: traffic.Bytes, Waits: traffic.Waits[:], Readers: []Reader{},
	}
	for _, each := range append(e.Logs.Awake(), log) {
		if own := e.Sequencers.Sequencer(each); own != nil {
			a.Tails[each.Name()] = own.CommitPoint().Position
		}
	}
	if own := e.Sequencers.Sequencer(log); own != nil {
		a.CompressionRatio = own.CompressionRatio()
	}
	for r := range e.Gateway.Readers() {
		if r.Log == log {
			a.Readers = append(a.Readers, Reader{r.Client, r.Position})
		}
	}
	slices.SortStableFunc(a.Readers, func(a, b Reader) int { return cmp.Compare(a.Position, b.Position) })
	a.ReaderCount, a.Readers = len(a.Readers), a.Readers[:min(len(a.Readers), maxReaders)]
	return a, nil
}
