package configdb

import (
	"context"
	"net"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"

	"github.com/switchyard-log/switchyard/internal/harness/randtest"
)

type largeAnswers struct{ pb.UnimplementedKVServer }

func (largeAnswers) Range(context.Context, *pb.RangeRequest) (*pb.RangeResponse, error) {
	return &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Value: make([]byte, smallAnswer)}}}, nil
}

// gRPC drops an answer without freeing it if the call is cancelled just as the answer is queued.
func TestCancelledCallsKeepNoRoomWhileTheirConnectionLasts(t *testing.T) {
	db := new(DB)
	db.answerRoom.quota.Size = minRoom
	server := grpc.NewServer(grpc.ForceServerCodecV2(answerCodec{encoding.GetCodecV2("proto")}), grpc.StatsHandler(connectionLives{}), grpc.UnaryInterceptor(db.boundUnary))
	pb.RegisterKVServer(server, &largeAnswers{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go server.Serve(listener)
	defer server.Stop()
	conn, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()

	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			for range 2000 {
				ctx, cancel := context.WithCancel(t.Context())
				time.AfterFunc(randtest.N(300*time.Microsecond), cancel)
				_, _ = pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{})
			}
		})
	}
	callers.Wait()
	awaitNoRoomTaken(t, db)
}

func awaitNoRoomTaken(t *testing.T, db *DB) {
	t.Helper()
	require.Eventually(t, func() bool {
		runtime.GC()
		db.answerRoom.mu.Lock()
		defer db.answerRoom.mu.Unlock()
		return db.answerRoom.quota.InUse() == 0
	}, 20*time.Second, 100*time.Millisecond, "room that no answer needs is still taken")
}

// gRPC recycles its buffer objects, and an idle connection still points to that of the last frame that it read.
func TestADroppedAnswerKeepsNoRoomWhilePointersToFreedBuffersLast(t *testing.T) {
	db := new(DB)
	db.answerRoom.quota.Size = minRoom
	call, stale := connectionLives{}.TagConn(t.Context(), nil), make([]mem.Buffer, 100)
	for i := range stale {
		stale[i] = mem.Copy(make([]byte, smallAnswer), mem.DefaultBufferPool())
		stale[i].Free()
		answer, _ := largeAnswers{}.Range(call, nil)
		held, err := db.withRoom(call, answer, 0)
		require.NoError(t, err)
		_, err = answerCodec{}.Marshal(held)
		require.NoError(t, err)
	}
	awaitNoRoomTaken(t, db)
	runtime.KeepAlive(stale)
}
