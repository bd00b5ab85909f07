package configdb_test

import (
	"fmt"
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
	live := connect(t, serve(t, log, config))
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

		config.Replica.Name = fmt.Sprint("fresh", round)
		var operator sync.WaitGroup
		operator.Go(func() {
			assert.Eventually(t, func() bool { return replica.Vouch(ctx, log, fmt.Sprint("fresh", round)) == nil }, testTimeout, 10*time.Millisecond)
		})
		t.Cleanup(operator.Wait)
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
