package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// rightClocks is how far ahead of the simulator's own a clock may be, and still count as right.
	rightClocks = 4 * time.Second
	// longAge is an age that nothing reaches in a run, unless it is judged by a wrong clock.
	longAge = 24 * time.Hour
)

// wrongClock restarts a node with a date that is days or years out, in either direction.
// Half of the time nobody ever corrects it.
func wrongClock(w *world, m *machine) (undo func()) {
	restartWith := func(clockError time.Duration) {
		if m.clockError = clockError; m.node != nil {
			m.kill()
			m.start()
		}
	}
	restartWith(pick[time.Duration](w.dice, -1, 1) * w.between(2*longAge, 5000*longAge))
	return func() {
		if w.chance(0.5) {
			restartWith(0)
		}
	}
}

// retainLong gives the log a policy under which nothing is due, in a run that has wrong clocks.
// The history then shows any trim by age as one that nobody asked for.
func (c *client) retainLong(t *loop.Task) {
	if !slices.Contains(c.plan.Faults, "wrong-clock") {
		return
	}
	policy := chain.Policy{
		Retain: chain.Limit{Age: longAge}, Cursors: chain.Limit{Age: longAge},
		Archive: chain.Destination{Protocol: archiveName}, ArchiveAfter: longAge,
	}
	c.retry(t, func() error {
		_, err := ask(t, pick(c.dice, c.machines...), forever, func(t *loop.Task, n *node) (any, error) {
			return nil, n.engine.SetPolicy(t, engine.Ref{Name: c.name}, policy)
		})
		return err
	})
}

// checkAges checks that a change gives no segment a date before its seal, or far in the
// future, and that it sends none to the archive for an age that it has not reached.
func (a *auditor) checkAges(old, c *chain.Chain) {
	w := a.w
	for s := range c.Segments.ChangedSince(old.Segments) {
		was := old.Segment(s.Number)
		if was == nil {
			continue
		}
		if was.End == nil && s.End != nil {
			a.noteSeal(s)
		}
		if !s.Date.Equal(was.Date) {
			w.reachIf(Dated, slices.ContainsFunc(w.machines, func(m *machine) bool { return m.clockError != 0 }))
			if date, sealed := s.Date.Sub(epoch), a.sealTimes[s.ID]; date < sealed || date > w.now+rightClocks+10*time.Second {
				w.violate("segment %d of log %s was sealed at %v, and is dated %v", s.Number, c.Name, sealed, date)
			}
		}
		if s.Moving != nil && s.Moving.Protocol == archiveName && c.Policy.ArchiveAfter == longAge && w.plan.MoveGap == 0 {
			w.violate("segment %d of log %s is being archived for its age, which is under %v", s.Number, c.Name, w.now)
		}
	}
}

// noteSeal is called when the store or a node shows a segment as ended. A node may do so long before the store.
func (a *auditor) noteSeal(s *chain.Segment) {
	a.sealTimes[s.ID] = cmp.Or(a.sealTimes[s.ID], a.w.now)
}
