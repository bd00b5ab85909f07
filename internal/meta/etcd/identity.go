package etcd

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// An address does not say whose member listens there. After a restore, or once the initial members have
// come back on empty disks, another cluster has the same addresses and the same certificates. So a client of
// an embedded cluster names it in each request, which a member of any other refuses before it acts,
// and believes only the answers that carry that cluster's ID.

// clusterHeader is the gRPC header in which a request names the cluster that it is meant for.
const clusterHeader = "switchyard-etcd-cluster"

// An Identity tells one etcd cluster from all others. It is safe for concurrent use. A nil one takes any cluster.
type Identity struct {
	// cluster is its ID, or zero until it has been found to have one of the members.
	cluster atomic.Uint64

	initialID func(Membership) uint64

	mu      sync.Mutex
	members []uint64
}

// NewIdentity is that of the cluster in which those memberships are or have been. The ID of an initial member
// may be zero in them, and initialID then works it out.
func NewIdentity(memberships []Membership, initialID func(Membership) uint64) *Identity {
	id := &Identity{initialID: initialID}
	id.recognize(memberships)
	return id
}

// recognize takes note of more memberships, since all the earlier ones may have been removed.
func (id *Identity) recognize(memberships []Membership) {
	if id == nil || id.cluster.Load() != 0 {
		return
	}
	id.mu.Lock()
	defer id.mu.Unlock()
	for _, s := range memberships {
		if s.ID == 0 { // An initial member, whose ID follows from its address and the token.
			s.ID = id.initialID(s)
		}
		if !slices.Contains(id.members, s.ID) {
			id.members = append(id.members, s.ID)
		}
	}
}

// address returns the context for a request to the cluster. It fails unless that has been found, behind r if not before.
func (id *Identity) address(ctx context.Context, r *route) (context.Context, error) {
	if id == nil {
		return ctx, nil
	}
	if id.cluster.Load() == 0 {
		list, err := r.cluster.MemberList(ctx, &pb.MemberListRequest{})
		if err != nil {
			return nil, err
		}
		id.mu.Lock()
		ours := slices.ContainsFunc(list.Members, func(m *pb.Member) bool { return slices.Contains(id.members, m.ID) })
		id.mu.Unlock()
		if !ours {
			return nil, errForeign(r.endpoint)
		}
		id.cluster.CompareAndSwap(0, list.Header.ClusterId)
	}
	return metadata.AppendToOutgoingContext(ctx, clusterHeader, strconv.FormatUint(id.cluster.Load(), 16)), nil
}

// check fails if an answer that came by way of r is another cluster's.
func (id *Identity) check(r *route, header *pb.ResponseHeader) error {
	if id != nil && header.GetClusterId() != id.cluster.Load() {
		return errForeign(r.endpoint)
	}
	return nil
}

// CheckAddressee fails if a request that reached the member at endpoint is meant for another cluster than its own. One from etcdctl names none.
func CheckAddressee(ctx context.Context, cluster uint64, endpoint string) error {
	named := metadata.ValueFromIncomingContext(ctx, clusterHeader)
	if len(named) > 0 && named[0] != strconv.FormatUint(cluster, 16) {
		return status.Error(codes.FailedPrecondition, errForeign(endpoint).Error())
	}
	return nil
}

func errForeign(endpoint string) error {
	return fmt.Errorf("%s is a member of another etcd cluster", endpoint)
}
