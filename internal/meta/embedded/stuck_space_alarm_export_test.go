package embedded

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// LowerQuota gives the members that start from now on another quota, until restore is called.
func LowerQuota(p etcd.Profile, bytes int64) (restore func()) {
	was := tunings[p].quota
	tunings[p].quota = bytes
	return func() { tunings[p].quota = was }
}

// RaiseSpaceAlarm does what the member with an ID does when it reaches its quota.
func (m *Member) RaiseSpaceAlarm(ctx context.Context, id uint64) error {
	_, err := m.server.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: id, Alarm: pb.AlarmType_NOSPACE})
	return err
}
