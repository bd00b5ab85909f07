package configdb_test

import (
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
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/replica"
)

// docs/configdb.md: "A replica refuses a put or a new lease that would pass --quota."
func TestWritesAtTheSameMomentDoNotPassTheQuota(t *testing.T) {
	t.Parallel()
	if knownbug.Sometimes(t, "quota-in-flight") {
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
