package configdb

import (
	"context"
	"fmt"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/api/v3/version"
)

type maintenanceServer struct {
	pb.UnimplementedMaintenanceServer
	db *DB
}

func (db *DB) header() *pb.ResponseHeader {
	return &pb.ResponseHeader{ClusterId: db.clusterID, MemberId: db.memberID, RaftTerm: 1, Revision: db.store.Stats().Revision}
}

// Status calls every replica that reaches the log the leader, since each takes writes,
// and gives its position in the log as the Raft index.
func (s maintenanceServer) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	live, status := s.db.liveBytes(), s.db.Status()
	resp := &pb.StatusResponse{
		Header:           s.db.header(),
		Version:          version.Version,
		DbSize:           live + s.db.store.Stats().HistoryBytes,
		DbSizeInUse:      live,
		DbSizeQuota:      s.db.config.QuotaBytes,
		StorageVersion:   storageVersion,
		Leader:           s.db.memberID,
		RaftTerm:         1,
		RaftIndex:        status.Position,
		RaftAppliedIndex: status.Position,
	}
	if !s.db.contact.Load().inTouch {
		resp.Leader, resp.Errors = 0, append(resp.Errors, rpctypes.ErrNoLeader.Error())
	}
	if err := context.Cause(s.db.replica.Trust()); err != nil {
		resp.Errors = append(resp.Errors, err.Error())
	}
	for _, name := range slices.Sorted(maps.Keys(status.Diverged)) {
		resp.Errors = append(resp.Errors, fmt.Sprintf("differs from replica %s at position %d", name, status.Diverged[name]))
	}
	return resp, nil
}

// Alarm lists NOSPACE while the quota is reached, and CORRUPT while this replica's state
// is disputed. A replica that has outvoted another raises none, since an alarm fails
// etcdctl's health check.
func (s maintenanceServer) Alarm(ctx context.Context, req *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	if req.Action != pb.AlarmRequest_GET {
		return s.UnimplementedMaintenanceServer.Alarm(ctx, req)
	}
	resp := &pb.AlarmResponse{Header: s.db.header()}
	if s.db.Status().Disputed {
		resp.Alarms = []*pb.AlarmMember{{MemberID: s.db.memberID, Alarm: pb.AlarmType_CORRUPT}}
	}
	if s.db.full.Load() {
		resp.Alarms = append(resp.Alarms, &pb.AlarmMember{MemberID: s.db.memberID, Alarm: pb.AlarmType_NOSPACE})
	}
	return resp, nil
}

// Hash gives the low half of the replica's rolling checksum.
func (s maintenanceServer) Hash(ctx context.Context, _ *pb.HashRequest) (*pb.HashResponse, error) {
	return read(ctx, s.db, false, func() (*pb.HashResponse, error) {
		return &pb.HashResponse{Header: s.db.header(), Hash: uint32(s.db.Status().Checksum)}, nil
	})
}

// HashKV hashes the keys that were live at a revision.
func (s maintenanceServer) HashKV(ctx context.Context, req *pb.HashKVRequest) (*pb.HashKVResponse, error) {
	return read(ctx, s.db, false, func() (*pb.HashKVResponse, error) { return s.db.store.Hash(req.Revision) })
}
