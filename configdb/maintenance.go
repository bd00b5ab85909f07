package configdb

import (
	"context"
	"fmt"
	"maps"
	"runtime/debug"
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

// leader is the first of the members. It has no part to play, but etcd's tools expect
// all the members that reach the log to name the same one.
func (db *DB) leader() uint64 {
	if members := db.store.Members(); len(members) > 0 {
		return members[0].ID
	}
	return db.memberID
}

// Status gives the replica's position in the log as the Raft index.
func (s maintenanceServer) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	live, status := s.db.liveBytes(), s.db.Status()
	resp := &pb.StatusResponse{
		Header:           s.db.header(),
		Version:          version.Version,
		DbSize:           live + s.db.store.Stats().HistoryBytes,
		DbSizeInUse:      live,
		DbSizeQuota:      s.db.config.QuotaBytes,
		StorageVersion:   storageVersion,
		Leader:           s.db.leader(),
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
//
// Both end by themselves. etcd's runbooks disarm them all the same, so that succeeds, and
// an alarm whose cause is still there stays.
func (s maintenanceServer) Alarm(ctx context.Context, req *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	resp := &pb.AlarmResponse{Header: s.db.header()}
	switch req.Action {
	case pb.AlarmRequest_ACTIVATE:
		return s.UnimplementedMaintenanceServer.Alarm(ctx, req)
	case pb.AlarmRequest_DEACTIVATE:
		return resp, nil
	}
	if s.db.Status().Disputed {
		resp.Alarms = []*pb.AlarmMember{{MemberID: s.db.memberID, Alarm: pb.AlarmType_CORRUPT}}
	}
	if s.db.quota.alarmed() {
		resp.Alarms = append(resp.Alarms, &pb.AlarmMember{MemberID: s.db.memberID, Alarm: pb.AlarmType_NOSPACE})
	}
	return resp, nil
}

// Defragment gives the memory of compacted history back to the operating system now,
// which would otherwise happen within minutes. Requests go on meanwhile.
func (s maintenanceServer) Defragment(context.Context, *pb.DefragmentRequest) (*pb.DefragmentResponse, error) {
	s.db.prune()
	debug.FreeOSMemory()
	return &pb.DefragmentResponse{Header: s.db.header()}, nil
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
