package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/loglet"
)

// upkeepLimit is how long the repairers of a healed cluster may take over anything.
// They back off for longer than the rest.
const upkeepLimit = 90 * time.Second

// A deadline is for one piece of upkeep. It is upkeepLimit away, and moves only for
// repairers whom the plan's own rate does not let finish by then.
type deadline struct {
	w     *world
	began time.Duration
	// owed is the most that the chains then gave the repairers cause to copy.
	owed uint64
	// before is what each node had copied until then.
	before map[*node]uint64
}

func (w *world) newDeadline() deadline {
	d := deadline{w: w, began: w.now, before: map[*node]uint64{}}
	for _, m := range w.machines {
		if m.node != nil {
			d.before[m.node] = m.node.engine.Repairer.Copied
		}
	}
	for _, c := range w.audit.truth.Chains() {
		for s := range c.Segments.All() {
			if s.End == nil {
				continue
			}
			if !s.Whole || slices.ContainsFunc(s.Placement.AllMembers(), w.replaceable) {
				d.owed += s.End.Bytes
			}
			if s.Number < c.Migration.Below && !c.Migration.Holds(s.Placement) {
				d.owed += 2 * s.End.Bytes // The new copy is read back.
			}
		}
	}
	return d
}

func (w *world) replaceable(member loglet.Member) bool {
	m := w.machine(member.Node)
	return m.leaving || m.disk != member.Disk
}

// enforce calls missed when the time is up, unless it is stopped first.
func (d deadline) enforce(missed func(took time.Duration)) (stop func()) {
	var (
		cancel func()
		check  func()
	)
	check = func() {
		if left := d.left(); left > 0 {
			cancel = d.w.outside.After(left, check)
		} else {
			missed(d.w.now - d.began)
		}
	}
	check()
	return func() { cancel() }
}

// left is how much longer the repairers may take. Beyond upkeepLimit they must not have copied
// more than was owed, and one must have kept to the full rate for all but livenessLimit.
func (d deadline) left() time.Duration {
	var all, most uint64
	for _, m := range d.w.machines {
		if m.node != nil {
			copied := m.node.engine.Repairer.Copied - d.before[m.node]
			all, most = all+copied, max(most, copied)
		}
	}
	limit := upkeepLimit
	if all <= d.owed {
		rate := cmp.Or(d.w.plan.Upkeep.Rate, repair.Defaults.Rate)
		limit = max(limit, livenessLimit+time.Duration(float64(most)/float64(rate)*float64(time.Second)))
	}
	return limit - (d.w.now - d.began)
}
