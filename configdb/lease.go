package configdb

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
)

// The bounds of a TTL in seconds, which are those of etcd with its default timeouts.
const (
	minTTL = 2
	maxTTL = 9_000_000_000
)

// maxRenewals is how many renewals of one stream may be on their way through the log.
const maxRenewals = 256

type leaseServer struct {
	pb.UnimplementedLeaseServer
	db *DB
}

func (s leaseServer) LeaseGrant(ctx context.Context, req *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	if req.TTL > maxTTL {
		return nil, rpctypes.ErrGRPCLeaseTTLTooLarge
	}
	grant := &pb.LeaseGrantRequest{ID: req.ID, TTL: max(req.TTL, minTTL)}
	if grant.ID == 0 {
		grant.ID = 1 + rand.Int64N(math.MaxInt64)
	}
	return propose[*pb.LeaseGrantResponse](ctx, s.db, opGrant, grant)
}

func (s leaseServer) LeaseRevoke(ctx context.Context, req *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	return propose[*pb.LeaseRevokeResponse](ctx, s.db, opRevoke, req)
}

// LeaseKeepAlive sends each renewal through the log, since every replica watches
// every lease. It answers in the order asked.
func (s leaseServer) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	contact := s.db.contact.Load()
	if err := s.db.requireLeader(stream.Context()); err != nil {
		return err
	}
	open, abandon := context.WithCancel(stream.Context())
	defer abandon()
	renewals, ctx := errgroup.WithContext(open)
	renewals.SetLimit(maxRenewals)
	requests, ended := receive(stream)
	answered := make(chan struct{})
	close(answered)
	for {
		select {
		case req := <-requests:
			previous, this := answered, make(chan struct{})
			answered = this
			renewals.Go(func() error {
				defer close(this)
				resp, err := propose[*pb.LeaseKeepAliveResponse](ctx, s.db, opRenew, req)
				<-previous
				if err != nil {
					return cmp.Or(s.db.requireLeader(ctx), err)
				}
				return stream.Send(resp)
			})
		case err := <-ended:
			if errors.Is(err, io.EOF) {
				return renewals.Wait()
			}
			renewals.Wait()
			return err
		case <-ctx.Done():
			return renewals.Wait()
		case <-contact.Done():
			contact = s.db.contact.Load()
			if !contact.inTouch {
				abandon()
				renewals.Wait()
				return cmp.Or(s.db.requireLeader(stream.Context()), errCutOff)
			}
		case <-s.db.Done():
			return cmp.Or(renewals.Wait(), rpctypes.ErrGRPCStopped)
		}
	}
}

func (s leaseServer) LeaseTimeToLive(ctx context.Context, req *pb.LeaseTimeToLiveRequest) (*pb.LeaseTimeToLiveResponse, error) {
	var keys int64
	if req.Keys {
		keys = s.db.store.Attached(req.ID)
	}
	return read(ctx, s.db, false, inTurn(ctx, s.db, keys, func() (*pb.LeaseTimeToLiveResponse, error) { return s.db.store.TimeToLive(req), nil }))
}

func (s leaseServer) LeaseLeases(ctx context.Context, _ *pb.LeaseLeasesRequest) (*pb.LeaseLeasesResponse, error) {
	return read(ctx, s.db, false, inTurn(ctx, s.db, s.db.store.Stats().Leases, func() (*pb.LeaseLeasesResponse, error) { return s.db.store.Leases(), nil }))
}
