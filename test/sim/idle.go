package sim

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/loop"
)

// A history of endless refusals is perfectly safe, and a load hides whatever moves only when something is
// appended. So some runs end idle, under a quota. A log must then take a new key, stop growing, and be healthy.
const (
	// mostKeys are more than the plans' small tables hold.
	mostKeys = 40
	// quietFor outlasts the time for which status reports a full table.
	quietFor = 6 * time.Second
)

// rest ends a run whose cluster has settled, and whose load has stopped.
func (w *world) rest(t *loop.Task, loads []*workload) {
	w.tracef(Outline, "phase", "idle, under a quota")
	w.within(t, "set a quota", func(t *loop.Task) {
		w.retry(t, func() error {
			_, err := ask(t, pick(w.dice, w.staying()...), forever, func(t *loop.Task, n *node) (any, error) {
				return nil, n.engine.Store.SetQuota(t, "*", nil, new(uint64(1<<40)))
			})
			return err
		})
	})
	for _, l := range loads {
		w.within(t, "take a new key in "+l.name, func(t *loop.Task) {
			m := pick(w.dice, w.staying()...)
			w.reachIf(FullAtRest, l.fillWithKeys(t, m) != nil)
			l.serve(t, m)
		})
	}
	w.within(t, "stop writing once it was idle", func(t *loop.Task) {
		for was := []uint64(nil); !slices.Equal(was, w.written()); t.Sleep(quietFor) {
			was = w.written()
		}
	})
	o := &ordeal{world: w, loads: loads}
	o.awaitWhole(t)
	o.finish(t)
}

// fillWithKeys appends under new keys, and returns the writer of the one that the table has refused, if it came to that.
func (c *client) fillWithKeys(t *loop.Task, m *machine) *writer {
	for range mostKeys {
		w := c.newWriter(false)
		if a := w.add(checker.Batch{Entries: 1, Fence: c.fence}, 0); !w.flush(t, m, forever) && a.noRoom {
			return w
		}
	}
	return nil
}

// written changes with every batch that any log commits.
func (w *world) written() (marks []uint64) {
	for _, c := range w.audit.truth.Chains() {
		marks = append(marks, c.Open().ID, uint64(w.audit.dossiers[c.Open().Placement.ID].committed))
	}
	return marks
}
