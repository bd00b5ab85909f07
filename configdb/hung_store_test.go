package configdb_test

// A store may hang rather than fail, as NFS or a stalled bucket does. A replica that has captured its state
// for a snapshot must not keep every later write in memory meanwhile.

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

// A hangingStore answers no listing once it hangs.
type hangingStore struct {
	blob.Store
	hangs *atomic.Bool
}

func (s hangingStore) List(ctx context.Context, prefix string) ([]blob.Object, error) {
	if s.hangs.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return s.Store.List(ctx, prefix)
}

// docs/replica.md: "The store is down | Replicas go on, say so, and the log grows."
// docs/configdb.md: "Memory is live data plus history ... The length of the log does not count."
func TestHistoryStaysWithinItsBudgetWhileTheStoreHangs(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		const history, written = 4 << 20, 200 << 20
		log := newLog(t, bubbletest.Start(t).Client())
		store := hangingStore{blob.Directory(t.TempDir()), new(atomic.Bool)}
		config := configdb.Config{HistoryBytes: history, Replica: replica.Config{Snapshots: store, SnapshotBytes: 8 << 20, ReportInterval: time.Second}}
		endpoints := []string{serve(t, log, config), serve(t, log, config), serve(t, log, config)}
		c, value := connect(t, endpoints...), strings.Repeat("x", 256<<10)

		store.hangs.Store(true)
		for range written / len(value) {
			must(c.Put(testContext(t), "the only key", value))(t)
		}
		time.Sleep(10 * time.Second)
		for i, endpoint := range endpoints {
			status := must(c.Status(testContext(t), endpoint))(t)
			assert.Less(t, (status.DbSize-status.DbSizeInUse)>>20, int64(4*history>>20), "the MiB of history at replica %d, with a budget of %d", i+1, history>>20)
		}
	})
}
