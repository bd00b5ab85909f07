package etcd

import (
	"cmp"
	"context"
	"slices"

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

// MembershipsOf converts etcd's list of members, and puts it in order of ID.
func MembershipsOf(members []*pb.Member) (memberships []Membership) {
	for _, member := range members {
		memberships = append(memberships, Membership{member.ID, member.Name, hostOf(member.PeerURLs[0]), member.IsLearner})
	}
	slices.SortFunc(memberships, func(a, b Membership) int { return cmp.Compare(a.ID, b.ID) })
	return memberships
}

// Memberships is a linearizable read of the memberships, in order of ID.
func (c *Client) Memberships(ctx context.Context) ([]Membership, error) {
	o := race(ctx, c, c.routes(), 0, func(ctx context.Context, r *route) (*pb.MemberListResponse, error) {
		if g := c.guard.Load(); g != nil { // A node deletes its member's data on this word.
			if _, err := g.read(ctx, r, ProbeRequest()); err != nil {
				return nil, err
			}
		}
		return r.cluster.MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
	})
	return MembershipsOf(o.answer.GetMembers()), o.err
}

// UpkeepKey begins the keys that serve the cluster itself, and hold no data.
const UpkeepKey = "/switchyard-upkeep"

// Settle commits an entry that changes nothing. A majority of the present voters then have every earlier one.
func (c *Client) Settle(ctx context.Context) error {
	_, err := c.Write(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{Delete(UpkeepKey + "/none")}})
	return err
}

// AddLearner makes a membership without a vote. There is at most one at a time.
func (c *Client) AddLearner(ctx context.Context, peer string) error {
	return changeMembership(ctx, c, func(ctx context.Context, r *route) (*pb.MemberAddResponse, error) {
		return r.cluster.MemberAdd(ctx, &pb.MemberAddRequest{PeerURLs: []string{SchemeOf(c.secure != nil) + "://" + peer}, IsLearner: true})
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
		return r.cluster.MemberUpdate(ctx, &pb.MemberUpdateRequest{ID: id, PeerURLs: []string{SchemeOf(c.secure != nil) + "://" + peer}})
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
