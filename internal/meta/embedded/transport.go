package embedded

import (
	"context"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// transport returns what carries the member's Raft messages. etcd does not export it, and has no other
// way to silence a server that cannot stop, or to call a member elsewhere. The tests of those fail if an upgrade moves the field.
func (m *Member) transport() rafthttp.Transporter {
	return *raftField[rafthttp.Transporter](m.server, "transport")
}

// Redirect has the member call some others, by ID, at other peer ports than their memberships say, and the rest where
// their memberships do. etcd undoes that whenever it applies a change to a membership, so the caller repeats it. It blocks.
func (m *Member) Redirect(peers map[uint64]string) {
	m.unlessWedged(func() { // etcd may wedge with its list of members locked.
		_ = m.use(context.Background(), func(context.Context) error {
			m.redirects.Store(&peers)
			for _, member := range m.server.Cluster().Members() {
				m.transport().UpdatePeer(member.ID, []string{m.peerURL(member)})
			}
			return nil
		})
	})
}

// Redirected reports whether any member is being called elsewhere than at its membership's address.
func (m *Member) Redirected() bool {
	peers := m.redirects.Load()
	return peers != nil && len(*peers) > 0
}

func (m *Member) peerURL(member *membership.Member) string {
	if peers := m.redirects.Load(); peers != nil && (*peers)[uint64(member.ID)] != "" {
		return etcd.SchemeOf(m.config.Identity != nil) + "://" + (*peers)[uint64(member.ID)]
	}
	return member.PeerURLs[0]
}
