package sim

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
)

// etcdMembers models who may vote in the etcd protocol's cluster, on the first three machines.
//
// An etcd server has goroutines, sockets and files of its own, so it cannot run here. The model
// keeps only how far each member's Raft log reaches. That is on the machine's disk, so it is wiped
// and rolled back with the rest. The shipped code decides who may found a member and whose disk is
// vouched for. The model adds the comparison of logs, and fails the run if a majority could elect a member that lacks a committed write.
// It only watches: [central] answers whether or not a majority is there.
type etcdMembers struct {
	w      *world
	record metastore.EtcdCluster
	// memberships has the ID of each member's membership. Those of the initial members are zero.
	memberships [3]int
	committed   int
	// compared has the run of each node for which floors has the shortest log that its member votes for.
	compared [3]*node
	floors   [3]int
}

// An etcdDataDir is what a machine's disk holds for its member.
type etcdDataDir struct {
	// adopted is set once the node has read the record of the founding.
	adopted bool
	// disk is the identity under which it took its membership, or zero.
	disk                uint64
	membership, applied int
	// irrefutable is set if the disk has gone back by less than any other member had heard, and has not caught up since.
	irrefutable bool
}

// step is called for each request to the cluster, and commits it if a majority votes.
func (e *etcdMembers) step() {
	machines := e.w.machines[:min(len(e.memberships), len(e.w.machines))]
	if len(machines) < len(e.memberships) {
		return
	}
	group := vouch.Group{Majority: 2}
	for _, m := range machines {
		group.Members = append(group.Members, m.name)
		if len(e.record.InitialMembers) < len(e.memberships) {
			e.record.InitialMembers = append(e.record.InitialMembers, metastore.InitialMember{Name: m.name, Disk: m.disk})
		}
	}
	var (
		voters []int
		behind []string
	)
	for i, m := range machines {
		if m.ready() && !m.etcd.adopted {
			m.etcd = etcdDataDir{adopted: true, irrefutable: m.etcd.irrefutable} // It may have gone back to before this.
			if e.record.MayFound(m.name, m.disk) {
				m.etcd.disk = m.disk
				if m.disk != e.record.InitialMembers[i].Disk {
					e.w.violate("%s founds its member of the etcd protocol on a second disk", m.name)
				}
			}
		}
		if e.compare(i); e.votes(i, group) {
			voters = append(voters, i)
			if m.etcd.applied < e.committed && !m.etcd.irrefutable {
				behind = append(behind, m.name)
			}
		}
	}
	if len(behind) >= group.Majority { // The floor is the model's own, and must not hide a fault of the shipped witnesses.
		e.w.violate("%v are vouched for in the etcd protocol, and none of them has its last write", behind)
	}
	if !e.elect(voters) {
		return
	}
	e.committed++
	for i, m := range machines {
		if m.ready() && !e.isMember(i) {
			e.w.reach(EtcdRejoined)
			e.memberships[i]++
			m.etcd = etcdDataDir{adopted: true, disk: m.disk, membership: e.memberships[i], applied: e.committed}
			e.compared[i], e.floors[i] = m.node, 0
		} else if e.votes(i, group) {
			m.etcd.applied, m.etcd.irrefutable = e.committed, false
		}
	}
}

// elect reports whether some two of the voters can agree on a leader.
func (e *etcdMembers) elect(voters []int) (elected bool) {
	for _, i := range voters {
		for _, j := range voters {
			candidate, voter := e.w.machines[i], e.w.machines[j]
			if i == j || candidate.etcd.applied < max(voter.etcd.applied, e.floors[i], e.floors[j]) {
				continue
			}
			if elected = true; candidate.etcd.applied < e.committed {
				e.w.violate("%s may elect %s in the etcd protocol, and neither has its last write", voter.name, candidate.name)
			}
		}
	}
	return elected
}

func (e *etcdMembers) isMember(i int) bool {
	m := e.w.machines[i]
	return m.etcd.disk == m.disk && m.etcd.membership == e.memberships[i]
}

func (e *etcdMembers) votes(i int, group vouch.Group) bool {
	n := e.w.machines[i].node
	return e.isMember(i) && e.running(i) && e.compared[i] == n && n.witness.Verdict(group).Vouched
}

// compare gives a member its floor once both others are there to say how far their logs reach, as package members does.
// A partner that has lost its data cannot say.
func (e *etcdMembers) compare(i int) {
	n, floor := e.w.machines[i].node, 0
	if !e.running(i) || e.compared[i] == n {
		return
	}
	for j, m := range e.w.machines[:len(e.memberships)] {
		switch {
		case n.witness.ByHand():
		case !e.running(j) || j != i && !e.isMember(j):
			return
		case e.isMember(j):
			floor = max(floor, m.etcd.applied)
		}
	}
	e.compared[i], e.floors[i] = n, floor
}

func (e *etcdMembers) running(i int) bool {
	n := e.w.machines[i].node
	return n != nil && n.paused.shut == 0 && n.witness != nil
}

// couldRefute reports whether another member has saved a count that a machine's disk lacks.
func (e *etcdMembers) couldRefute(m *machine) bool {
	return slices.ContainsFunc(e.w.machines[:len(e.memberships)], func(other *machine) bool { return other.name != m.name && m.isRefutedBy(other) })
}
