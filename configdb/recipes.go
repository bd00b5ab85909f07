package configdb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
)

// The Lock and Election services are two faces of one [queue].

type lockServer struct {
	v3lockpb.UnimplementedLockServer
	db *DB
}

func (s lockServer) Lock(ctx context.Context, req *v3lockpb.LockRequest) (*v3lockpb.LockResponse, error) {
	// An Unlock has only the key to say which grant it means, so no key is used twice. A Resign has the key's revision.
	own, header, err := s.db.queue(req.Name).acquire(ctx, req.Lease, fmt.Sprintf("%c%016x", tagMark, rand.Uint64()), nil)
	if err != nil {
		return nil, err
	}
	return &v3lockpb.LockResponse{Header: header, Key: own.Key}, nil
}

func (s lockServer) Unlock(ctx context.Context, req *v3lockpb.UnlockRequest) (*v3lockpb.UnlockResponse, error) {
	header, err := s.db.release(ctx, req.Key, func(*mvccpb.KeyValue) bool { return true })
	if err != nil {
		return nil, err
	}
	return &v3lockpb.UnlockResponse{Header: header}, nil
}

type electionServer struct {
	v3electionpb.UnimplementedElectionServer
	db *DB
}

func (s electionServer) Campaign(ctx context.Context, req *v3electionpb.CampaignRequest) (*v3electionpb.CampaignResponse, error) {
	own, header, err := s.db.queue(req.Name).acquire(ctx, req.Lease, "", req.Value)
	if err != nil {
		return nil, err
	}
	return &v3electionpb.CampaignResponse{Header: header, Leader: &v3electionpb.LeaderKey{Name: req.Name, Key: own.Key, Rev: own.CreateRevision, Lease: own.Lease}}, nil
}

func (s electionServer) Proclaim(ctx context.Context, req *v3electionpb.ProclaimRequest) (*v3electionpb.ProclaimResponse, error) {
	if req.Leader == nil {
		return nil, v3election.ErrMissingLeaderKey
	}
	lease, err := s.db.leaseOrNew(ctx, req.Leader.Lease)
	if err != nil {
		return nil, err
	}
	resp, err := kvServer{db: s.db}.Txn(ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{createdAt(req.Leader.Key, req.Leader.Rev)},
		Success: []*pb.RequestOp{putOp(req.Leader.Key, req.Value, lease)},
	})
	if err != nil {
		return nil, err
	} else if !resp.Succeeded {
		return nil, concurrency.ErrElectionNotLeader
	}
	return &v3electionpb.ProclaimResponse{Header: resp.Header}, nil
}

func (s electionServer) Resign(ctx context.Context, req *v3electionpb.ResignRequest) (*v3electionpb.ResignResponse, error) {
	if req.Leader == nil {
		return nil, v3election.ErrMissingLeaderKey
	}
	header, err := s.db.release(ctx, req.Leader.Key, func(kv *mvccpb.KeyValue) bool { return kv.CreateRevision == req.Leader.Rev })
	if err = cmp.Or(err, s.db.checkUnmoved(req.Leader.Key, req.Leader.Rev)); err != nil {
		return nil, err
	}
	return &v3electionpb.ResignResponse{Header: header}, nil
}

func (s electionServer) Leader(ctx context.Context, req *v3electionpb.LeaderRequest) (*v3electionpb.LeaderResponse, error) {
	resp, err := kvServer{db: s.db}.Range(ctx, s.db.queue(req.Name).first())
	if err != nil {
		return nil, err
	} else if len(resp.Kvs) == 0 {
		return nil, concurrency.ErrElectionNoLeader
	}
	return &v3electionpb.LeaderResponse{Header: resp.Header, Kv: resp.Kvs[0]}, nil
}

// Observe sends the leader's value and each that it proclaims, and then goes on with whoever leads once it has gone.
func (s electionServer) Observe(req *v3electionpb.LeaderRequest, stream v3electionpb.Election_ObserveServer) error {
	ctx, q := stream.Context(), s.db.queue(req.Name)
	for {
		resp, err := kvServer{db: s.db}.Range(ctx, q.first())
		if err != nil {
			return cmp.Or(s.db.requireLeader(ctx), err)
		}
		watch := &pb.WatchCreateRequest{Key: q.prefix, RangeEnd: q.end, StartRevision: resp.Header.Revision + 1}
		var leader []byte
		if len(resp.Kvs) > 0 {
			leader = resp.Kvs[0].Key
			watch.Key, watch.RangeEnd = leader, nil
			if err := stream.Send(&v3electionpb.LeaderResponse{Header: resp.Header, Kv: resp.Kvs[0]}); err != nil {
				return err
			}
		}
		err = s.db.follow(ctx, func(event *mvccpb.Event) error {
			if leader == nil { // The queue was empty, so the first to join it leads.
				leader = event.Kv.Key
			}
			if string(event.Kv.Key) != string(leader) {
				return nil
			} else if event.Type == mvccpb.Event_DELETE {
				return errLookAgain
			}
			news := &v3electionpb.LeaderResponse{Header: &pb.ResponseHeader{Revision: event.Kv.ModRevision}, Kv: event.Kv}
			s.db.sign(news)
			return stream.Send(news)
		}, watch)
		if !errors.Is(err, errLookAgain) {
			return err
		}
	}
}

// sessionTTL is that of the lease which etcd grants to a caller that names none.
const sessionTTL = 60

func (db *DB) leaseOrNew(ctx context.Context, lease int64) (int64, error) {
	if lease != 0 {
		return lease, nil
	}
	resp, err := leaseServer{db: db}.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: sessionTTL})
	return resp.GetID(), err
}

func (db *DB) queue(name []byte) queue {
	return queue{db: db, prefix: fmt.Appendf(nil, "%s/", name), end: fmt.Appendf(nil, "%s%c", name, '/'+1)}
}
