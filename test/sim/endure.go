package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// The other phases ask for service once the faults have ended. This one begins with a whole
// cluster and adds faults that stay. It knows which machines it has harmed, works out from the
// chains whether the majorities are intact, and if so requires service while the faults last.
// All along it holds `status` to what it knows.
const (
	// serviceLimit is how long a log may take to serve with its majorities intact.
	serviceLimit = 10 * time.Second
	// noticeLimit is how long a fault may go unnoticed. A slow disk takes longest.
	noticeLimit = 7 * time.Second
)

// An ordeal is a cluster with faults that last.
type ordeal struct {
	*world
	loads []*workload
	// away are the machines that are off or cut off, broken those whose disks are hung or dead, and slow those whose disks limp.
	away, broken, slow []*machine
	// logletDown is set while the loglet that has no members is cut off.
	logletDown bool
	// waiting are the probes that may be unanswered until some cuts have been mended.
	waiting []*loop.Task
}

// A lastingFault harms a cluster around one machine, unless that would cost it a majority.
type lastingFault struct {
	name string
	do   func(*ordeal, *loop.Task, *machine)
}

var lastingFaults = []lastingFault{
	{"a zone loses power", func(o *ordeal, _ *loop.Task, m *machine) {
		if zone := o.zoneOf(m); o.canLoseZone(zone) {
			o.away = append(o.away, zone...)
			for _, m := range zone {
				m.cutPower()
			}
		}
	}},
	{"a zone is cut off", func(o *ordeal, _ *loop.Task, m *machine) {
		if zone := o.zoneOf(m); o.canLoseZone(zone) {
			o.away = append(o.away, zone...)
			o.net.drop(across(namesOf(zone)...))
		}
	}},
	{"a zone restarts", (*ordeal).restartZone},
	{"a zone is cut off and comes back", (*ordeal).cutAndReturn},
	{"some links are cut for a while", func(o *ordeal, t *loop.Task, _ *machine) {
		if o.whole() {
			o.holdCuts(t)
			o.awaitWhole(t)
		}
	}},
	{"a disk hangs", func(o *ordeal, _ *loop.Task, m *machine) {
		if o.plan.Vouching && o.canLose(m) { // Without vouching a node keeps no count, and so has no fsync to go by.
			o.broken = append(o.broken, m)
			m.node.stalled.close(&o.clock)
		}
	}},
	{"a disk dies", func(o *ordeal, _ *loop.Task, m *machine) {
		if o.plan.Vouching && o.canLose(m) {
			o.broken = append(o.broken, m)
			m.killDisk()
		}
	}},
	{"a disk limps", func(o *ordeal, _ *loop.Task, m *machine) {
		if o.plan.Vouching && len(o.sound()) > 2 {
			o.slow = append(o.slow, m)
			m.slowDisk(250 * time.Millisecond)
		}
	}},
	{"the central loglet is cut off", func(o *ordeal, _ *loop.Task, _ *machine) {
		if o.whole() && slices.ContainsFunc(o.audit.truth.Chains(), func(c *chain.Chain) bool { return c.Open().Placement.Protocol == centralName }) {
			o.logletDown = true
			o.net.drop(across(centralName))
		}
	}},
}

// endure adds up to three faults to a cluster that has settled, and undoes none.
func (w *world) endure(t *loop.Task, loads []*workload) {
	w.tracef(Outline, "phase", "faults that last")
	o := &ordeal{world: w, loads: loads}
	o.awaitWhole(t)
	for range 1 + w.IntN(3) {
		f, m := pick(w.dice, lastingFaults...), pick(w.dice, o.sound()...)
		w.tracef(Outline, "nemesis", "if the majorities allow, %s, at %s", f.name, m.name)
		if f.do(o, t, m); o.logletDown {
			t.Sleep(noticeLimit)
			o.requireUnhealthy(t, "the loglet of an open segment is cut off")
			w.net.rules = nil
			o.requireService(t)
			break
		}
		o.requireService(t)
		if !o.whole() && w.chance(0.7) { // Or else the next fault meets a cluster that is still recovering.
			t.Sleep(noticeLimit)
			o.requireTruth(t)
			o.requireRelief(t)
		}
	}
	w.reachIf(Endured, !o.whole())
	w.reachIf(EnduredSeveral, len(o.broken)+len(o.slow) > 0 && len(o.away) > 0)
	o.finish(t)
}

