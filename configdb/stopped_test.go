package configdb_test

import (
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
)

// After a switch-over the writes go to another log. A replica that was left running at the source must not look idle.
func TestAReplicaOfAStoppedLogSendsItsClientsAway(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, log := testContext(t), newLog(t, bubbletest.Start(t).Client())
		db, endpoint := serveDB(t, log, configdb.Config{})
		c := connect(t, endpoint)
		must(c.Put(ctx, "role", "admin"))(t)
		watch := c.Watch(clientv3.WithRequireLeader(ctx), "role", clientv3.WithCreatedNotify())
		require.True(t, (<-watch).Created)

		must(log.Stop(ctx))(t)
		_, err := pb.NewKVClient(c.ActiveConnection()).Range(ctx, &pb.RangeRequest{Key: []byte("role")})
		require.Equal(t, codes.Unavailable, status.Code(err))
		ended := <-watch
		require.ErrorIs(t, ended.Err(), rpctypes.ErrNoLeader)
		health := httptest.NewRecorder()
		must(db.NewHandler())(t).ServeHTTP(health, httptest.NewRequest("GET", "/health", nil))
		require.Contains(t, health.Body.String(), "log is stopped")

		must(log.ResetFence(ctx, must(log.Bounds(ctx))(t).Generation, 0))(t)
		awaitHealth(t, c, grpc_health_v1.HealthCheckResponse_SERVING)
		must(c.Put(ctx, "role", "nobody"))(t)
	})
}
