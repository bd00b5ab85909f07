package embedded

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A checksum shows a damaged value, but not a key that is missing, a count that is short, or a condition that only this member
// finds false. So a member that may be damaged votes, and leaves the answers to the others. It still serves
// serializable reads, which are for when it has the last copy.

// Withhold says whether the member refuses transactions and linearizable reads.
func (m *Member) Withhold(withheld bool) {
	m.withholding.Lock()
	defer m.withholding.Unlock()
	m.withheld.Store(withheld)
}

// Pass ends the withholding after a check that found nothing, unless damage has turned up since, as in a database that the leader sent.
func (m *Member) Pass() {
	m.withholding.Lock()
	defer m.withholding.Unlock()
	if m.damage.Load() == nil {
		m.withheld.Store(false)
	}
}

// checkFirst ends the withholding with which a member starts, unless its database is damaged.
func (m *Member) checkFirst() {
	if damage, err := m.findDamage(m.stopping, m.config.CheckFirst, false); damage == nil && err == nil {
		m.Pass()
	}
}

func (m *Member) admit(request any) error {
	refused := false
	switch r := request.(type) {
	case *pb.TxnRequest:
		refused = true
	case *pb.RangeRequest:
		refused = !r.Serializable
	}
	if refused && m.withheld.Load() {
		return status.Errorf(codes.Unavailable, "the database of the etcd member on %s is damaged, or is being checked", m.config.Name)
	}
	return nil
}

// admitting is a member's KV service for its own process, whose calls pass no interceptor.
type admitting struct {
	pb.KVServer
	member *Member
}

func (a admitting) Range(ctx context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	if err := a.member.admit(r); err != nil {
		return nil, err
	}
	return a.KVServer.Range(ctx, r)
}

func (a admitting) Txn(ctx context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	if err := a.member.admit(r); err != nil {
		return nil, err
	}
	return a.KVServer.Txn(ctx, r)
}
