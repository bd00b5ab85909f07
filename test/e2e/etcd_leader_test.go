package e2e

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// etcdLeader waits until some node's member leads the etcd protocol, by its own word.
func (c *cluster) etcdLeader(t *testing.T) *localcluster.Process {
	t.Helper()
	leads := func(p *localcluster.Process) bool {
		conn := must(grpc.NewClient(port(p, 6), grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
		defer conn.Close()
		status, err := pb.NewMaintenanceClient(conn).Status(bounded(t), &pb.StatusRequest{})
		return err == nil && status.Leader == status.Header.MemberId
	}
	var at int
	await(t, "the etcd protocol has a leader", func() bool { at = slices.IndexFunc(c.Nodes(), leads); return at >= 0 })
	return c.Nodes()[at]
}
