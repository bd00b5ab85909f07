package balance

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// Copies move only once a move has been due for so many windows.
	patientWindows = 6
	// Appends are heavy while all logs together store this many bytes a second. Only a gross imbalance is then worth what a move costs them.
	heavyRate = 32 << 20
	// A plan with more items than this may take over a millisecond.
	fewItems = 64
)

// aside works out a plan, away from the loop unless it is small.
func (b *Balancer) aside(t *loop.Task, items int, plan func()) {
	if items <= fewItems {
		plan()
		return
	}
	_ = t.Wait(func(done func(error)) { t.Offload(func(context.Context) { plan() }, func() { done(nil) }) })
}

// spreadCopies begins a round of moves whenever the last has ended. After a round that moved nothing it waits for the next window.
func (b *Balancer) spreadCopies(t *loop.Task) {
	window := b.options.Window
	for unfair := 0; ; {
		t.Sleep(t.UntilBeat(window))
		if b.planMoves(t) == nil {
			unfair = 0
		} else if unfair++; unfair > patientWindows {
			for b.moveCopies(t) {
			}
			b.moving = ""
		}
	}
}

// A shipment is a move, with the cohort that its stock stands for.
type shipment struct {
	Move
	log    string
	cohort repair.Cohort
}

// planMoves returns nothing unless this node is the one to plan, and the cluster is at leisure.
func (b *Balancer) planMoves(t *loop.Task) (shipments []shipment) {
	if first := slices.IndexFunc(b.Peers.All(), func(p *health.Peer) bool { return p.Up }); first < 0 || b.Peers.All()[first].Name != b.Name {
		return nil
	}
	var (
		stocks  []Stock
		sources []shipment
	)
	for c, cohort := range b.Repairer.Cohorts(t) {
		s := cohort.Sample
		if repair.Shifting(s) {
			return nil
		}
		if holders := s.Placement.Nodes(); cohort.Bytes > 0 && len(holders) > 0 && !s.Empty() {
			stocks = append(stocks, Stock{
				Holders: holders, Count: cohort.Count, Bytes: repair.Share(s.Placement, cohort.Bytes),
				Fixed: !b.Repairer.MayShift(c, s), Pin: c.Layout.Pin.Nodes(), Striped: len(s.Placement.Children) > 0,
			})
			sources = append(sources, shipment{log: c.Name, cohort: cohort})
		}
	}
	var moves []Move
	nodes := b.nodes(t)
	b.aside(t, len(stocks), func() { moves = PlanMoves(nodes, stocks, b.options.MinBytes) })
	if len(moves) == 0 {
		return nil
	} else if rate, err := b.appendRate(t, nodes); err != nil {
		return nil
	} else if rate >= heavyRate {
		b.aside(t, len(stocks), func() { moves = PlanUrgentMoves(nodes, stocks, b.options.MinBytes) })
	}
	for _, m := range moves {
		shipments = append(shipments, shipment{m, sources[m.Stock].log, sources[m.Stock].cohort})
	}
	return shipments
}

func (b *Balancer) appendRate(t *loop.Task, nodes []Node) (rate uint64, _ error) {
	loads, err := b.gather(t, nodes)
	for _, l := range loads {
		rate += l.BytesPerSecond
	}
	return rate, err
}

// moveCopies makes one round of moves, and reports whether it has moved any copy.
func (b *Balancer) moveCopies(t *loop.Task) (moved bool) {
	type begun struct {
		shipment
		segments []*chain.Segment
	}
	var (
		all   []begun
		bytes uint64
	)
	for _, s := range b.planMoves(t) {
		segments := b.Repairer.Shift(t, s.log, s.cohort, s.From, s.To, s.Bytes)
		for _, segment := range segments {
			bytes += segment.End.Bytes
		}
		if len(segments) > 0 {
			all = append(all, begun{s, segments})
			b.logger.Info("moving sealed copies for balance", "log", s.log, "segments", len(segments), "from", s.From, "to", s.To)
			b.moving = fmt.Sprintf("sealed copies are moving to the nodes that hold least, %s at present, such as from %s to %s", humanize.IBytes(bytes), s.From, s.To)
		}
	}
	for _, s := range all {
		for _, segment := range s.segments {
			moved = b.awaitMove(t, s.log, segment, s.To) || moved
		}
	}
	return moved
}

// awaitMove waits until a segment is no longer moving, and reports whether it then has a copy on a node.
func (b *Balancer) awaitMove(t *loop.Task, name string, was *chain.Segment, to string) bool {
	for log := b.Logs.Get(name); log != nil && !log.Deleted; log.Changed.WaitFor(t, time.Second) {
		if s := log.Chain.Segment(was.Number); s == nil || !repair.Shifting(s) {
			return s != nil && slices.Contains(s.Placement.Nodes(), to)
		}
	}
	return false
}
