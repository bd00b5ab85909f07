package main

import (
	"context"
	"io"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
)

func newTestWorker() *Worker {
	return &Worker{keys: [][]byte{[]byte("k")}, modified: make([]atomic.Int64, 1)}
}

// scripted is a watch that reports some versions of a key, and ends.
type scripted struct {
	pb.Watch_WatchClient
	versions []int64
}

func (s *scripted) Recv() (*pb.WatchResponse, error) {
	if len(s.versions) == 0 {
		return nil, io.EOF
	}
	event := &mvccpb.Event{Kv: &mvccpb.KeyValue{Version: s.versions[0]}}
	s.versions = s.versions[1:]
	return &pb.WatchResponse{Header: &pb.ResponseHeader{}, Events: []*mvccpb.Event{event}}, nil
}

func TestServiceNoticesAGapOrARepeat(t *testing.T) {
	s := &service{Worker: newTestWorker()}
	s.follow(&scripted{versions: []int64{1, 2, 4, 5, 5, 6}})
	require.EqualValues(t, 2, s.meter.take().MissedEvents)
}

func TestReadIsStaleIfItsRevisionOrItsKeyIs(t *testing.T) {
	var revision, modified int64
	conn, err := dial("nowhere", grpc.WithUnaryInterceptor(func(_ context.Context, _ string, _, reply any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
		resp := reply.(*pb.RangeResponse)
		resp.Header, resp.Kvs = &pb.ResponseHeader{Revision: revision}, []*mvccpb.KeyValue{{ModRevision: modified}}
		return nil
	}))
	require.NoError(t, err)
	defer conn.Close()

	w := newTestWorker()
	for _, read := range []struct{ revision, modified, stale int64 }{{9, 5, 0}, {9, 5, 0}, {8, 5, 1}, {10, 4, 1}} {
		revision, modified = read.revision, read.modified
		_, err := w.get(conn, 0)
		require.NoError(t, err)
		require.Equal(t, read.stale, w.meter.take().StaleReads)
	}
}
