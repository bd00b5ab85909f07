package members

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/meta/metastore/metastoretest"
	"github.com/switchyard-log/switchyard/internal/transport/rpc/rpctest"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// A learner at the old address would never start, and would keep every other out until it was given up.
func TestALearnerIsAddedWhereItsNodeIsNow(t *testing.T) {
	const recorded, present = "127.0.0.1:1", "127.0.0.1:2"
	config := etcdtest.New(t, etcd.Metadata).Members[0].Config
	config.Peers = map[string]string{config.Name: config.ListenPeer}
	member, err := embedded.StartMember(config)
	require.NoError(t, err)
	defer member.Close()
	client, err := etcd.NewClient(etcd.Metadata, nil, []string{config.ListenClient}, nil)
	require.NoError(t, err)
	defer client.Close()
	require.Eventually(t, func() bool { return client.Settle(t.Context()) == nil }, time.Minute, 10*time.Millisecond)

	looptest.Run(t, func(task *loop.Task) {
		logger := slog.New(slog.DiscardHandler)
		h := &Host{Config: Config{
			Kind: EtcdProtocol, Client: client, Logger: logger,
			Store:   metastore.New(rpctest.New(task.Loop).Join("a"), &metastoretest.Client{Store: new(metastoretest.Store)}, logger),
			Peer:    func(address string) string { return address },
			Address: func(string) string { return present },
		}}
		require.NoError(t, h.Store.UpdateNode(task, "b", func(n *metastore.Node) error {
			n.Name, n.Address = "b", recorded
			return nil
		}))
		require.NoError(t, h.add(task, "b"))
	})
	var peers []string
	for _, s := range member.Memberships() {
		peers = append(peers, s.Peer)
	}
	require.ElementsMatch(t, []string{config.ListenPeer, present}, peers)
}
