// Package balance spreads the sequencers over the nodes by load, and the sealed copies by bytes.
//
// It only decides. The controller makes each handover and the repairers make each move, as they would for any other
// reason, so a wrong decision costs some work and nothing else. Every handover pauses a log, so the balancer acts only on
// an imbalance that is large and has lasted, in a cluster that is otherwise at rest. Its plans are in plan.go.
package balance

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/control/controller"
	"github.com/switchyard-log/switchyard/internal/control/placement"
	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// Options scale a balancer down, and only tests set them. Zero means the default.
type Options struct {
	// Window is how long each measurement of the load takes, and so how often the balancer looks.
	Window time.Duration
	// MinBytes is the least difference between two nodes for which a copy is moved.
	MinBytes uint64
	// MinWeight is the least load on a node that is worth a handover, however idle the others are. See [weigh].
	MinWeight uint64
}

// The cluster must have been the same for so many windows. Otherwise the balancer would work against a rolling restart.
const calmWindows = 2

// Parts are what a balancer works with.
type Parts struct {
	Logs       *virtuallog.Logs
	Peers      *health.Table
	Sequencers *sequencer.Host
	Placer     *placement.Placer
	Controller *controller.Controller
	Repairer   *repair.Repairer
}

// A Balancer is one node's share of the work. Each node gives away its own sequencers, and the first by name plans the moves.
type Balancer struct {
	*rpc.Endpoint
	Parts
	options Options
	logger  *slog.Logger

	// runs are the healthy nodes' incarnations, which have been the same since calmSince.
	runs      []uint64
	calmSince time.Time
	// marks are how far this node's logs had got at the end of the last window, and loads is what that window showed.
	marks map[*virtuallog.Log]mark
	loads []Load
	// giving and moving say what this node is doing.
	giving, moving string
}

// New starts a node's balancer.
func New(e *rpc.Endpoint, parts Parts, o Options, logger *slog.Logger) *Balancer {
	b := &Balancer{
		Endpoint: e, Parts: parts, logger: logger, calmSince: e.Now(),
		options: Options{Window: cmp.Or(o.Window, 10*time.Second), MinBytes: cmp.Or(o.MinBytes, 256<<20), MinWeight: cmp.Or(o.MinWeight, 800)},
	}
	loadsMethod.Handle(e, func(_ string, _ *rpc.Nothing, reply func(*[]Load, error)) { reply(new(b.loads), nil) })
	b.Peers.OnChange(b.noteRuns)
	b.Logs.Store.OnNodes(b.noteRuns)
	e.Go(b.spreadSequencers)
	e.Go(b.spreadCopies)
	return b
}

// Doing says what this node's balancer is doing, if anything.
func (b *Balancer) Doing() []string {
	return slices.DeleteFunc([]string{b.giving, b.moving}, func(line string) bool { return line == "" })
}

// noteRuns ends the calm whenever a node comes, goes or restarts.
func (b *Balancer) noteRuns() {
	var runs []uint64
	for _, p := range b.Peers.All() {
		if p.Up && !p.Draining && p.Degraded == "" {
			runs = append(runs, p.Incarnation)
		}
	}
	if !slices.Equal(runs, b.runs) {
		b.runs, b.calmSince = runs, b.Now()
	}
}

// nodes lists those that take part, or none while the balancer must pause: during an upgrade, a restore, a drain,
// a retirement or a repair. A node that has been away for so long that all its copies were made again is just left out.
func (b *Balancer) nodes(t *loop.Task) (nodes []Node) {
	store := b.Logs.Store
	if b.noteRuns(); t.Since(b.calmSince) < calmWindows*b.options.Window || b.Peers.CutOff() ||
		store.ClusterVersion() < version.Newest || store.Restoring() || len(store.Drains()) > 0 || !b.Repairer.Repair(t).Done {
		return nil
	}
	for _, n := range store.Nodes() {
		if n.State != metastore.Serving {
			return nil
		}
		if health := b.Placer.Health(n.Name); health <= placement.OnProbation {
			suspect := health != placement.Healthy || !b.Placer.Penalty(n.Name).Clean(t.Now())
			nodes = append(nodes, Node{Name: n.Name, Zone: n.Zone, Free: b.Peers.Get(n.Name).Free, Suspect: suspect})
		}
	}
	return nodes
}
