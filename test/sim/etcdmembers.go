package sim

import (
	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
)

// etcdMembers models who may vote in the etcd protocol's cluster, on the first three machines.
//
// An etcd server has goroutines, sockets and files of its own, so it cannot run here. The model
// keeps only how far each member's Raft log reaches. That is on the machine's disk, so it is wiped
// and rolled back with the rest. The shipped code decides who may found a member and whose disk is
// vouched for, and the model fails the run if that ever lets a majority vote without a committed write.
// It only watches: [central] answers whether or not a majority is there.
type etcdMembers struct {
	w      *world
	record metastore.EtcdCluster
	// memberships has the ID of each member's membership. Those of the initial members are zero.
	memberships [3]int
	committed   int
}

// An etcdDataDir is what a machine's disk holds for its member.
type etcdDataDir struct {
	// adopted is set once the node has read the record of the founding.
	adopted bool
	// disk is the identity under which it took its membership, or zero.
	disk                uint64
	membership, applied int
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
	var voters, behind []string
	for i, m := range machines {
		if m.ready() && !m.etcd.adopted {
			m.etcd = etcdDataDir{adopted: true}
			if e.record.MayFound(m.name, m.disk) {
				m.etcd.disk = m.disk
			}
		}
		if e.votes(i, group) {
			voters = append(voters, m.name)
			if m.etcd.applied < e.committed {
				behind = append(behind, m.name)
			}
		}
	}
	if len(behind) >= group.Majority {
		e.w.violate("%v may vote in the etcd protocol, and none of them has its last write", behind)
	}
	if len(voters) < group.Majority {
		return
	}
	e.committed++
	for i, m := range machines {
		if m.ready() && !e.isMember(i) {
			e.w.reach(EtcdRejoined)
			e.memberships[i]++
			m.etcd = etcdDataDir{adopted: true, disk: m.disk, membership: e.memberships[i], applied: e.committed}
		} else if e.votes(i, group) {
			m.etcd.applied = e.committed
		}
	}
}

func (e *etcdMembers) isMember(i int) bool {
	m := e.w.machines[i]
	return m.etcd.disk == m.disk && m.etcd.membership == e.memberships[i]
}

func (e *etcdMembers) votes(i int, group vouch.Group) bool {
	n := e.w.machines[i].node
	return e.isMember(i) && n != nil && n.paused.shut == 0 && n.witness != nil && n.witness.Verdict(group).Vouched
}
