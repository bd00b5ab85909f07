package configdb_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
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
