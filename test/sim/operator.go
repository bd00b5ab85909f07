package sim

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

var vouchAdvice = regexp.MustCompile(`switchyard node vouch (n\d+)`)

// vouchAsTold is an operator who reads the status at a machine, and gives their word for each node that it names.
// They never lie: a disk that has lost anything gets no word. It returns how many did.
func (w *world) vouchAsTold(t *loop.Task, at *machine) (given int) {
	problems, _ := ask(t, at, 5*time.Second, func(t *loop.Task, n *node) ([]string, error) { return n.engine.Problems(t), nil })
	for _, problem := range problems {
		for _, advice := range vouchAdvice.FindAllStringSubmatch(problem, -1) {
			if m := w.machine(advice[1]); !m.lossy && w.vouchFor(t, at, m) == nil {
				given++
			}
		}
	}
	return given
}

// vouchFor runs 'switchyard node vouch' through a machine.
func (w *world) vouchFor(t *loop.Task, at, m *machine) error {
	w.tracef(Outline, "operator", "vouches for %s", m.name)
	w.reach(VouchedByHand)
	if !w.plan.Vouching {
		if m.node != nil {
			m.node.byHand = true
		}
		return nil
	}
	_, err := ask(t, at, 2*time.Second, func(t *loop.Task, n *node) (any, error) { return nil, vouch.ByHand(t, n.engine.Endpoint, m.name) })
	return err
}

// keepVouching has that operator look at the status every second, until the task is cancelled.
func (w *world) keepVouching(machines []*machine) *loop.Task {
	return w.outside.loop.Go(func(t *loop.Task) {
		for {
			t.Sleep(time.Second)
			w.vouchAsTold(t, pick(w.dice, machines...))
		}
	})
}

// callOperatorIfBlank has the operator vouch, a second after a seal that every replica answered has asked for that because one has lost data.
// No node can tell that from a run in which a second replica has lost its last writes.
func (w *world) callOperatorIfBlank(p loglet.Placement, sealErr error) {
	if sealErr == nil || !w.onCall {
		return
	}
	why, lossy := sealErr.Error(), slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return !m.lossy })
	unprovable := slices.ContainsFunc(p.AllMembers(), func(m loglet.Member) bool {
		return strings.Contains(why, m.Node+" has restarted") && w.lacksWitnesses(m)
	})
	if len(lossy) == 1 && w.plan.Vouching && hasWitnesses(w.machines[:w.plan.Nodes]) && !unprovable {
		return // They must vouch instead.
	}
	if slices.ContainsFunc(lossy, func(m *machine) bool { return m.blanked && strings.Contains(why, m.name+" has lost data") }) &&
		!strings.Contains(why, "does not answer") && vouchAdvice.MatchString(why) {
		w.onCall = false
		w.outside.loop.Go(func(t *loop.Task) {
			t.Sleep(time.Second)
			w.vouchAsTold(t, pick(w.dice, w.machines...))
			w.onCall = true
		})
	}
}

// lacksWitnesses reports whether no quorum is left that could vouch for a member's incarnation. It has had none just after
// a restore, until the others had joined. Or two of them have since been retired or lost their data.
func (w *world) lacksWitnesses(m loglet.Member) bool {
	record, gone := w.machine(m.Node).record(), 0
	witnesses := record.Witnesses[m.Incarnation]
	for name := range witnesses {
		if n, _ := w.audit.truth.Node(name); n.State == metastore.Retired || w.machine(name).lossy {
			gone++
		}
	}
	return !slices.Contains(record.Proven, m.Incarnation) && (gone >= vouch.Holders || len(witnesses) == 0 && w.plan.Restores > 0)
}
