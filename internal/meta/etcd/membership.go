package etcd

import (
	"cmp"
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// A Seat is a member's place in its cluster.
type Seat struct {
	// ID is never used again once the seat has been removed.
	ID uint64 `json:"id"`
	// Name is empty until a member that was added has started.
	Name string `json:"name,omitempty"`
	// Peer is the host:port of its peer port.
	Peer    string `json:"peer"`
	Learner bool   `json:"learner,omitempty"`
}

func seat(id uint64, name string, peerURLs []string, learner bool) Seat {
	return Seat{id, name, hostOf(peerURLs[0]), learner}
}

func byID(a, b Seat) int { return cmp.Compare(a.ID, b.ID) }

// ID is that of the member's seat.
func (m *Member) ID() uint64 { return uint64(m.server.MemberID()) }

// Leads reports whether the member takes itself for the leader.
func (m *Member) Leads() bool { return m.server.Leader() == m.server.MemberID() }

// Writes returns a number that changes with the member's log, and with each election.
func (m *Member) Writes() uint64 { return m.server.CommittedIndex() + m.server.Term() }

// seatsTimeout bounds the wait for etcd's lock on its list of members.
const seatsTimeout = 20 * time.Millisecond

// Seats lists the seats as this member last heard of them, in order of ID.
//
// etcd holds the lock on that list while it writes a change to its database, and so for ever if the
// disk hangs or fails just then. This is called on a node's loop, so it then returns the last list.
func (m *Member) Seats() []Seat {
	if m.listing.CompareAndSwap(false, true) {
		listed := make(chan struct{})
		go func() {
			defer close(listed)
			m.listSeats()
			m.listing.Store(false)
		}()
		select {
		case <-listed:
		case <-time.After(seatsTimeout):
		}
	}
	return slices.Clone(*m.seats.Load())
}

func (m *Member) listSeats() {
	var seats []Seat
	for _, member := range m.server.Cluster().Members() {
		seats = append(seats, seat(uint64(member.ID), member.Name, member.PeerURLs, member.IsLearner))
	}
	slices.SortFunc(seats, byID)
	m.seats.Store(&seats)
}

// Seats is a linearizable read of the seats, in order of ID.
func (c *Client) Seats(ctx context.Context) ([]Seat, error) {
	o := race(ctx, c, c.routes(), 0, func(ctx context.Context, r *route) (*pb.MemberListResponse, error) {
		return r.cluster.MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
	})
	var seats []Seat
	for _, member := range o.answer.GetMembers() {
		seats = append(seats, seat(member.ID, member.Name, member.PeerURLs, member.IsLearner))
	}
	slices.SortFunc(seats, byID)
	return seats, o.err
}

// AddLearner makes a seat without a vote. There is at most one at a time.
func (c *Client) AddLearner(ctx context.Context, peer string) error {
	return reseat(ctx, c, func(ctx context.Context, r *route) (*pb.MemberAddResponse, error) {
		return r.cluster.MemberAdd(ctx, &pb.MemberAddRequest{PeerURLs: []string{schemeOf(c.secure != nil) + "://" + peer}, IsLearner: true})
	})
}

// Promote gives a learner its vote. It fails until the learner has caught up.
func (c *Client) Promote(ctx context.Context, id uint64) error {
	return reseat(ctx, c, func(ctx context.Context, r *route) (*pb.MemberPromoteResponse, error) {
		return r.cluster.MemberPromote(ctx, &pb.MemberPromoteRequest{ID: id})
	})
}

// Move changes the address of a voter's seat.
func (c *Client) Move(ctx context.Context, id uint64, peer string) error {
	return reseat(ctx, c, func(ctx context.Context, r *route) (*pb.MemberUpdateResponse, error) {
		return r.cluster.MemberUpdate(ctx, &pb.MemberUpdateRequest{ID: id, PeerURLs: []string{schemeOf(c.secure != nil) + "://" + peer}})
	})
}

// Remove removes a seat. The caller makes sure that a majority of the rest is up.
func (c *Client) Remove(ctx context.Context, id uint64) error {
	return reseat(ctx, c, func(ctx context.Context, r *route) (*pb.MemberRemoveResponse, error) {
		return r.cluster.MemberRemove(ctx, &pb.MemberRemoveRequest{ID: id})
	})
}

// reseat sends a change once. After an error it may have been made, or be later still.
func reseat[T any](ctx context.Context, c *Client, change request[T]) error {
	o := c.probe(ctx, c.routes())
	if o.err != nil {
		return o.err
	}
	_, err := change.on(ctx, o.route)
	return err
}
