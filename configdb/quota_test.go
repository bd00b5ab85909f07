package configdb_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/replica"
)

// docs/configdb.md: "A replica refuses a put or a new lease that would pass --quota."
func TestWritesAtTheSameMomentDoNotPassTheQuota(t *testing.T) {
	t.Parallel()
	if knownbug.Sometimes(t, "quota-in-flight", "is not less than or equal to") {
		return
	}
	ctx, log := testContext(t), newLog(t, startCluster(t))
	config := configdb.Config{QuotaBytes: 1 << 20, LogTimeout: testTimeout}
	c := connect(t, serve(t, log, config), serve(t, log, config))
	var writers sync.WaitGroup
	for i := range 32 {
		writers.Go(func() { _, _ = c.Put(ctx, fmt.Sprint("k", i), strings.Repeat("x", 256<<10)) })
	}
	writers.Wait()
	require.LessOrEqual(t, must(c.Get(ctx, "k", clientv3.WithPrefix(), clientv3.WithCountOnly()))(t).Count, int64(4))
}

func TestWritesAtTheSameMomentAtOneReplicaDoNotPassTheQuota(t *testing.T) {
	t.Parallel()
	ctx, log := testContext(t), newLog(t, startCluster(t))
	c := connect(t, serve(t, log, configdb.Config{QuotaBytes: 1 << 20, LogTimeout: testTimeout}))
	putAll := func(keys int) (refused int64) {
		var writers sync.WaitGroup
		for i := range 32 {
			writers.Go(func() {
				if _, err := c.Put(ctx, fmt.Sprint("k", i%keys), strings.Repeat("x", 256<<10)); err != nil {
					assert.ErrorIs(t, err, rpctypes.ErrNoSpace)
					atomic.AddInt64(&refused, 1)
				}
			})
		}
		writers.Wait()
		return refused
	}
	require.Zero(t, putAll(2), "writes that replace each other fit")
	must(c.Delete(ctx, "k", clientv3.WithPrefix()))(t)
	require.Eventually(t, func() bool { // The room is measured now and then.
		resp, err := c.Txn(ctx).If(clientv3.Compare(clientv3.Version("k"), ">", 0)).Then(clientv3.OpPut("k", strings.Repeat("x", 900<<10))).Commit()
		return err == nil && !resp.Succeeded
	}, testTimeout, time.Millisecond)
	require.EqualValues(t, 29, putAll(32))
	require.EqualValues(t, 3, must(c.Get(ctx, "k", clientv3.WithPrefix(), clientv3.WithCountOnly()))(t).Count)
}

func TestWritesThatAreGivenUpCountUntilTheyLand(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		cluster, appends := bubbletest.Start(t), new(gate)
		log := cluster.Client(holdingAppends(appends)).Log(newLog(t, cluster.Client()).Name())
		c := connect(t, serve(t, log, configdb.Config{QuotaBytes: 1 << 20, LogTimeout: testTimeout}))
		appends.Lock()
		for i := range 8 {
			soon, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			_, err := c.Put(soon, fmt.Sprint("k", i), strings.Repeat("x", 256<<10))
			cancel()
			assert.Error(t, err)
		}
		appends.Unlock()
		must(c.Delete(testContext(t), "other"))(t)
		require.LessOrEqual(t, must(c.Get(testContext(t), "k", clientv3.WithPrefix(), clientv3.WithCountOnly()))(t).Count, int64(3))
		must(c.Delete(testContext(t), "k", clientv3.WithPrefix()))(t)
		insist(t, func(ctx context.Context) (*clientv3.PutResponse, error) {
			return c.Put(ctx, "k", strings.Repeat("x", 900<<10))
		})
	})
}

// docs/replica.md: "Entries after the gap are applied on top." The quota has no say in that, either way.
func TestASkipChangesNoVerdictOfTheQuota(t *testing.T) {
	t.Parallel()
	ctx, log := testContext(t), newLog(t, startCluster(t))
	c := connect(t, serve(t, log, configdb.Config{QuotaBytes: 1 << 20, LogTimeout: testTimeout}))
	value := strings.Repeat("x", 256<<10)
	for i := range 3 {
		must(c.Put(ctx, fmt.Sprint("old", i), value))(t)
	}
	from := must(log.Tail(ctx))(t)
	must(c.Delete(ctx, "old", clientv3.WithPrefix()))(t)
	to := must(log.Tail(ctx))(t)
	require.Eventually(t, func() bool { // The room is measured now and then.
		_, err := c.Put(ctx, "new", value)
		return err == nil
	}, testTimeout, time.Millisecond)

	var writers sync.WaitGroup
	var acknowledged atomic.Int64
	for i := range 16 {
		writers.Go(func() {
			if _, err := c.Put(ctx, fmt.Sprint("new", i), value); err == nil {
				acknowledged.Add(1)
			} else {
				assert.ErrorIs(t, err, rpctypes.ErrNoSpace)
			}
		})
	}
	writers.Wait()

	must(replica.Skip(ctx, log, from, to))(t)
	require.Eventually(t, func() bool {
		resp, err := c.Get(ctx, "old0", clientv3.WithCountOnly())
		return err == nil && resp.Count == 1
	}, testTimeout, time.Millisecond)
	require.Equal(t, 1+acknowledged.Load(), must(c.Get(ctx, "new", clientv3.WithPrefix(), clientv3.WithCountOnly()))(t).Count)
}
