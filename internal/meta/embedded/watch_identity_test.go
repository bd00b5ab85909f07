package embedded_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// The operator restores into the same etcd, while a node of the old cluster still watches it.
func TestAWatchEndsWhenTheStoreBecomesAnotherClusters(t *testing.T) {
	t.Parallel()
	endpoints := etcdtest.Start(t, etcd.Metadata).Endpoints()
	for name, replacement := range map[string][]byte{"deleted": nil, "replaced": []byte("theirs")} {
		t.Run(name, func(t *testing.T) {
			old, restored := newNode(t, nil, endpoints, name+"/"), newNode(t, nil, endpoints, name+"/")
			identity := pair{Key: "cluster", Value: []byte("ours")}
			since := restored.put(identity)
			old.Expect(etcd.Expectations{Identity: identity, Advanced: func() {}, WentBack: func(error) {}})
			txns, ended := old.watch(since)
			restored.put(pair{Key: "live/logs/orders/head", Value: []byte("old")})
			receive(t, txns)

			restored.put(pair{Key: identity.Key, Value: replacement})
			restored.put(pair{Key: "live/logs/orders/head", Value: []byte("new")})
			select {
			case txn := <-txns:
				t.Fatalf("the watch went on with %v", txn)
			case err := <-ended:
				require.ErrorContains(t, err, "another cluster's")
				require.Empty(t, txns)
			}
		})
	}
}
