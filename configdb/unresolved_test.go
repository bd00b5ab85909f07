package configdb

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

// newDatabase returns a function that starts one more replica of it.
func newDatabase(ctx context.Context, t *testing.T) func() (*DB, *clientv3.Client) {
	cluster := bubbletest.Start(t).Client()
	require.NoError(t, cluster.CreateLog(ctx, "config", nil))
	return func() (*DB, *clientv3.Client) {
		db, err := Start(ctx, Config{Replica: replica.Config{Log: cluster.Log("config"), ReportInterval: 50 * time.Millisecond, Logger: slog.New(slog.NewTextHandler(t.Output(), nil))}})
		require.NoError(t, err)
		listener := bubbletest.Listen(t)
		server := db.NewServer()
		go server.Serve(listener)
		c, err := clientv3.New(clientv3.Config{Endpoints: []string{listener.Addr().String()}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithContextDialer(bubbletest.Dial)}})
		require.NoError(t, err)
		t.Cleanup(func() { c.Close(); server.Stop(); db.Close() })
		return db, c
	}
}

// flipABit makes one replica's state wrong.
func flipABit(t *testing.T, db *DB) {
	run := db.store.NewRun()
	_, err := run.Put(&pb.PutRequest{Key: []byte("k"), Value: []byte("a flipped bit")}, false)
	run.End()
	require.NoError(t, err)
}

func TestTwoReplicasThatDisagreeServeNothingUntilAThirdComes(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		start := newDatabase(ctx, t)
		rightDB, right := start()
		wrongDB, wrong := start()
		watch := wrong.Watch(ctx, "other", clientv3.WithCreatedNotify())
		<-watch
		flipABit(t, wrongDB)
		_, err := replica.Submit(ctx, rightDB.config.Replica.Log, expiryOf(nil)) // Any command calls for a check.
		require.NoError(t, err)

		resp := <-watch
		require.ErrorIs(t, resp.Err(), rpctypes.ErrCompacted, "the watcher must list again, for it may have been sent wrong events")
		for db, c := range map[*DB]*clientv3.Client{rightDB: right, wrongDB: wrong} {
			require.Eventually(t, func() bool { return db.unhealthy() == replica.ErrTied.Error() }, time.Minute, time.Millisecond)
			conn, err := grpc.NewClient(c.Endpoints()[0], grpc.WithContextDialer(bubbletest.Dial), grpc.WithTransportCredentials(insecure.NewCredentials())) // etcd's client would repeat each refused call 100 times.
			require.NoError(t, err)
			t.Cleanup(func() { conn.Close() })
			kv := pb.NewKVClient(conn)
			for _, serializable := range []bool{false, true} {
				_, err = kv.Range(ctx, &pb.RangeRequest{Key: []byte("k"), Serializable: serializable})
				require.Equal(t, codes.Unavailable, status.Code(err))
			}
			_, err = kv.Put(ctx, &pb.PutRequest{Key: []byte("k")})
			require.Equal(t, codes.Unavailable, status.Code(err))
		}

		start()
		require.Eventually(t, func() bool { return rightDB.unhealthy() == "" && wrongDB.unhealthy() == replica.ErrDiverged.Error() }, time.Minute, time.Millisecond)
		found, err := right.Get(ctx, "k")
		require.NoError(t, err)
		require.Empty(t, found.Kvs)
	})
}

func TestAnOutvotedReplicaServesNothing(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		start := newDatabase(ctx, t)
		_, right := start()
		start()
		db, wrong := start()
		watch := wrong.Watch(ctx, "other", clientv3.WithCreatedNotify())
		<-watch

		flipABit(t, db)
		_, err := right.Put(ctx, "later", "v")
		require.NoError(t, err)

		resp := <-watch
		require.ErrorIs(t, resp.Err(), rpctypes.ErrCompacted, "the watcher must list again, for it may have been sent wrong events")
		conn := wrong.ActiveConnection()
		for _, serializable := range []bool{false, true} {
			_, err = pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte("k"), Serializable: serializable})
			require.ErrorContains(t, err, replica.ErrDiverged.Error())
		}
		_, err = pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte("k")})
		require.ErrorContains(t, err, replica.ErrDiverged.Error())
		stream, err := pb.NewWatchClient(conn).Watch(ctx)
		require.NoError(t, err)
		_, err = stream.Recv()
		require.ErrorContains(t, err, replica.ErrDiverged.Error())
		require.Eventually(t, func() bool {
			resp, _ := grpc_health_v1.NewHealthClient(conn).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
			return resp.GetStatus() == grpc_health_v1.HealthCheckResponse_NOT_SERVING
		}, time.Minute, 10*time.Millisecond)

		for c, want := range map[*clientv3.Client]int{wrong: 1, right: 0} {
			require.Eventually(t, func() bool {
				alarms, err := c.AlarmList(ctx)
				return err == nil && len(alarms.Alarms) == want
			}, time.Minute, 10*time.Millisecond)
		}
	})
}
