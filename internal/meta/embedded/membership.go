package embedded

import (
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// ID is that of the member's membership.
func (m *Member) ID() uint64 { return uint64(m.server.MemberID()) }

// Leads reports whether the member takes itself for the leader.
func (m *Member) Leads() bool { return m.server.Leader() == m.server.MemberID() }

// Writes returns a number that changes with the member's log, and with each election.
func (m *Member) Writes() uint64 { return m.server.CommittedIndex() + m.server.Term() }

// membershipsTimeout bounds the wait for etcd's lock on its list of members.
const membershipsTimeout = 20 * time.Millisecond

// Memberships lists the memberships as this member last heard of them, in order of ID.
//
// etcd holds the lock on that list while it writes a change to its database, and so for ever if the
// disk hangs or fails just then. This is called on a node's loop, so it then returns the last list.
func (m *Member) Memberships() []etcd.Membership {
	if m.listing.CompareAndSwap(false, true) {
		listed := make(chan struct{})
		go func() {
			defer close(listed)
			m.listMemberships()
			m.listing.Store(false)
		}()
		select {
		case <-listed:
		case <-time.After(membershipsTimeout):
		}
	}
	return slices.Clone(*m.memberships.Load())
}

func (m *Member) listMemberships() {
	var members []*pb.Member
	for _, member := range m.server.Cluster().Members() {
		members = append(members, &pb.Member{ID: uint64(member.ID), Name: member.Name, PeerURLs: member.PeerURLs, IsLearner: member.IsLearner})
	}
	memberships := etcd.MembershipsOf(members)
	m.memberships.Store(&memberships)
}
