package configdb_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
)

// The transaction takes its key as a recipe does, and also reads a revision.
func TestALateLockThatAlsoNamesARevisionLeavesTheLockFree(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFlight(t)
		require.NoError(t, configdb.Upgrade(testContext(t), f.log))
		lease := must(f.quick.Grant(testContext(t), 3600))(t).ID
		revision := must(f.quick.Put(testContext(t), "key", ""))(t).Header.Revision
		key := fmt.Sprintf("door/%x", lease)
		lock := func(ctx context.Context, c *clientv3.Client, value string) error {
			_, err := c.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision(key), "=", 0)).
				Then(clientv3.OpPut(key, value, clientv3.WithLease(lease)), clientv3.OpGet("key", clientv3.WithRev(revision))).
				Else(clientv3.OpGet(key)).Commit()
			return err
		}
		attempt, giveUp := context.WithCancel(testContext(t))
		defer giveUp()
		wait := f.start(func() error { return lock(attempt, f.slow, "delayed") })
		giveUp()
		require.Error(t, wait())
		require.NoError(t, lock(testContext(t), f.quick, "prompt"))
		must(f.quick.Delete(testContext(t), key))(t)
		f.land()
		must(f.slow.Put(testContext(t), "other", ""))(t) // That lands behind it.
		require.Empty(t, must(f.quick.Get(testContext(t), key))(t).Kvs, "nobody holds the lock")
	})
}

// These are the three kinds that go as attempts, even though a replica that knows none has reported.
func TestASkipTurnsNoTransactionThatWasOnItsWayDuringAnUpgrade(t *testing.T) {
	for name, send := range map[string]func(f *flight, revision int64) (skip func()){
		"a read that is compacted": func(f *flight, revision int64) func() {
			skip := shiftLater(f.T, f.log, f.quick, shifts["down"])
			land := f.txn(nil, clientv3.OpGet("key", clientv3.WithRev(revision)))
			must(f.quick.Compact(testContext(f.T), must(f.quick.Put(testContext(f.T), "key", "second"))(f.T).Header.Revision))(f.T)
			require.ErrorIs(f, land(), rpctypes.ErrCompacted)
			return skip
		},
		"many failing keys": func(f *flight, revision int64) func() {
			skip := shiftLater(f.T, f.log, f.quick, shifts["down"])
			for i := range 3 {
				var puts []clientv3.Op
				for j := range 85 {
					puts = append(puts, clientv3.OpPut(fmt.Sprint("key/", i, j), ""))
				}
				must(f.quick.Txn(testContext(f.T)).Then(puts...).Commit())(f.T)
			}
			land := f.txn([]clientv3.Cmp{clientv3.Compare(clientv3.ModRevision("key").WithPrefix(), "<", revision+1)})
			must(f.quick.Delete(testContext(f.T), "key/", clientv3.WithPrefix()))(f.T)
			require.NoError(f, land())
			return skip
		},
		"a revision yet to come": func(f *flight, revision int64) func() {
			land := f.txn([]clientv3.Cmp{clientv3.Compare(clientv3.ModRevision("key"), "=", revision+2)})
			skip := shiftLater(f.T, f.log, f.quick, shifts["down"])
			must(f.quick.Put(testContext(f.T), "key", "second"))(f.T)
			require.NoError(f, land())
			return skip
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				f := newFlight(t)
				must(f.log.Append(testContext(t), []byte("\xffSR\x03"+`{"Name": "older"}`)))(t)
				f.requireUnchangedBy(send(f, must(f.quick.Put(testContext(t), "key", "first"))(t).Header.Revision))
			})
		})
	}
}
