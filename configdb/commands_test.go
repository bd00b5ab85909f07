package configdb_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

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
	require.EqualValues(t, 14, opAfter(`{"Name": "other", "Commands": 1}`), "a recipe's lock")
}
