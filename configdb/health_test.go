package configdb_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

// A cable carries a client's connections. While it is locked, nothing arrives.
type cable struct{ gate }

type cableConn struct {
	net.Conn
	cable *cable
}

func (c cableConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.cable.pass()
	return n, err
}

func (c *cable) option() client.Option {
	return client.WithDialOptions(grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := bubbletest.Dial(ctx, address)
		return cableConn{conn, c}, err
	}))
}

func awaitHealth(t *testing.T, c *clientv3.Client, want grpc_health_v1.HealthCheckResponse_ServingStatus) {
	t.Helper()
	require.Eventually(t, func() bool {
		resp, _ := grpc_health_v1.NewHealthClient(c.ActiveConnection()).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		return resp.GetStatus() == want
	}, testTimeout, 10*time.Millisecond)
}

// Kubernetes watches WithRequireLeader. If the replica kept such a watch open while it
// heard nothing from the log, the API server would go on serving stale roles.
func TestACutOffReplicaHasNoLeader(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, cluster, link := testContext(t), bubbletest.Start(t), new(cable)
		log := newLog(t, cluster.Client())
		healthy, endpoint := serve(t, log, configdb.Config{}), serve(t, cluster.Client(link.option()).Log(log.Name()), configdb.Config{LogTimeout: time.Second})
		c, strict := connect(t, endpoint), clientv3.WithRequireLeader(ctx)
		put := must(c.Put(ctx, "role", "admin"))(t)
		awaitHealth(t, c, grpc_health_v1.HealthCheckResponse_SERVING)
		watch := c.Watch(strict, "role", clientv3.WithCreatedNotify())
		require.True(t, (<-watch).Created)
		roaming := connect(t, endpoint)
		lenient := roaming.Watch(ctx, "role", clientv3.WithRev(put.Header.Revision+1), clientv3.WithCreatedNotify())
		require.True(t, (<-lenient).Created)
		roaming.SetEndpoints(endpoint, healthy)
		renewals := must(pb.NewLeaseClient(c.ActiveConnection()).LeaseKeepAlive(strict))(t)

		link.Lock()
		mend := sync.OnceFunc(link.Unlock)
		defer mend()
		require.NoError(t, renewals.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
		must(connect(t, healthy).Put(ctx, "role", "nobody"))(t)

		resp := <-watch
		require.ErrorIs(t, resp.Err(), rpctypes.ErrNoLeader)
		_, err := renewals.Recv()
		require.ErrorIs(t, rpctypes.Error(err), rpctypes.ErrNoLeader)
		require.Equal(t, "nobody", string((<-lenient).Events[0].Kv.Value), "a watch that asks for no leader moves to another replica")
		awaitHealth(t, c, grpc_health_v1.HealthCheckResponse_NOT_SERVING)
		report := must(c.Status(ctx, endpoint))(t)
		require.Zero(t, report.Leader)
		require.Contains(t, report.Errors, rpctypes.ErrNoLeader.Error())

		kv := pb.NewKVClient(c.ActiveConnection())
		_, err = kv.Range(strict, &pb.RangeRequest{Key: []byte("role"), Serializable: true})
		require.ErrorIs(t, rpctypes.Error(err), rpctypes.ErrNoLeader)
		_, err = kv.Put(strict, &pb.PutRequest{Key: []byte("role")})
		require.ErrorIs(t, rpctypes.Error(err), rpctypes.ErrNoLeader)
		resp = <-c.Watch(strict, "role")
		require.ErrorIs(t, resp.Err(), rpctypes.ErrNoLeader)
		require.Equal(t, "admin", string(must(c.Get(ctx, "role", clientv3.WithSerializable()))(t).Kvs[0].Value))
		_, err = must(pb.NewWatchClient(c.ActiveConnection()).Watch(ctx))(t).Recv()
		require.Equal(t, codes.Unavailable, status.Code(err), "a watch that is opened meanwhile does not stay silent for good")

		mend()
		awaitHealth(t, c, grpc_health_v1.HealthCheckResponse_SERVING)
		resp = <-c.Watch(strict, "role", clientv3.WithRev(put.Header.Revision+1))
		require.Equal(t, "nobody", string(resp.Events[0].Kv.Value))
	})
}

// kube-apiserver takes its endpoints in turn, and asks for a leader only on its watches. A
// replica that kept its calls while it was cut off made a third of them hang for a minute.
func TestCallsLeaveAReplicaThatIsCutOff(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, cluster, link := testContext(t), bubbletest.Start(t), new(cable)
		log := newLog(t, cluster.Client())
		healthy := serve(t, log, configdb.Config{LogTimeout: testTimeout})
		endpoint := serve(t, cluster.Client(link.option()).Log(log.Name()), configdb.Config{LogTimeout: time.Second})
		alone := connect(t, endpoint)

		link.Lock()
		mend := sync.OnceFunc(link.Unlock)
		defer mend()
		_, err := pb.NewKVClient(alone.ActiveConnection()).Put(ctx, &pb.PutRequest{Key: []byte("under way")})
		require.Equal(t, codes.Unavailable, status.Code(err), err)
		awaitHealth(t, alone, grpc_health_v1.HealthCheckResponse_NOT_SERVING)

		both := connect(t, endpoint)
		both.SetEndpoints(endpoint, healthy)
		const puts = 6
		for version := range int64(puts) {
			must(both.Put(ctx, "k", "v"))(t)
			require.Equal(t, version+1, must(both.Get(ctx, "k"))(t).Kvs[0].Version)
		}
		mend()
		awaitHealth(t, alone, grpc_health_v1.HealthCheckResponse_SERVING)
		require.Eventually(t, func() bool {
			_, err := alone.Put(ctx, "behind all that was refused", "")
			return err == nil
		}, testTimeout, time.Millisecond)
		require.EqualValues(t, puts, must(alone.Get(ctx, "k"))(t).Kvs[0].Version, "a refused put is never applied")
	})
}

// A slowStore lists nothing while its cable is locked.
type slowStore struct {
	blob.Store
	*cable
}

func (s slowStore) List(ctx context.Context, prefix string) ([]blob.Object, error) {
	s.pass()
	return s.Store.List(ctx, prefix)
}

// To restore 16 GB takes minutes, in which the replica does reach the log.
func TestCallsLeaveAReplicaThatIsRestoring(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, log, store := testContext(t), newLog(t, bubbletest.Start(t).Client()), slowStore{blob.Directory(t.TempDir()), new(cable)}
		endpoint := serve(t, log, configdb.Config{LogTimeout: testTimeout, Replica: replica.Config{Snapshots: store}})
		c := connect(t, endpoint)
		must(c.Put(ctx, "skipped", "v"))(t)

		consentToAll(t, log)
		store.Lock()
		defer store.Unlock()
		must(replica.Skip(ctx, log, 0, must(log.Tail(ctx))(t)))(t)
		awaitHealth(t, c, grpc_health_v1.HealthCheckResponse_NOT_SERVING)
		c.SetEndpoints(endpoint, serve(t, log, configdb.Config{LogTimeout: testTimeout}))
		for version := range int64(4) {
			must(c.Put(ctx, "k", "v"))(t)
			require.Equal(t, version+1, must(c.Get(ctx, "k"))(t).Kvs[0].Version)
			must(c.Get(ctx, "k"))(t) // so that puts and gets both come to each endpoint
		}
	})
}
