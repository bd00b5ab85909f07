package repair

import (
	"hash/fnv"
	"maps"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// maxStrikes failures in a row to fill a copy have it replaced.
const maxStrikes = 3

// A view is what this node makes of the others, in a form that is cheap to
// consult for every segment. Whenever it changes, every log is looked at again.
type view struct {
	nodes map[string]nodeView
	// up and targets name the nodes that answer, and those of them that take new copies.
	up, targets []string
	// witnesses counts the witness nodes that answer. They are in neither list, since they take no part in repair.
	witnesses int
	// couriers name the targets that also copy segments which they do not hold.
	couriers []string
	retiring bool // some node is
	zoned    bool // some node has a zone
	// cutOff is set if this node hears too few others to judge them. It would call off every move that they make.
	cutOff  bool
	changes int
}

// A nodeView is the view of one node. That of an unknown node is zero.
type nodeView struct {
	up   bool
	disk uint64 // if it is up
	zone string
	// failed is set if its disk is hung or dead, and degraded for that or any lesser fault.
	degraded, failed bool
	// target is set if it takes new copies, and leaving if its copies are to be replaced.
	target, leaving bool
	// excused is set if it would be leaving, but is down for maintenance. See drained.go.
	excused bool
	seed    uint64
}

// refreshView brings the view up to date.
func (k *Repairer) refreshView(t *loop.Task) error {
	v := view{nodes: map[string]nodeView{}, changes: k.view.changes}
	for _, name := range k.logs.Store.Retired() {
		v.nodes[name] = nodeView{leaving: true}
	}
	for _, n := range k.logs.Store.Nodes() {
		p, hash := k.peers.Get(n.Name), fnv.New64a()
		hash.Write([]byte(n.Name))
		s := nodeView{up: p.Up, zone: n.Zone, leaving: n.State != metastore.Serving || k.away(p), seed: hash.Sum64()}
		drained := k.logs.Store.Drained(n.Name)
		if drained && s.leaving && p.Down && n.State == metastore.Serving {
			s.leaving, s.excused = false, true
		}
		if p.Up {
			s.disk, s.degraded, s.failed = p.Disk, p.Degraded != "", p.DiskState == health.DiskFailed
			s.target = !s.leaving && !s.degraded && !p.Draining && !drained && n.AdmittedWith(p.Disk) && !n.Witness
			if n.Witness {
				v.witnesses++
			} else {
				v.up = append(v.up, n.Name)
			}
		}
		v.zoned = v.zoned || n.Zone != ""
		if !s.leaving && !s.excused && (!p.Up || s.degraded) {
			k.viewRefresh.TriggerIn(k.options.RepairAfter / 16)
		}
		if s.target {
			v.targets = append(v.targets, n.Name)
		}
		v.nodes[n.Name], v.retiring = s, v.retiring || n.State == metastore.Retiring
	}
	v.couriers = k.couriers(v)
	v.cutOff = k.hearsTooFew(len(v.up) + v.witnesses)
	changed := !maps.Equal(v.nodes, k.view.nodes) || v.cutOff != k.view.cutOff || !slices.Equal(v.couriers, k.view.couriers)
	k.view = v
	if v.retiring {
		k.retirement.Trigger()
	}
	if changed {
		k.view.changes++
		clear(k.strikes)
		for log := range k.logs.All(t) {
			w := k.logStates[log]
			w.retryStates = nil
			k.reviewAll(w)
		}
	}
	return nil
}

// couriers names the targets that, by their own word, reach every node that is up.
func (k *Repairer) couriers(v view) []string {
	return slices.DeleteFunc(slices.Clone(v.targets), func(name string) bool {
		p := k.peers.Get(name)
		return slices.ContainsFunc(v.up, func(other string) bool { return !p.Reaches(other) })
	})
}

// watchPeers follows what the nodes say of their links, for which the table of peers calls nobody back.
func (k *Repairer) watchPeers(t *loop.Task) {
	for {
		t.Sleep(t.UntilBeat(time.Second))
		if !slices.Equal(k.couriers(k.view), k.view.couriers) {
			k.viewRefresh.Trigger()
		}
	}
}

// hearsTooFew reports whether this node, which hears so many, is likelier cut off than the others are down. Most nodes may be
// gone while repair is both possible and urgent. But then the store's majority is among the rest, if the store is embedded.
func (k *Repairer) hearsTooFew(up int) bool {
	members, heard := k.membersHeard()
	return 2*up <= len(k.logs.Store.Nodes()) && (up == 1 || 2*heard < members)
}

// membersHeard counts the members of the embedded store, and those of them that are up.
func (k *Repairer) membersHeard() (members, heard int) {
	for _, n := range k.logs.Store.Nodes() {
		if n.Metadata {
			members++
			if k.peers.Get(n.Name).Up {
				heard++
			}
		}
	}
	return members, heard
}

// away reports whether a node has for long had a bad disk, or been down, and not only to this one.
func (k *Repairer) away(p *health.Peer) bool {
	if !p.Down || k.Since(p.Since) < k.options.RepairAfter {
		return k.peers.DiskFailedFor(p.Name) >= k.options.RepairAfter
	}
	return p.Lost || len(k.peers.HeardBy(p.Name)) == 0
}

// Leaving reports whether a node is retiring, or has been away for so long that its copies are replaced.
func (k *Repairer) Leaving(name string) bool { return k.view.nodes[name].leaving }

// present reports whether a member answers, from the disk that it was given.
func (k *Repairer) present(m loglet.Member) bool {
	s := k.view.nodes[m.Node]
	return s.up && s.disk == m.Disk && !s.failed
}

// broken reports whether a copy has proved that it cannot be filled.
func (k *Repairer) broken(m loglet.Member) bool {
	strikes := k.strikes[m.Copy]
	return strikes >= maxStrikes || strikes > 0 && k.view.nodes[m.Node].degraded
}

func (k *Repairer) fillable(m loglet.Member) bool { return k.present(m) && !k.broken(m) }

// unwanted reports whether a member should give way to another.
func (k *Repairer) unwanted(m loglet.Member) bool {
	s := k.view.nodes[m.Node]
	return s.leaving || s.up && s.disk != m.Disk || k.broken(m)
}

// caretaker names the node that works on a segment, which a hash picks.
//
// Any sound node may look after a whole segment. The sequencer's node holds a copy of every segment and a new node holds none,
// so holders alone would share a repair as unevenly. A segment that may have holes stays with its holders, if any is up.
func (k *Repairer) caretaker(s *chain.Segment) string {
	var holders []string
	for _, m := range s.Placement.AllMembers() {
		if k.present(m) && !k.view.nodes[m.Node].degraded {
			holders = append(holders, m.Node)
		}
	}
	if len(holders) == 0 {
		holders = k.view.up
	} else if s.Whole {
		holders = append(holders, k.view.couriers...)
	}
	var (
		best string
		top  uint64
	)
	for _, name := range holders {
		if draw := mix(k.view.nodes[name].seed ^ s.ID); draw >= top {
			best, top = name, draw
		}
	}
	return best
}

// mix is the finalizer of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// anyGroup reports whether f holds for the members of p, or of one of its children.
// The members of a group are copies of each other.
func anyGroup(p loglet.Placement, f func([]loglet.Member) bool) bool {
	return len(p.Members) > 0 && f(p.Members) ||
		slices.ContainsFunc(p.Children, func(child loglet.Placement) bool { return anyGroup(child, f) })
}

func anyMember(p loglet.Placement, f func(loglet.Member) bool) bool {
	return anyGroup(p, func(group []loglet.Member) bool { return slices.ContainsFunc(group, f) })
}

func hasMembers(p loglet.Placement) bool {
	return anyGroup(p, func([]loglet.Member) bool { return true })
}
