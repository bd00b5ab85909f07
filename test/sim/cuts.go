package sim

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// This is the sixth promise for partial cuts. Some machines, the core, stay in touch with each other and with the
// services, and hold every majority. Any other link may be cut, in one direction or both, and stays so. A client
// that can reach the core must then be served by one of its nodes, whatever the nodes outside it make of things.

// holdCuts cuts a random set of links of a whole cluster, and requires service while they stay cut.
func (o *ordeal) holdCuts(t *loop.Task) {
	core := o.drawCore()
	share, cut := pick(o.dice, 0.3, 0.6, 0.85), map[route]bool{}
	inCore := func(name string) bool { return o.machine(name) == nil || slices.Contains(core, o.machine(name)) }
	parties := o.parties()
	for i, a := range parties {
		for _, b := range parties[:i] {
			if (!inCore(a) || !inCore(b)) && o.chance(share) {
				way := pick(o.dice, 0, 0, 0, 1, 2)
				cut[route{from: a, to: b}], cut[route{from: b, to: a}] = way != 1, way != 2
				o.tracef(Outline, "nemesis", "cuts %s %s %s", a, []string{"<->", "<-", "->"}[way], b)
			}
		}
	}
	o.tracef(Outline, "nemesis", "the core is %v", namesOf(core))
	mend := o.cut(func(m *message) bool { return cut[route{from: m.from, to: m.to}] })
	// The second check finds a cluster that served at first, and has since moved the log to where it cannot.
	for range 2 {
		for _, l := range o.loads {
			o.requireServiceInCore(t, l, core)
		}
		t.Sleep(o.between(100*time.Millisecond, 4*time.Second))
	}
	mend()
	o.reachIf(ServedThroughCuts, len(cut) > 0)
}

// drawCore leaves out as many machines as the majorities allow, and most often begins with a sequencer.
func (o *ordeal) drawCore() []*machine {
	core := o.staying()
	for range len(core) {
		out := o.victim()
		rest := slices.DeleteFunc(slices.Clone(core), func(m *machine) bool { return m == out })
		if 2*len(rest) > len(o.staying()) && !slices.ContainsFunc(o.audit.truth.Chains(), func(c *chain.Chain) bool { return !o.holdsMajorities(rest, c) }) {
			core = rest
		}
	}
	return core
}

// holdsMajorities reports whether some machines have a majority of a log's open segment, and of its successor.
func (o *ordeal) holdsMajorities(machines []*machine, c *chain.Chain) bool {
	placements := stripes(c.Open().Placement)
	if c.Successor != nil {
		placements = slices.Concat(placements, stripes(c.Successor.Placement))
	}
	return !slices.ContainsFunc(placements, func(p loglet.Placement) bool {
		held := p.Filter(func(member loglet.Member) bool {
			m := o.machine(member.Node)
			return slices.Contains(machines, m) && member.Incarnation == m.node.engine.Incarnation
		})
		return len(p.Members) > 0 && 2*len(held.Members) <= len(p.Members)
	})
}

// requireServiceInCore has a client wait at every node of the core, and needs a tail check and an append through one of them.
func (o *ordeal) requireServiceInCore(t *loop.Task, l *workload, core []*machine) {
	var probes []*loop.Task
	for _, m := range core {
		probes = append(probes, o.outside.loop.Go(func(t *loop.Task) { l.serve(t, m) }))
	}
	began := o.now
	defer t.After(serviceLimit, func() {
		o.violate("%s: none of %v served %s within %v, though they are in touch and hold every majority", checker.NoOutage, namesOf(core), l.name, serviceLimit)
	})()
	o.until(t, func() bool { return slices.ContainsFunc(probes, func(p *loop.Task) bool { return !p.Running() }) })
	o.result.Outage = max(o.result.Outage, o.now-began)
	o.waiting = append(o.waiting, probes...)
}
