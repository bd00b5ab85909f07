package etcd_test

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// sharedEtcd is empty, and fails the test if it is asked about another program's keys.
type sharedEtcd struct {
	pb.UnimplementedKVServer
	t *testing.T
}

func (s sharedEtcd) check(key []byte) {
	assert.True(s.t, key == nil || strings.HasPrefix(string(key), "ours/"), "the key %q is outside the prefix", key)
}

func (s sharedEtcd) Range(_ context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	s.check(r.Key)
	return &pb.RangeResponse{Header: &pb.ResponseHeader{}}, nil
}

func (s sharedEtcd) Txn(_ context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	for _, condition := range r.Compare {
		s.check(condition.Key)
	}
	for _, op := range r.Success {
		s.check(op.GetRequestRange().GetKey())
		s.check(op.GetRequestDeleteRange().GetKey())
	}
	return &pb.TxnResponse{Header: &pb.ResponseHeader{}}, nil
}

func TestProbesAndChecksStayInsideThePrefix(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(grpc.WaitForHandlers(true))
	pb.RegisterKVServer(server, sharedEtcd{t: t})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	kv, err := etcd.NewKV(nil, []string{listener.Addr().String()}, "ours/", nil)
	require.NoError(t, err)
	defer kv.Close()
	require.Eventually(t, func() bool { return kv.CheckSettings(t.Context()) == nil }, time.Minute, time.Millisecond)
}
