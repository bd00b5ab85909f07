package configdb_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
)

func TestUnreadAnswersHaveAShareOfTheMemoryAndGiveItBack(t *testing.T) {
	t.Parallel()
	address := serve(t, newLog(t, startCluster(t)), configdb.Config{
		QuotaBytes: 64 << 20, LogTimeout: testTimeout, Principal: func(call context.Context) string { return metadata.ValueFromIncomingContext(call, "who")[0] },
	})
	dial := func() *grpc.ClientConn {
		conn := must(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10)))(t)
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	as := func(who string) context.Context { return metadata.AppendToOutgoingContext(testContext(t), "who", who) }
	kv, large := pb.NewKVClient(dial()), &pb.RangeRequest{Key: []byte("large"), Serializable: true}
	must(kv.Put(as("modest"), &pb.PutRequest{Key: large.Key, Value: make([]byte, 1<<20)}))(t)
	await := func(code codes.Code) {
		t.Helper()
		for ctx := as("greedy"); ; time.Sleep(50 * time.Millisecond) {
			if _, err := kv.Range(ctx, large); status.Code(err) == code {
				return
			}
			require.NoError(t, ctx.Err(), "the greedy reader never got %v", code)
		}
	}

	for _, end := range []string{"calls", "connection"} {
		conn := dial()
		calls, cancel := context.WithCancel(as("greedy"))
		defer cancel()
		for range 70 {
			stream := must(conn.NewStream(calls, &grpc.StreamDesc{}, pb.KV_Range_FullMethodName))(t)
			require.NoError(t, stream.SendMsg(large))
			must(stream.Header())(t) // The answer has begun, or been refused.
		}
		await(codes.Unavailable)
		must(kv.Range(as("modest"), large))(t)
		must(kv.Put(as("greedy"), &pb.PutRequest{Key: []byte("small")}))(t)
		if end == "calls" {
			cancel()
		} else {
			conn.Close()
		}
		await(codes.OK)
	}
	for range 70 { // More than a share, but each is read.
		must(kv.Range(as("modest"), large))(t)
	}
}

func TestATransactionCannotReadTheDatabaseThousandsOfTimes(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, c := testContext(t), connect(t, serve(t, newLog(t, bubbletest.Start(t).Client()), configdb.Config{LogTimeout: testTimeout}))
		kv := pb.NewKVClient(c.ActiveConnection())
		for _, key := range []string{"a", "b"} {
			must(kv.Put(ctx, &pb.PutRequest{Key: []byte(key), Value: make([]byte, 1<<20)}))(t)
		}
		reads := func(n int, req *pb.RangeRequest) []*pb.RequestOp {
			return slices.Repeat([]*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: req}}}, n)
		}
		_, err := kv.Txn(ctx, &pb.TxnRequest{Success: reads(128, &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("c")})})
		require.ErrorContains(t, err, "its answer is left out")
		must(kv.Txn(ctx, &pb.TxnRequest{Success: reads(128, &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("c"), KeysOnly: true})}))(t)

		nested := &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Success: reads(20, &pb.RangeRequest{Key: []byte("a")})}}}
		put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("last")}}}
		_, err = kv.Txn(ctx, &pb.TxnRequest{Success: append(slices.Repeat([]*pb.RequestOp{nested}, 20), put)})
		require.ErrorContains(t, err, "its answer is left out")
		require.Len(t, must(c.Get(ctx, "last"))(t).Kvs, 1, "the write, which every other replica has made")
	})
}
