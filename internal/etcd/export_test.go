package etcd

import (
	"context"
	"fmt"
)

// CutOff drops all Raft messages to and from the member, until mend is called.
func (m *Member) CutOff() (mend func()) {
	peers := m.server.Cluster().Members()
	for _, peer := range peers {
		m.server.CutPeer(peer.ID)
	}
	return func() {
		for _, peer := range peers {
			m.server.MendPeer(peer.ID)
		}
	}
}

// Campaign acts on a suspicion of the leader, however groundless.
func (m *Member) Campaign() { m.campaign() }

// MoveLeader makes the named member the leader. Any member may ask.
func (m *Member) MoveLeader(ctx context.Context, to string) error {
	for _, member := range m.server.Cluster().Members() {
		if member.Name == to && !member.IsLearner {
			return m.moveLeader(ctx, uint64(member.ID))
		}
	}
	return fmt.Errorf("etcd has no voting member named %q", to)
}
