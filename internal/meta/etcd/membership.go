package etcd

import (
	"cmp"
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// A Membership is a member's place in its cluster.
type Membership struct {
	// ID is never used again once the membership has been removed.
	ID uint64 `json:"id"`
	// Name is empty until a member that was added has started.
	Name string `json:"name,omitempty"`
	// Peer is the host:port of its peer port.
	Peer    string `json:"peer"`
	Learner bool   `json:"learner,omitempty"`
}

func newMembership(id uint64, name string, peerURLs []string, learner bool) Membership {
	return Membership{id, name, hostOf(peerURLs[0]), learner}
}

func byID(a, b Membership) int { return cmp.Compare(a.ID, b.ID) }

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
func (m *Member) Memberships() []Membership {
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
	var memberships []Membership
	for _, member := range m.server.Cluster().Members() {
		memberships = append(memberships, newMembership(uint64(member.ID), member.Name, member.PeerURLs, member.IsLearner))
	}
	slices.SortFunc(memberships, byID)
	m.memberships.Store(&memberships)
}

// Memberships is a linearizable read of the memberships, in order of ID.
func (c *Client) Memberships(ctx context.Context) ([]Membership, error) {
	o := race(ctx, c, c.routes(), 0, func(ctx context.Context, r *route) (*pb.MemberListResponse, error) {
		if g := c.guard.Load(); g != nil { // A node deletes its member's data on this word.
			if _, err := g.read(ctx, r, probeRequest()); err != nil {
				return nil, err
			}
		}
		return r.cluster.MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
	})
	var memberships []Membership
	for _, member := range o.answer.GetMembers() {
		memberships = append(memberships, newMembership(member.ID, member.Name, member.PeerURLs, member.IsLearner))
	}
	slices.SortFunc(memberships, byID)
	return memberships, o.err
}

// Settle commits an entry that changes nothing. A majority of the present voters then have every earlier one.
func (c *Client) Settle(ctx context.Context) error {
	_, err := c.Write(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{Delete(upkeepKey + "/none")}})
	return err
}

// AddLearner makes a membership without a vote. There is at most one at a time.
func (c *Client) AddLearner(ctx context.Context, peer string) error {
	return changeMembership(ctx, c, func(ctx context.Context, r *route) (*pb.MemberAddResponse, error) {
		return r.cluster.MemberAdd(ctx, &pb.MemberAddRequest{PeerURLs: []string{schemeOf(c.secure != nil) + "://" + peer}, IsLearner: true})
	})
}

// Promote gives a learner its vote. It fails until the learner has caught up.
func (c *Client) Promote(ctx context.Context, id uint64) error {
	return changeMembership(ctx, c, func(ctx context.Context, r *route) (*pb.MemberPromoteResponse, error) {
		return r.cluster.MemberPromote(ctx, &pb.MemberPromoteRequest{ID: id})
	})
}

// Move changes the address of a voter's membership.
func (c *Client) Move(ctx context.Context, id uint64, peer string) error {
	return changeMembership(ctx, c, func(ctx context.Context, r *route) (*pb.MemberUpdateResponse, error) {
		return r.cluster.MemberUpdate(ctx, &pb.MemberUpdateRequest{ID: id, PeerURLs: []string{schemeOf(c.secure != nil) + "://" + peer}})
	})
}

// Remove removes a membership. The caller makes sure that a majority of the rest is up.
func (c *Client) Remove(ctx context.Context, id uint64) error {
	return changeMembership(ctx, c, func(ctx context.Context, r *route) (*pb.MemberRemoveResponse, error) {
		return r.cluster.MemberRemove(ctx, &pb.MemberRemoveRequest{ID: id})
	})
}

// changeMembership sends a change once. After an error it may have been made, or be later still.
func changeMembership[T any](ctx context.Context, c *Client, change request[T]) error {
	o := c.probe(ctx, c.routes())
	if o.err != nil {
		return o.err
	}
	_, err := change.on(ctx, o.route)
	return err
}
