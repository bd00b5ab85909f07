package embedded

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/membershippb"
	"go.etcd.io/raft/v3"
	"google.golang.org/protobuf/proto"
)

// A forgetfulNode takes every proposal, and commits none.
type forgetfulNode struct {
	raft.Node
	proposed chan []byte
}

func (n forgetfulNode) Propose(_ context.Context, request []byte) error {
	n.proposed <- request
	return nil
}

func TestOnlyAnAnnouncementIsProposedAgainAndOnlyWhileEtcdWaitsForIt(t *testing.T) {
	for name, c := range map[string]struct {
		request *pb.InternalRaftRequest
		times   int
	}{
		"an announcement": {&pb.InternalRaftRequest{ClusterMemberAttrSet: &membershippb.ClusterMemberAttrSetRequest{Member_ID: 1}}, 3},
		"a transaction":   {&pb.InternalRaftRequest{Txn: &pb.TxnRequest{}}, 1},
		"an alarm":        {&pb.InternalRaftRequest{Alarm: &pb.AlarmRequest{}}, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			c.request.Header = &pb.RequestHeader{ID: 7}
			request, err := proto.Marshal(c.request)
			require.NoError(t, err)
			node := forgetfulNode{proposed: make(chan []byte, 1000)}
			waiting, stop := context.WithCancel(t.Context())
			require.NoError(t, (&gate{Node: node}).Propose(waiting, request))
			time.Sleep(announceEvery * 5 / 2)
			stop()
			time.Sleep(time.Minute)

			require.Len(t, node.proposed, c.times, name)
			for range c.times {
				require.Equal(t, request, <-node.proposed, name)
			}
		})
	}
}
