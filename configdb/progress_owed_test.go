package configdb_test

// A watch that is resumed, or begun after a list, at a replica that is a little behind starts beyond that replica's revision.

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
)

// docs/configdb.md: "A request for progress is answered once the watches have caught up, where etcd would drop it."
func TestARequestForProgressIsAnsweredOnceTheReplicaReachesTheWatch(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, c := testContext(t), connect(t, serve(t, newLog(t, bubbletest.Start(t).Client()), configdb.Config{}))
		now := must(c.Put(ctx, "other", "v"))(t).Header.Revision
		watch := c.Watch(ctx, "quiet", clientv3.WithRev(now+3), clientv3.WithCreatedNotify())
		require.True(t, (<-watch).Created)
		require.NoError(t, c.RequestProgress(ctx))
		time.Sleep(500 * time.Millisecond)
		for range 10 {
			must(c.Put(ctx, "other", "v"))(t)
		}
		select {
		case resp := <-watch:
			require.True(t, resp.IsProgressNotify())
		case <-time.After(15 * time.Second):
			t.Fatal("the watch caught up 15 s ago, and the request has no answer")
		}
	})
}
