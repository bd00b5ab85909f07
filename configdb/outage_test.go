package configdb_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

func TestOutageLeavesStaleReadsAndSparesLeases(t *testing.T) {
	t.Parallel()
	ctx, cluster := testContext(t), switchyardtest.Start(t)
	c := connect(t, serve(t, newLog(t, cluster.Client()), configdb.Config{}))
	const ttl = 5
	put := must(c.Put(ctx, "k", "v", clientv3.WithLease(must(c.Grant(ctx, ttl))(t).ID)))(t)
	events := c.Watch(ctx, "k", clientv3.WithRev(put.Header.Revision+1))

	cluster.Kill(cluster.Names()...)
	outlasting, cancel := context.WithTimeout(ctx, (ttl+2)*time.Second)
	defer cancel()
	_, err := c.Get(outlasting, "k")
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Len(t, must(c.Get(ctx, "k", clientv3.WithSerializable()))(t).Kvs, 1)

	// The lease is overdue, but its holder has had no way to renew it.
	back := time.Now()
	cluster.Restart(cluster.Names()...)
	require.Equal(t, clientv3.EventTypeDelete, (<-events).Events[0].Type)
	require.GreaterOrEqual(t, time.Since(back), 2*time.Second)
}
