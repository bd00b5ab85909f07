package embedded

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

// At a member's first start, etcd would ask its peers about the cluster while the server is being made, which is
// too early for [takeOverCalls]. So the member asks them itself, and gives etcd no reason or no time to.

const (
	// noTimeToAsk is etcd's bootstrap timeout. A request that has expired makes no connection.
	noTimeToAsk = time.Nanosecond
	// A peer has so long to answer an initial member, and a member that joins.
	foundingTimeout, joiningTimeout = time.Second, 10 * time.Second
)

var errPeerLags = errors.New("error validating peerURLs: a peer lists other members than this one was given")

// PeerLags reports whether a new member failed to start because the one that it asked had other memberships than it was given.
func PeerLags(err error) bool { return errors.Is(err, errPeerLags) }

// askPeers returns the cluster as the first peer that answers has it.
func askPeers(c *embed.Config, id *certs.Identity, peers types.URLsMap, timeout time.Duration) (*membership.RaftCluster, error) {
	others := maps.Clone(peers)
	delete(others, c.Name)
	connect := func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return dialPeer(ctx, network, address)
	}
	settings := &http.Transport{DisableKeepAlives: true, TLSHandshakeTimeout: timeout, ResponseHeaderTimeout: timeout}
	return etcdserver.GetClusterFromRemotePeers(zap.NewNop(), others.URLs(), withDialer(settings, id, connect))
}

// checkFirstStart fails if a peer says that this initial member has run before. It has then lost the votes that it gave.
func checkFirstStart(c *embed.Config, id *certs.Identity, peers types.URLsMap, token string) error {
	cluster, err := askPeers(c, id, peers, foundingTimeout)
	if err != nil {
		return nil // The others have yet to start.
	}
	if self := cluster.Member(membership.NewMember(c.Name, peers[c.Name], token, nil).ID); self != nil && len(self.ClientURLs) > 0 {
		return fmt.Errorf("member %s has already been bootstrapped", self.ID)
	}
	return nil
}

// prepareToJoin writes the empty log with which etcd would begin, so that it takes this start for a restart. It returns the cluster's members.
func prepareToJoin(c *embed.Config, id *certs.Identity, peers types.URLsMap) (map[types.ID]*membership.Member, error) {
	cluster, err := askPeers(c, id, peers, joiningTimeout)
	if err != nil {
		return nil, fmt.Errorf("cannot fetch cluster info from peer urls %s: %w", peers, err)
	}
	members, self := map[types.ID]*membership.Member{}, types.ID(0)
	for _, member := range cluster.Members() {
		for name, urls := range peers {
			if slices.Equal(member.PeerURLs, urls.StringSlice()) {
				member.Name, members[member.ID] = name, member
				if name == c.Name {
					self = member.ID
				}
			}
		}
	}
	if len(members) != len(peers) || len(members) != len(cluster.Members()) || self == 0 {
		return nil, fmt.Errorf("%w: %s", errPeerLags, cluster.PeerURLs())
	}
	metadata, err := proto.Marshal(&pb.Metadata{NodeID: new(uint64(self)), ClusterID: new(uint64(cluster.ID()))})
	if err != nil {
		return nil, err
	}
	if err := fileutil.TouchDirAll(c.GetLogger(), datadir.ToMemberDir(c.Dir)); err != nil {
		return nil, err
	}
	log, err := wal.Create(c.GetLogger(), datadir.ToWALDir(c.Dir), metadata)
	if err != nil {
		return nil, err
	}
	return members, log.Close()
}

// introduce tells a server that joins, and has yet to start, who the members are. As after
// etcd's own way of joining, it has them only in memory until its log or a snapshot brings them.
func introduce(server *etcdserver.EtcdServer, members map[types.ID]*membership.Member) {
	cluster, stored := server.Cluster().(*membership.RaftCluster), schema.NewMembershipBackend(server.Logger(), server.Backend())
	transport := *raftField[rafthttp.Transporter](server, "transport")
	for id, member := range members {
		if id != server.MemberID() {
			transport.AddRemote(id, member.PeerURLs)
			transport.AddPeer(id, member.PeerURLs)
		}
	}
	cluster.SetBackend(givenMembers{stored, members})
	cluster.UnsafeLoad()
	cluster.SetBackend(stored)
}

type givenMembers struct {
	membership.MembershipBackend
	members map[types.ID]*membership.Member
}

func (g givenMembers) MustReadMembersFromBackend() (map[types.ID]*membership.Member, map[types.ID]bool) {
	return g.members, map[types.ID]bool{}
}