func (o *ordeal) finish(t *loop.Task) {
	o.within(t, "answer the probes that met a cut", func(t *loop.Task) {
		o.until(t, func() bool { return !slices.ContainsFunc(o.waiting, (*loop.Task).Running) })
	})
	for _, l := range o.loads {
		l.finish(t, o.sound(), nil)
	}
}

func namesOf(machines []*machine) (names []string) {
	for _, m := range machines {
		names = append(names, m.name)
	}
	return names
}

func (o *ordeal) except(lists ...[]*machine) []*machine {
	return slices.DeleteFunc(o.staying(), func(m *machine) bool { return slices.Contains(slices.Concat(lists...), m) })
}

// sound lists the machines that have not been harmed.
func (o *ordeal) sound() []*machine { return o.except(o.away, o.broken, o.slow) }

func (o *ordeal) whole() bool { return len(o.sound()) == len(o.staying()) }

// zoneOf lists the machines that fail together with one, and are not yet away.
func (o *ordeal) zoneOf(m *machine) []*machine {
	return slices.DeleteFunc(o.except(o.away), func(other *machine) bool { return other != m && (m.zone == "" || other.zone != m.zone) })
}

func (o *ordeal) segments() (all []*chain.Segment) {
	for _, c := range o.audit.truth.Chains() {
		all = slices.AppendSeq(all, c.Segments.All())
	}
	return slices.DeleteFunc(all, (*chain.Segment).Empty)
}

// canLose reports whether every segment and every successor would keep a majority without some more machines.
func (o *ordeal) canLose(machines ...*machine) bool {
	left := o.except(o.away, o.broken, machines)
	if len(o.except(o.away, o.broken, o.slow, machines)) == 0 || len(left) <= slices.Max(o.plan.Replicas)/2 {
		return false
	}
	if o.lacksWitnesses(left) {
		return false
	}
	needed := o.segments()
	for _, c := range o.audit.truth.Chains() {
		if c.Successor != nil {
			needed = append(needed, &c.Successor.Segment)
		}
	}
	return !slices.ContainsFunc(needed, func(s *chain.Segment) bool {
		return slices.ContainsFunc(stripes(s.Placement), func(p loglet.Placement) bool {
			intact := p.Filter(func(member loglet.Member) bool {
				m := o.machine(member.Node)
				return slices.Contains(left, m) && member.Disk == m.disk && (s.End != nil || member.Incarnation == m.node.engine.Incarnation)
			})
			return len(intact.Members) <= len(p.Members)/2
		})
	})
}

// lacksWitnesses reports whether some machines are too few to serve alone. The store here
// is like an operator's own etcd, with which nodes that have witnesses need three to serve.
func (o *ordeal) lacksWitnesses(left []*machine) bool {
	return o.plan.Vouching && hasWitnesses(o.staying()) && len(left) < 3
}

// canLoseZone is canLose, but it is the cluster's own fault if a whole one cannot lose a zone.
func (o *ordeal) canLoseZone(zone []*machine) bool {
	return o.whole() && o.canSpread() || o.canLose(zone...)
}

// canSpread reports whether the machines allow every segment to survive the loss of any zone.
func (o *ordeal) canSpread() bool {
	for _, replicas := range o.plan.Replicas {
		room, taken := 0, map[string]int{}
		for _, m := range o.staying() {
			if taken[m.zone]++; m.zone == "" || taken[m.zone] <= replicas/2 {
				room++
			}
		}
		if room < replicas {
			return false
		}
	}
	return true
}

