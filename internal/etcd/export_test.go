package etcd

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
