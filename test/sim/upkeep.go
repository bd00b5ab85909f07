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
	// copied and scrubbed are what each node had done until then.
	copied, scrubbed map[*node]uint64
}

// newDeadline takes the machines whose copies are to be made again, besides those that are leaving or have lost their disks.
func (w *world) newDeadline(harmed ...*machine) deadline {
	d := deadline{w: w, began: w.now, copied: map[*node]uint64{}, scrubbed: map[*node]uint64{}}
	for _, m := range w.machines {
		if m.node != nil {
			d.copied[m.node], d.scrubbed[m.node] = m.node.engine.Repairer.Copied, m.node.engine.Repairer.Scrubbed
		}
	}
	replaceable := func(member loglet.Member) bool {
		m := w.machine(member.Node)
		return m.leaving || m.disk != member.Disk || slices.Contains(harmed, m)
	}
	for _, c := range w.audit.truth.Chains() {
		for s := range c.Segments.All() {
			if s.End == nil {
				continue
			}
			if !s.Whole || slices.ContainsFunc(s.Placement.AllMembers(), replaceable) {
				d.owed += s.End.Bytes
			}
			if s.Number < c.Migration.Below && !c.Migration.Holds(s.Placement) {
				d.owed += 2 * s.End.Bytes // The new copy is read back.
			}
		}
	}
	return d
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
// A scrub of the archives counts towards that rate, but for no more than half of it.
func (d deadline) left() time.Duration {
	var all, most uint64
	for _, m := range d.w.machines {
		if m.node != nil {
			copied, scrubbed := m.node.engine.Repairer.Copied-d.copied[m.node], m.node.engine.Repairer.Scrubbed-d.scrubbed[m.node]
			all, most = all+copied, max(most, copied+min(scrubbed, copied))
		}
	}
	limit := upkeepLimit
	if all <= d.owed {
		rate := cmp.Or(d.w.plan.Upkeep.Rate, repair.Defaults.Rate)
		limit = max(limit, livenessLimit+time.Duration(float64(most)/float64(rate)*float64(time.Second)))
	}
	return limit - (d.w.now - d.began)
}
