package embedded

import (
	"context"
	"net/http"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/types"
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

// fromKnownAddresses hears each member only from the address at which this one would call it. A machine that has been
// replaced by a copy of its disk may still run, and Raft would count it and its replacement in different majorities.
func (m *Member) fromKnownAddresses(next http.Handler) http.Handler {
	host := func(url string) string { _, after, _ := strings.Cut(url, "://"); return after }
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		id, _ := types.IDFromString(r.Header.Get("X-Server-From"))
		if from := r.Header.Get("X-PeerURLs"); from != "" {
			if member := m.server.Cluster().Member(id); member != nil && host(from) != host(m.peerURL(member)) {
				http.Error(w, "that member is at another address", http.StatusServiceUnavailable) // A 403 or 410 would tell it that it was removed.
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}