// restartZone keeps a zone away while the logs move, and requires the cluster to become whole again.
func (o *ordeal) restartZone(t *loop.Task, m *machine) {
	zone := o.zoneOf(m)
	if !o.whole() || !o.canLoseZone(zone) {
		return
	}
	for _, m := range zone {
		m.kill()
	}
	o.away = zone
	o.requireService(t)
	t.Sleep(o.between(100*time.Millisecond, 3*time.Second))
	for _, m := range zone {
		m.start()
	}
	o.away = nil
	o.awaitWhole(t)
}

// cutAndReturn cuts off a zone that has no sequencer. It must take no log when it comes back,
// even though it reaches the sequencers last.
func (o *ordeal) cutAndReturn(t *loop.Task, m *machine) {
	if standby := o.machine(pick(o.dice, o.audit.truth.Chains()...).Open().Standby); standby != nil && !standby.leaving && o.chance(0.7) {
		m = standby // It waits for nobody.
	}
	zone, before, sequencers := namesOf(o.zoneOf(m)), map[string]uint64{}, []string{}
	for _, c := range o.audit.truth.Chains() {
		before[c.Name], sequencers = c.Open().Number, append(sequencers, c.Open().Sequencer)
	}
	if !o.whole() || 2*len(zone) >= len(o.staying()) || !o.canLoseZone(o.zoneOf(m)) ||
		slices.ContainsFunc(zone, func(name string) bool { return slices.Contains(sequencers, name) }) {
		return
	}
	mendSequencers := o.net.drop(func(x *message) bool {
		return across(zone...)(x) && (slices.Contains(sequencers, x.from) || slices.Contains(sequencers, x.to))
	})
	mendRest := o.net.drop(across(zone...))
	t.Sleep(o.between(time.Second, 5*time.Second))
	mendRest()
	t.Sleep(o.between(100*time.Millisecond, 2*time.Second))
	mendSequencers()
	o.awaitWhole(t)
	for _, c := range o.audit.truth.Chains() {
		for s := range c.Segments.All() {
			if s.Number > before[c.Name] && s.Origin.Kind == chain.ForTakeover && slices.Contains(zone, s.Sequencer) {
				o.violate("%s: %s came back from a cut, and took %s from a healthy sequencer", checker.NoOutage, s.Sequencer, c.Name)
			}
		}
	}
	o.reach(BackFromCut)
}

// requireService requires an append and a tail check of each log, through each machine that is not away.
func (o *ordeal) requireService(t *loop.Task) {
	for _, l := range o.loads {
		for _, m := range o.except(o.away) {
			stop := t.After(serviceLimit, func() {
				o.violate("%s: %s did not serve %s within %v, without %v and the disks of %v",
					checker.NoOutage, m.name, l.name, serviceLimit, namesOf(o.away), namesOf(o.broken))
			})
			l.serve(t, m)
			stop()
		}
	}
}

func (o *ordeal) clusterStatus(t *loop.Task, m *machine) (*engine.ClusterStatus, error) {
	return ask(t, m, forever, func(t *loop.Task, n *node) (*engine.ClusterStatus, error) { return n.engine.ClusterStatus(t), nil })
}

// showsNoFault reports whether a status has no problem but full tables. Some plans fill those on purpose, and that must not hide a status that misses a fault.
func (o *ordeal) showsNoFault(report *engine.ClusterStatus) bool {
	return !slices.ContainsFunc(report.Problems, func(problem string) bool {
		return !slices.ContainsFunc(o.loads, func(l *workload) bool { return problem == finding.TableFull.With(l.name).String() })
	})
}

func (o *ordeal) requireUnhealthy(t *loop.Task, because string) {
	for _, m := range o.except(o.away) {
		if report, err := o.clusterStatus(t, m); err == nil && o.showsNoFault(report) && !o.onlyWarrantsWarnings(report) {
			o.violate("%s: %s says that the cluster is healthy, but %s", checker.TrueStatus, m.name, because)
		}
	}
}

