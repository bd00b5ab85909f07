package configdb

import (
	"cmp"
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/switchyard-log/switchyard/configdb/internal/mvcc"
)

// leaveTimeout is how long Close waits to take the replica off the list of members.
const leaveTimeout = time.Second

// clusterServer lists the replicas that have a ClientURL. They join and leave by
// themselves. One that has crashed stays listed until it returns or is removed.
type clusterServer struct {
	pb.UnimplementedClusterServer
	db *DB
}

func (s clusterServer) MemberList(ctx context.Context, req *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	resp, err := read(ctx, s.db, !req.Linearizable, func() (*pb.MemberListResponse, error) {
		return &pb.MemberListResponse{Header: s.db.header(), Members: membersOf(s.db.store)}, nil
	})
	if err == nil && len(resp.Members) == 0 { // A client that syncs its endpoints would be left with none.
		return s.UnimplementedClusterServer.MemberList(ctx, req)
	}
	return resp, err
}

func (s clusterServer) MemberRemove(ctx context.Context, req *pb.MemberRemoveRequest) (*pb.MemberRemoveResponse, error) {
	return propose[*pb.MemberRemoveResponse](ctx, s.db, opRemoveMember, req)
}

func membersOf(store *mvcc.Store) (members []*pb.Member) {
	for _, m := range store.Members() {
		members = append(members, &pb.Member{ID: m.ID, Name: m.Name, ClientURLs: []string{m.URL}})
	}
	return members
}

// join puts the replica on the list, unless it is there: a loss or a slip may take it off.
func (db *DB) join(ctx context.Context) {
	self := mvcc.Member{ID: db.memberID, Name: cmp.Or(db.config.Replica.Name, db.config.ClientURL), URL: db.config.ClientURL}
	if !slices.ContainsFunc(db.store.Members(), func(m mvcc.Member) bool { return m.ID == self.ID }) {
		propose[*pb.MemberAddResponse](ctx, db, opAddMember, &pb.Member{ID: self.ID, Name: self.Name, ClientURLs: []string{self.URL}})
	}
}

func (db *DB) leave() {
	ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
	defer cancel()
	propose[*pb.MemberRemoveResponse](ctx, db, opRemoveMember, &pb.MemberRemoveRequest{ID: db.memberID})
}
