package configdb_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
)

// Command version 1 took a recipe's lock with operation 14, and its last comparison named a revision.
func TestATakeOfAnEarlierVersionIsReplayedAsItWasApplied(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, log := testContext(t), newLog(t, bubbletest.Start(t).Client())
		c := connect(t, serve(t, log, configdb.Config{LogTimeout: testTimeout}))
		key := []byte("door/1")
		take := must(proto.Marshal(&pb.TxnRequest{
			Compare: []*pb.Compare{
				{Key: key, Target: pb.Compare_CREATE},
				{Key: key, Target: pb.Compare_MOD, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_ModRevision{ModRevision: 2}},
			},
			Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}}},
		}))(t)
		for _, taken := range []int64{1, 0} { // The second lands after the unlock.
			must(log.Append(ctx, slices.Concat([]byte("\xffSR\x01"), make([]byte, 16), []byte{14}, take)))(t)
			require.Equal(t, taken, must(c.Delete(ctx, string(key)))(t).Deleted)
		}
	})
}

func TestARecipesLockAndACampaignAreTakesAtEveryVersion(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		cluster := bubbletest.Start(t).Client()
		for _, log := range []*client.Log{newOlderLog(t, cluster), newLog(t, cluster)} {
			session := newSession(t, serve(t, log, configdb.Config{LogTimeout: testTimeout}))
			for _, take := range []locker{byMutexRecipe, byElectionService} {
				require.Contains(t, opsOf(t, log, func() {
					_, unlock := take(t, session)
					unlock()
				}), byte(opTake))
			}
		}
	})
}

// opsOf makes a call, and returns the operations of its commands.
func opsOf(t *testing.T, log *client.Log, call func()) (ops []byte) {
	position := must(log.Tail(testContext(t)))(t)
	call()
	for e, err := range log.Read(testContext(t), client.From(position)) {
		if require.NoError(t, err); bytes.HasPrefix(e.Data, []byte("\xffSR\x01")) {
			ops = append(ops, e.Data[20])
		}
	}
	return ops
}

func TestOnlyRareTransactionsAreAttempts(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, log := testContext(t), newLog(t, bubbletest.Start(t).Client())
		c := connect(t, serve(t, log, configdb.Config{LogTimeout: testTimeout}))
		revision := must(c.Put(ctx, "key", ""))(t).Header.Revision
		opsFor := func(named int64, value string) []byte {
			return opsOf(t, log, func() {
				must(c.Get(ctx, "key"))(t)
				must(c.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision("key"), "=", named)).Else(clientv3.OpPut("key", value)).Commit())(t)
			})
		}
		require.Equal(t, []byte{16}, opsFor(revision+10, ""), "an attempt")
		require.Equal(t, []byte{3}, opsFor(revision, ""), "a compare-and-swap")
		large := strings.Repeat("x", 1<<20)
		require.Equal(t, []byte{9, 9, 10}, opsFor(revision+10, large), "an attempt in parts")
		require.Len(t, must(c.Get(ctx, "key"))(t).Kvs[0].Value, len(large))
	})
}
