package configdb_test

import (
	"context"
	"fmt"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/replica"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

// vouchFor plays the operator in the background. The test fails unless the replica waits for that.
func vouchFor(t *testing.T, log *client.Log, name string) {
	ctx := context.WithoutCancel(t.Context())
	var operator sync.WaitGroup
	t.Cleanup(operator.Wait)
	operator.Go(func() {
		assert.Eventually(t, func() bool { return replica.Vouch(ctx, log, name) == nil }, testTimeout, 10*time.Millisecond)
	})
}

// With no store for snapshots, the replicas have to take back the writes that the log
// loses, once the operator says so.
func TestAfterALossNoRevisionIsReusedAndWatchersListAgain(t *testing.T) {
	t.Parallel()
	ctx, cluster := testContext(t), switchyardtest.Start(t, switchyardtest.Nodes(4))
	require.NoError(t, cluster.Client().CreateLog(ctx, "fragile", &api.Layout{Replicas: 1, Nodes: []string{"n1"}}, client.Confirmed))
	log := cluster.Client().Log("fragile")
	config := configdb.Config{Replica: replica.Config{RecoveryDelay: 100 * time.Millisecond}}
	swap := func(nodes ...string) (segment *api.Segment) {
		require.Eventually(t, func() bool {
			segment, _ = log.Swap(ctx, &api.Layout{Replicas: uint32(len(nodes)), Nodes: nodes}, client.Confirmed)
			return segment != nil && segment.Nodes[0] == nodes[0]
		}, testTimeout, 10*time.Millisecond)
		return segment
	}
	db, endpoint := serveDB(t, log, config)
	live, handler := connect(t, endpoint), must(db.NewHandler())(t)
	must(live.Put(ctx, "kept", "v"))(t)

	for round := range 2 {
		if round > 0 { // n4 was down until now, so it holds none of the segments since the first loss.
			cluster.Restart("n4")
		}
		segment := swap("n4")
		var seen int64
		for i := range 20 {
			seen = must(live.Put(ctx, fmt.Sprint("lost", i), "v"))(t).Header.Revision
		}
		watch := live.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(seen+1), clientv3.WithCreatedNotify())
		<-watch
		cluster.Kill("n4")
		require.Eventually(t, func() bool {
			_, err := log.AcceptLoss(ctx, segment.Number, 0)
			return err == nil
		}, testTimeout, 10*time.Millisecond)

		require.Eventually(t, func() bool { return db.Status().AwaitsVouch }, testTimeout, 10*time.Millisecond)
		health := httptest.NewRecorder()
		handler.ServeHTTP(health, httptest.NewRequest("GET", "/health", nil))
		require.Contains(t, health.Body.String(), "switchyard db vouch")
		config.Replica.Name = fmt.Sprint("fresh", round)
		vouchFor(t, log, config.Replica.Name)
		fresh := connect(t, serve(t, log, config))
		resp := <-watch
		require.ErrorIs(t, resp.Err(), rpctypes.ErrCompacted)
		for _, c := range []*clientv3.Client{live, fresh} {
			list := must(c.Get(ctx, "", clientv3.WithPrefix()))(t)
			require.Len(t, list.Kvs, 1)
			require.Greater(t, list.Header.Revision, seen+1)
			_, err := c.Get(ctx, "kept", clientv3.WithRev(seen))
			require.ErrorIs(t, err, rpctypes.ErrCompacted)
			next := c.Watch(ctx, "kept", clientv3.WithRev(list.Header.Revision+1))
			require.Equal(t, must(c.Put(ctx, "kept", "again"))(t).Header.Revision, (<-next).Events[0].Kv.ModRevision)
		}
	}
}
