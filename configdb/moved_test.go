package configdb_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
)

// waysToAsk are requests for whether any key is ahead of the one with a revision.
func waysToAsk(own int64) map[string]clientv3.Op {
	ahead := clientv3.OpGet("door/", clientv3.WithPrefix(), clientv3.WithMaxCreateRev(own-1))
	first := []clientv3.Cmp{clientv3.Compare(clientv3.CreateRevision("door/").WithPrefix(), ">", own-1)}
	return map[string]clientv3.Op{
		"a list":                   ahead,
		"a list by puts":           clientv3.OpGet("door/", clientv3.WithPrefix(), clientv3.WithMaxModRev(own), clientv3.WithKeysOnly()),
		"a list in a transaction":  clientv3.OpTxn(nil, []clientv3.Op{ahead}, nil),
		"a comparison":             clientv3.OpTxn(first, nil, nil),
		"a comparison that writes": clientv3.OpTxn(first, []clientv3.Op{clientv3.OpPut("owner", "")}, nil),
	}
}

func TestNoWayToAskSaysThatNobodyIsAheadOfAKeyThatHasMoved(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, log := testContext(t), newLog(t, bubbletest.Start(t).Client())
		c := connect(t, serve(t, log, configdb.Config{LogTimeout: testTimeout}))
		skip := shiftLater(t, log, c, shifts["down"])
		must(c.Put(ctx, "door/holder", ""))(t)
		old := must(c.Put(ctx, "door/waiter", ""))(t).Header.Revision
		skip()
		for way, op := range waysToAsk(old) {
			_, err := c.Do(ctx, op)
			assert.ErrorIs(t, err, rpctypes.ErrCompacted, way)
		}
		guarded := c.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision("door/waiter"), "=", old)).Then(waysToAsk(old)["a list"])
		require.False(t, must(guarded.Commit())(t).Succeeded)
		for way, op := range waysToAsk(must(c.Get(ctx, "door/waiter"))(t).Kvs[0].CreateRevision) {
			_, err := c.Do(ctx, op)
			assert.NoError(t, err, way)
		}
	})
}

func TestAskingByAnOldRevisionAboutKeysThatHaveNotMovedIsAnswered(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, log := testContext(t), newLog(t, bubbletest.Start(t).Client())
		c := connect(t, serve(t, log, configdb.Config{LogTimeout: testTimeout}))
		must(c.Put(ctx, "door/a", ""))(t)
		between := must(c.Put(ctx, "other", ""))(t).Header.Revision
		must(c.Put(ctx, "other", ""))(t)
		must(c.Put(ctx, "door/b", ""))(t)
		shiftLater(t, log, c, shifts["down"])()
		ways := waysToAsk(between + 1)
		ways["the last one"] = clientv3.OpGet("door/", append(clientv3.WithLastCreate(), clientv3.WithMaxCreateRev(between))...)
		for way, op := range ways {
			_, err := c.Do(ctx, op)
			assert.NoError(t, err, way)
		}
	})
}

func TestAWriteThatLandsBehindACorrectionIsNotToldThatNobodyIsAhead(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, cluster, appends := testContext(t), bubbletest.Start(t), new(gate)
		log := newLog(t, cluster.Client())
		c := connect(t, serve(t, log, configdb.Config{LogTimeout: testTimeout}))
		slow := connect(t, serve(t, cluster.Client(holdingAppends(appends)).Log(log.Name()), configdb.Config{LogTimeout: testTimeout}))
		skip := shiftLater(t, log, c, [3][]clientv3.Op{{clientv3.OpPut("first", "")}, {clientv3.OpPut("shift0", "")}}) // The replicas need no consent for this one.
		must(c.Put(ctx, "door/holder", ""))(t)
		old := must(slow.Put(ctx, "door/waiter", ""))(t).Header.Revision

		var asking sync.WaitGroup
		defer asking.Wait()
		appends.Lock()
		defer appends.Unlock()
		asking.Go(func() {
			if resp, err := slow.Txn(ctx).Then(waysToAsk(old)["a list"], clientv3.OpPut("asked", "")).Commit(); err == nil {
				assert.Len(t, resp.Responses[0].GetResponseRange().Kvs, 1, "the holder is ahead")
			} else {
				assert.Contains(t, []error{rpctypes.ErrTimeout, rpctypes.ErrCompacted}, err)
			}
		})
		time.Sleep(200 * time.Millisecond) // If the request is not yet on its way, the test only shows less.
		skip()
		insist(t, func(ctx context.Context) (*clientv3.GetResponse, error) { return slow.Get(ctx, "door/waiter") })
	})
}
