package kafka

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

const (
	minSession, maxSession = time.Second, 30 * time.Minute
	maxMemberBytes         = 256
	// joinPoll is how often a candidate looks at a group that has a member.
	joinPoll = 200 * time.Millisecond
)

func (c *connection) findCoordinator(r *kmsg.FindCoordinatorRequest) kmsg.Response {
	out := r.ResponseKind().(*kmsg.FindCoordinatorResponse)
	if r.CoordinatorType != 0 {
		out.NodeID, out.ErrorCode, out.ErrorMessage = -1, kindOf(errTransactions).Code, messageOf(errTransactions)
	} else {
		out.NodeID, out.Host, out.Port = c.brokers.self.NodeID, c.brokers.self.Host, c.brokers.self.Port
	}
	return out
}

// join makes the caller a group's only member, and so the leader that assigns itself every partition.
func (c *connection) join(r *kmsg.JoinGroupRequest) kmsg.Response {
	out := r.ResponseKind().(*kmsg.JoinGroupResponse)
	if out.MemberID, out.Protocol = r.MemberID, new(""); r.MemberID == "" {
		out.MemberID = rand.Text()
	}
	var err error
	switch session := time.Duration(r.SessionTimeoutMillis) * time.Millisecond; {
	case session < minSession || session > maxSession:
		err = kerr.InvalidSessionTimeout
	case len(r.Protocols) == 0:
		err = kerr.InconsistentGroupProtocol
	case len(r.MemberID) > maxMemberBytes:
		err = kerr.UnknownMemberID
	case r.MemberID == "" && r.Version >= 4: // With an ID, a retry whose first attempt has won is not taken for a rival.
		err = kerr.MemberIDRequired
	default:
		out.Generation, err = c.takeGroup(r.Group, out.MemberID, r.SessionTimeoutMillis)
	}
	if out.ErrorCode = c.groupCode(r.Group, err); err == nil {
		out.Protocol, out.LeaderID = &r.Protocols[0].Name, out.MemberID
		out.Members = []kmsg.JoinGroupResponseMember{{MemberID: out.MemberID, ProtocolMetadata: r.Protocols[0].Metadata}}
	}
	return out
}

// takeGroup waits to see whether another member is alive. The candidate is refused if that member
// is heard from, and succeeds it if its session runs out, as when a consumer restarts after a crash.
func (c *connection) takeGroup(name, candidate string, sessionMs int32) (generation int32, err error) {
	ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
	defer cancel()
	undecided := kerr.CoordinatorLoadInProgress // The candidate asks again.
	var first *group
	for began := time.Now(); ; sleep.For(ctx, joinPoll) {
		err := c.changeGroup(ctx, name, func(g *group) error {
			if first == nil {
				first = g
			}
			switch {
			case g.Member == candidate || !g.occupied():
				generation = g.Generation + 1
				g.Member, g.Generation, g.SessionMs = candidate, generation, sessionMs
				return nil
			case g.tail != first.tail:
				return refuse(kerr.GroupMaxSizeReached, "the group has a member, and can have only one")
			}
			return undecided
		})
		if !errors.Is(err, undecided) || time.Since(began) > callTimeout/2 {
			return generation, err
		}
	}
}

// sync returns the assignment that the member has made for itself.
func (c *connection) sync(ctx context.Context, r *kmsg.SyncGroupRequest) kmsg.Response {
	out := r.ResponseKind().(*kmsg.SyncGroupResponse)
	out.ErrorCode = c.groupCode(r.Group, c.changeGroup(ctx, r.Group, func(g *group) error { return g.check(r.MemberID, r.Generation) }))
	for _, assigned := range r.GroupAssignment {
		if assigned.MemberID == r.MemberID && out.ErrorCode == 0 {
			out.MemberAssignment = assigned.MemberAssignment
		}
	}
	return out
}

func (c *connection) heartbeat(ctx context.Context, r *kmsg.HeartbeatRequest) kmsg.Response {
	err := c.changeGroup(ctx, r.Group, func(g *group) error { return g.check(r.MemberID, r.Generation) })
	return &kmsg.HeartbeatResponse{Version: r.Version, ErrorCode: c.groupCode(r.Group, err)}
}

func (c *connection) leave(ctx context.Context, r *kmsg.LeaveGroupRequest) kmsg.Response {
	err := c.changeGroup(ctx, r.Group, func(g *group) error {
		err := g.check(r.MemberID, g.Generation)
		g.Member = ""
		return err
	})
	return &kmsg.LeaveGroupResponse{Version: r.Version, ErrorCode: c.groupCode(r.Group, err)}
}