// onlyWarrantsWarnings reports whether the only faults are machines that are away, on which no segment depends, and which the status report warns of.
func (o *ordeal) onlyWarrantsWarnings(report *engine.ClusterStatus) bool {
	for _, m := range o.away {
		warns := func(line string) bool { return strings.HasPrefix(line, "node "+m.name+" has been down") }
		needs := func(s *chain.Segment) bool { return slices.Contains(s.Placement.Nodes(), m.name) }
		if !slices.ContainsFunc(report.Warnings, warns) || slices.ContainsFunc(o.segments(), needs) {
			return false
		}
	}
	present := func(m *machine) bool { return !slices.Contains(o.away, m) } // Nobody can know of a bad disk in a machine that is away.
	limps := slices.ContainsFunc(o.slow, present) && len(o.sound()) >= 2    // A disk is slow only beside two faster ones.
	return len(o.away) > 0 && !slices.ContainsFunc(o.broken, present) && !limps
}

// requireTruth is called once the faults have had time to be noticed.
func (o *ordeal) requireTruth(t *loop.Task) {
	if gone := slices.Concat(o.away, o.broken); len(gone) > 0 {
		o.requireUnhealthy(t, "the machine or the disk of "+gone[0].name+" has failed")
	} else if len(o.slow) > 0 {
		o.requireUnhealthy(t, "the disk of "+o.slow[0].name+" limps")
	}
}

// shortfall says how the segments lack redundancy that the machines could give them, if they do.
func (o *ordeal) shortfall() string {
	sound := o.sound()
	for _, s := range o.segments() {
		if o.whole() && o.canSpread() && o.concentrated(s) {
			return "a segment has most of its copies in one zone"
		}
		for _, p := range stripes(s.Placement) {
			for _, member := range p.Members {
				if m := o.machine(member.Node); len(sound) >= len(p.Members) && (!slices.Contains(sound, m) || member.Disk != m.disk) {
					return "a segment still depends on " + m.name
				}
			}
		}
	}
	return ""
}

// requireRelief waits until no segment depends on a harmed machine, where there are enough others.
func (o *ordeal) requireRelief(t *loop.Task) {
	defer o.newDeadline(slices.Concat(o.away, o.broken, o.slow)...).enforce(func(took time.Duration) {
		o.violate("%s: after %v, %s", checker.NoOutage, took.Round(time.Second), o.shortfall())
	})()
	// A disk is slow only beside two that are not.
	for o.shortfall() != "" && (len(o.slow) == 0 || len(o.sound()) >= 2) {
		t.Sleep(100 * time.Millisecond)
	}
}

// awaitWhole requires a cluster with no faults to become healthy, and to say so only once it is.
func (o *ordeal) awaitWhole(t *loop.Task) {
	var problems []string
	defer o.newDeadline().enforce(func(took time.Duration) {
		o.violate("%s: after %v with no fault, %s, and status says %q", checker.NoOutage, took.Round(time.Second), o.shortfall(), problems)
	})()
	// These are true problems, which only an operator can mend.
	incurable := !o.canSpread() || slices.ContainsFunc(o.staying(), func(m *machine) bool { return m.clockError != 0 })
	for calm := 0; calm < 3; t.Sleep(500 * time.Millisecond) {
		before := o.shortfall()
		report, err := o.clusterStatus(t, pick(o.dice, o.staying()...))
		if err != nil {
			continue
		}
		after := o.shortfall()
		if problems = report.Problems; o.showsNoFault(report) && before != "" && after != "" {
			o.violate("%s: status is healthy, but %s", checker.TrueStatus, after)
		}
		if calm++; after != "" || !report.Healthy() && !(incurable && report.Repair.Done) {
			calm = 0
		}
	}
}
