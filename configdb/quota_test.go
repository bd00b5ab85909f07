package configdb_test

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb"
)

// docs/configdb.md: "A replica refuses a put or a new lease that would pass --quota."
func TestWritesAtTheSameMomentDoNotPassTheQuota(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for name, size := range map[string]int{"in one entry": 256 << 10, "in parts": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			ctx, log := testContext(t), newLog(t, cluster)
			config := configdb.Config{QuotaBytes: 4 * int64(size), LogTimeout: testTimeout}
			endpoints := []string{serve(t, log, config), serve(t, log, config)}
			c := connect(t, endpoints...)
			var writers sync.WaitGroup
			var acknowledged atomic.Int64
			for i := range 32 {
				writers.Go(func() {
					if _, err := c.Put(ctx, fmt.Sprint("k", i), strings.Repeat("x", size)); err == nil {
						acknowledged.Add(1)
					} else {
						assert.ErrorIs(t, err, rpctypes.ErrNoSpace)
					}
				})
			}
			writers.Wait()
			require.EqualValues(t, 3, acknowledged.Load(), "an empty database takes some room too")

			// A replica with a quota of its own decides as the others did.
			for _, endpoint := range append(endpoints, serve(t, log, configdb.Config{LogTimeout: testTimeout})) {
				require.EqualValues(t, 3, must(connect(t, endpoint).Get(ctx, "k", clientv3.WithPrefix(), clientv3.WithCountOnly()))(t).Count)
			}
		})
	}
}

func TestNoCommandHasAConditionWhileAReplicaWouldStopOnIt(t *testing.T) {
	t.Parallel()
	ctx, log := testContext(t), newLog(t, startCluster(t))
	c := connect(t, serve(t, log, configdb.Config{LogTimeout: testTimeout}))
	opAfter := func(report string) (op byte) {
		position := must(log.Append(ctx, []byte("\xffSR\x03"+report)))(t)
		must(c.Get(ctx, "k"))(t)
		must(c.Put(ctx, "k", "value"))(t)
		for e, err := range log.Read(ctx, client.From(position)) {
			if require.NoError(t, err); bytes.HasSuffix(e.Data, []byte("value")) {
				op = e.Data[20]
			}
		}
		return op
	}
	require.EqualValues(t, 1, opAfter(`{"Name": "other"}`), "a plain put")
	require.EqualValues(t, 14, opAfter(`{"Name": "other", "Commands": 1}`), "a condition")
}
