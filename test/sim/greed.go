package sim

import (
	"cmp"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// startGreed adds the clients that want more than their share.
func (l *workload) startGreed() {
	l.every(l.plan.GreedGap, func(t *loop.Task) {
		m := l.anyMachine()
		_ = loop.Each(t, make([]struct{}, 1+l.IntN(8)), func(t *loop.Task, _ int, _ struct{}) error {
			from := batch.Position(l.Uint64N(uint64(l.tail) + 1))
			return l.read(t, m, gateway.Range{From: &from, To: new(from + 1)}, l.drawTimeout(), new(batch.Position))
		})
	})
	l.every(l.plan.GreedGap, func(*loop.Task) {
		r := gateway.Range{From: new(batch.Position(l.Uint64N(uint64(l.tail) + 1))), Follow: l.chance(0.5)}
		l.stalled = append(l.stalled, l.stall(l.anyMachine(), r, l.IntN(3)))
	})
}

// stall starts a read that takes so many chunks with entries, and then nothing until it is
// evicted or cancelled. It outlasts the faults, so every other client must finish beside it.
func (c *client) stall(m *machine, r gateway.Range, chunks int) *loop.Task {
	return c.outside.loop.Go(func(t *loop.Task) {
		_, _ = askLog(t, c, m, forever, func(t *loop.Task, n *node, log *virtuallog.Log) (any, error) {
			r.Client = cmp.Or(r.Client, "staller:1")
			r.Evict = func() {
				c.reach(Evicted)
				t.Cancel()
			}
			for chunk, err := range n.engine.Gateway.Read(t, log, r) {
				if err != nil {
					return nil, err
				}
				if chunks -= min(chunk.Count, 1); chunks < 0 {
					t.Sleep(forever)
				}
			}
			return nil, nil
		})
	})
}

// checkReadersLeft ends the stalled reads, and requires the machines to hold nothing for any reader.
func (w *world) checkReadersLeft(t *loop.Task, loads []*workload, machines []*machine) {
	for _, l := range loads {
		for _, task := range l.stalled {
			task.Cancel()
		}
	}
	for _, m := range machines {
		for began := w.now; m.node.engine.Logs.ReservedForReaders() > 0; t.Sleep(20 * time.Millisecond) {
			if w.now-began > livenessLimit {
				w.violate("%s: %s holds %d bytes for readers that have left", checker.NoneStopsAnother, m.name, m.node.engine.Logs.ReservedForReaders())
				return
			}
		}
	}
}
