package embedded

import (
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.uber.org/zap"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// NewClientOf returns a client of just the cluster that was founded with a member's peers
// and token. A member of an earlier cluster may still be listening at one of the endpoints.
func NewClientOf(initialMember MemberConfig, endpoints []string, secure etcd.Dialer) (*etcd.Client, error) {
	peers, err := types.NewURLsMap(initialMember.initialCluster())
	if err != nil {
		return nil, err
	}
	cluster, err := membership.NewClusterFromURLsMap(zap.NewNop(), initialMember.Token, peers)
	if err != nil {
		return nil, err
	}
	c, err := etcd.NewClientOf(uint64(cluster.ID()), initialMember.Profile, endpoints, secure)
	if err == nil {
		c.Slowdown = initialMember.Slowdown
	}
	return c, err
}

// IdentityOf is that of the cluster, founded with a token, in which those memberships are or have been.
func IdentityOf(token string, secure bool, memberships []etcd.Membership) *etcd.Identity {
	return etcd.NewIdentity(memberships, func(initial etcd.Membership) uint64 {
		urls, err := types.NewURLs([]string{etcd.SchemeOf(secure) + "://" + initial.Peer})
		if err != nil {
			return 0
		}
		return uint64(membership.NewMember(initial.Name, urls, token, nil).ID)
	})
}
