package configdb_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

// skippable returns a client, a lock of it, and a function that makes a change and returns how to have it skipped.
// The skip has taken effect once the key "p0" is there as often as is given.
func skippable(t *testing.T) (*clientv3.Client, *concurrency.Mutex, func(clientv3.Op) (skip func(p0 int64))) {
	ctx, log := testContext(t), newLog(t, bubbletest.Start(t).Client())
	c := connect(t, serve(t, log, configdb.Config{LogTimeout: testTimeout}))
	session := must(concurrency.NewSession(c, concurrency.WithTTL(600)))(t)
	t.Cleanup(session.Orphan)
	consentToAll(t, log)
	return c, concurrency.NewMutex(session, "door"), func(op clientv3.Op) func(int64) {
		from := must(log.Tail(ctx))(t)
		must(c.Do(ctx, op))(t)
		to := must(log.Tail(ctx))(t)
		return func(p0 int64) {
			must(replica.Skip(ctx, log, from, to))(t)
			require.Eventually(t, func() bool {
				resp, err := c.Get(ctx, "p0")
				return err == nil && resp.Count == p0
			}, testTimeout, time.Millisecond)
		}
	}
}

// The second skip has the first correction move more keys, so history is compacted past the revision that the lock had noted.
func TestSkipsOfOtherKeysDropNoLockThatIsHeld(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		c, lock, change := skippable(t)
		var skips []func(int64)
		for i := range 10 {
			skips = append(skips, change(clientv3.OpPut(fmt.Sprint("p", i), "")))
		}
		skips[8](1)
		require.NoError(t, lock.Lock(testContext(t)))
		skips[0](0)
		require.EqualValues(t, 1, must(c.Get(testContext(t), lock.Key()))(t).Count)
	})
}

// Without the first delete the others take revisions, so the lock's key is newer than its unlock had noted.
func TestASkipOfOtherKeysUndoesNoUnlock(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		c, lock, change := skippable(t)
		for i := range 10 {
			change(clientv3.OpPut(fmt.Sprint("p", i), ""))
		}
		skip := change(clientv3.OpDelete("p", clientv3.WithPrefix()))
		for i := 1; i < 10; i++ {
			change(clientv3.OpDelete(fmt.Sprint("p", i)))
		}
		require.NoError(t, lock.Lock(testContext(t)))
		require.NoError(t, lock.Unlock(testContext(t)))
		skip(1)
		require.Zero(t, must(c.Get(testContext(t), "door", clientv3.WithPrefix()))(t).Count)
	})
}

func TestASkipOfOtherKeysUndoesNoComparisonInsideATake(t *testing.T) {
	for name, makeLog := range map[string]func(*testing.T, *client.Client) *client.Log{"version 3": newOlderLog, "version 4": newLog} {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				log := makeLog(t, bubbletest.Start(t).Client())
				c := connect(t, serve(t, log, configdb.Config{LogTimeout: testTimeout}))
				skip := shiftLater(t, log, c, shifts["down"])
				kv, take := pb.NewKVClient(c.ActiveConnection()), swapInsideATake(t, c)
				if name == "version 3" {
					_, err := kv.Txn(testContext(t), take)
					require.ErrorContains(t, err, "switchyard db upgrade")
					require.NoError(t, configdb.Upgrade(testContext(t), log))
				}
				must(kv.Txn(testContext(t), take))(t)
				skip()
				require.Contains(t, contents(t, c), "key=second, version 2")
			})
		})
	}
}

func TestASkipBeforeAComparisonInsideAnOlderTakeWaitsForTheOperator(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		log := newOlderLog(t, bubbletest.Start(t).Client())
		c := connect(t, serve(t, log, configdb.Config{LogTimeout: testTimeout}))
		from, to := positionsOf(t, log, c, clientv3.OpPut("shift0", ""))
		const opTxn = 3
		must(replica.Submit(testContext(t), log, append([]byte{opTxn}, must(proto.Marshal(swapInsideATake(t, c)))(t)...)))(t)
		require.Contains(t, contents(t, c), "key=second, version 2")
		must(replica.Skip(testContext(t), log, from, to))(t)
		q := insist(t, func(ctx context.Context) (*replica.Question, error) { return replica.Asked(ctx, log) })
		require.Contains(t, fmt.Sprint(q.Commands), `if mod("key") =`)
		takeBack(t, log, q)
		require.Contains(t, contents(t, c), "key=second, version 2")
	})
}

func swapInsideATake(t *testing.T, c *clientv3.Client) *pb.TxnRequest {
	ctx := testContext(t)
	lease, revision := must(c.Grant(ctx, 3600))(t).ID, must(c.Put(ctx, "key", "first"))(t).Header.Revision
	door := fmt.Appendf(nil, "door/%x", lease)
	swap := &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: []byte("key"), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("key"), Value: []byte("second")}}}},
	}
	return &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: door, Target: pb.Compare_CREATE}},
		Success: []*pb.RequestOp{
			{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: door, Lease: int64(lease)}}},
			{Request: &pb.RequestOp_RequestTxn{RequestTxn: swap}},
		},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: door}}}},
	}
}
