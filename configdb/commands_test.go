package configdb_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb"
)

func TestNoNewCommandIsSentWhileAReplicaWouldStopOnIt(t *testing.T) {
	t.Parallel()
	ctx, log := testContext(t), newLog(t, startCluster(t))
	c := connect(t, serve(t, log, configdb.Config{LogTimeout: testTimeout}))
	lease := must(c.Grant(ctx, 3600))(t).ID
	key := fmt.Sprintf("lock/%x", lease)
	opAfter := func(report string) (op byte) {
		position := must(log.Append(ctx, []byte("\xffSR\x03"+report)))(t)
		must(c.Get(ctx, key))(t)
		must(c.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision(key), "=", 0)).
			Then(clientv3.OpPut(key, "", clientv3.WithLease(lease))).Else(clientv3.OpGet(key)).Commit())(t)
		for e, err := range log.Read(ctx, client.From(position)) {
			if require.NoError(t, err); bytes.Contains(e.Data, []byte(key)) {
				op = e.Data[20]
			}
		}
		return op
	}
	require.EqualValues(t, 3, opAfter(`{"Name": "other"}`), "a plain transaction")
	require.EqualValues(t, 3, opAfter(`{"Name": "other", "Commands": 1}`), "a plain transaction")
	require.EqualValues(t, 15, opAfter(`{"Name": "other", "Commands": 2}`), "a recipe's lock")
}

// Command version 1 took a recipe's lock with operation 14, and its last comparison named a revision.
func TestATakeOfAnEarlierVersionIsReplayedAsItWasApplied(t *testing.T) {
	t.Parallel()
	ctx, log := testContext(t), newLog(t, startCluster(t))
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
}

func TestACampaignIsAPlainTransactionWhileAReplicaWouldStopOnATake(t *testing.T) {
	t.Parallel()
	log := newLog(t, startCluster(t))
	session := newSession(t, serve(t, log, configdb.Config{LogTimeout: testTimeout}))
	opsAfter := func(report string) []byte {
		return opsOf(t, log, report, func() {
			_, resign := byElectionService(t, session)
			resign()
		})
	}
	require.NotContains(t, opsAfter(`{"Name": "other", "Commands": 1}`), byte(15))
	require.Contains(t, opsAfter(`{"Name": "other", "Commands": 2}`), byte(15))
}

// opsOf appends a report, makes a call, and returns the operations of the commands behind the report.
func opsOf(t *testing.T, log *client.Log, report string, call func()) (ops []byte) {
	position := must(log.Append(testContext(t), []byte("\xffSR\x03"+report)))(t)
	call()
	for e, err := range log.Read(testContext(t), client.From(position)) {
		if require.NoError(t, err); bytes.HasPrefix(e.Data, []byte("\xffSR\x01")) {
			ops = append(ops, e.Data[20])
		}
	}
	return ops
}

func TestOnlyRareTransactionsAreAttemptsAndOnlyOnceEveryReplicaKnowsThose(t *testing.T) {
	t.Parallel()
	ctx, log := testContext(t), newLog(t, startCluster(t))
	c := connect(t, serve(t, log, configdb.Config{LogTimeout: testTimeout}))
	revision := must(c.Put(ctx, "key", ""))(t).Header.Revision
	opsAfter := func(report string, named int64, value string) []byte {
		return opsOf(t, log, report, func() {
			must(c.Get(ctx, "key"))(t)
			must(c.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision("key"), "=", named)).Else(clientv3.OpPut("key", value)).Commit())(t)
		})
	}
	require.Equal(t, []byte{3}, opsAfter(`{"Name": "other", "Commands": 2}`, revision+10, ""), "a plain transaction")
	require.Equal(t, []byte{16}, opsAfter(`{"Name": "other", "Commands": 3}`, revision+10, ""), "an attempt")
	require.Equal(t, []byte{3}, opsAfter(`{"Name": "other", "Commands": 3}`, revision, ""), "a compare-and-swap")
	large := strings.Repeat("x", 1<<20)
	require.Equal(t, []byte{16, 9, 9, 10}, opsAfter(`{"Name": "other", "Commands": 3}`, revision+10, large), "an attempt in parts")
	require.Len(t, must(c.Get(ctx, "key"))(t).Kvs[0].Value, len(large))
}
