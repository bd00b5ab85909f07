package configdb_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
)

// No path through these trees has more than 9 comparisons, but a stamp has the verdicts of all 511.
func TestAStampGoesThroughNoMoreRangesThanATransactionMay(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		c := connect(t, serve(t, newLog(t, bubbletest.Start(t).Client()), configdb.Config{LogTimeout: testTimeout}))
		revision := must(c.Put(testContext(t), "key", ""))(t).Header.Revision
		tree := func(depth int, condition clientv3.Cmp) error {
			op := clientv3.OpPut("leaf", "")
			for range depth {
				op = clientv3.OpTxn([]clientv3.Cmp{condition}, []clientv3.Op{op}, []clientv3.Op{op})
			}
			_, err := c.Do(testContext(t), op)
			return err
		}
		for name, named := range map[string]int64{"with a stamp": revision, "as an attempt": revision + 1000} {
			for _, target := range []clientv3.Cmp{clientv3.ModRevision("key"), clientv3.CreateRevision("key")} {
				require.ErrorContains(t, tree(9, clientv3.Compare(target.WithPrefix(), "<", named)), "split it", name)
				require.NoError(t, tree(8, clientv3.Compare(target.WithPrefix(), "<", named)), name)
				require.NoError(t, tree(9, clientv3.Compare(target, "<", named)), name)
			}
		}
		require.NoError(t, tree(9, clientv3.Compare(clientv3.Version("key").WithPrefix(), ">", 0)))
	})
}
