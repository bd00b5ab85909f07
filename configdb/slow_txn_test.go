package configdb_test

// Nested transactions multiply the limit of 128 comparisons, and each may scan every key. Such a request
// would hold every replica's lock for minutes to days, and again at each start.

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/switchyard-log/switchyard/blob/blobtest"
	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/replica"
)

func TestOneTransactionDoesNotStopEveryReplica(t *testing.T) {
	dir := t.TempDir()
	cluster := localtest.Start(t, localcluster.Config{Dir: dir, Nodes: 3})
	log, port, snapshots := newLog(t, dial(t, cluster.Endpoints())), localtest.Ports(t), blobtest.Directory(t)
	var replicas []*localcluster.Process
	for i := range 2 {
		p := localcluster.Database(fmt.Sprint("db", i+1), dir, port+i)
		p.Command = []string{localtest.Binary(t), "db", "--log", log.Name(), "--listen", p.Endpoint, "--endpoints", strings.Join(cluster.Endpoints(), ","), "--snapshots", snapshots}
		require.NoError(t, p.Start())
		t.Cleanup(p.Kill)
		require.NoError(t, p.WaitReady(testContext(t)))
		replicas = append(replicas, p)
	}
	writer, reader := connect(t, replicas[0].Endpoint), connect(t, replicas[1].Endpoint)
	for batch := range 40 { // 160,000 keys
		var outer []clientv3.Op
		for i := range 64 {
			var puts []clientv3.Op
			for j := range 64 {
				puts = append(puts, clientv3.OpPut(fmt.Sprint("route/", batch, "/", i, "/", j), ""))
			}
			outer = append(outer, clientv3.OpTxn(nil, puts, nil))
		}
		must(writer.Txn(testContext(t)).Then(outer...).Commit())(t)
	}

	// 43 × 43 × 42 comparisons, each of which holds for every key, in under 1 MB.
	slow := &pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{{Key: []byte{0}, RangeEnd: []byte{0}, Result: pb.Compare_GREATER}}, 42)}
	for range 2 {
		slow = &pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: slow}}}, 43)}
	}
	within := func(d time.Duration) context.Context {
		ctx, cancel := context.WithTimeout(t.Context(), d)
		t.Cleanup(cancel)
		return ctx
	}
	before := must(log.Tail(testContext(t)))(t)
	_, err := pb.NewKVClient(writer.ActiveConnection()).Txn(within(2*time.Second), slow)
	t.Log("the transaction:", err)

	_, err = reader.Get(within(15*time.Second), "route/0/0/0", clientv3.WithSerializable())
	if assert.NoError(t, err, "a serializable read at another replica") {
		return
	}
	for _, p := range replicas {
		p.Kill()
	}
	must(replica.Skip(testContext(t), log, before, must(log.Tail(testContext(t)))(t)))(t)
	require.NoError(t, replicas[1].Start())
	require.NoError(t, replicas[1].WaitReady(within(20*time.Second)), "a replica that starts after the entry has been skipped")
}

func TestAWriteMayNotGoThroughALargeDatabaseHundredsOfTimes(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		c := connect(t, serve(t, newLog(t, bubbletest.Start(t).Client()), configdb.Config{LogTimeout: testTimeout}))
		for i := range 130 {
			var puts []clientv3.Op
			for j := range 128 {
				puts = append(puts, clientv3.OpPut(fmt.Sprint("route/", i, "/", j), ""))
			}
			must(c.Txn(testContext(t)).Then(puts...).Commit())(t)
		}
		scan := func(times int) error {
			compares := slices.Repeat([]clientv3.Cmp{clientv3.Compare(clientv3.Version("route/").WithPrefix(), ">", 0)}, times/2)
			counts := slices.Repeat([]clientv3.Op{clientv3.OpGet("route/", clientv3.WithPrefix(), clientv3.WithCountOnly())}, times/2)
			_, err := c.Txn(testContext(t)).If(compares...).Then(append(counts, clientv3.OpPut("key", ""))...).Commit()
			return err
		}
		require.NoError(t, scan(8))
		require.ErrorContains(t, scan(254), "split it")
	})
}
