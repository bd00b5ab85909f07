package sequencer

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/meta/metastore/metastoretest"
	"github.com/switchyard-log/switchyard/internal/transport/rpc/rpctest"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

func TestANodeThatHasNotBeenHeardIsJudgedByItsRecord(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		endpoint := rpctest.New(task.Loop).Join("self")
		store := metastore.New(endpoint, &metastoretest.Client{Store: new(metastoretest.Store)}, slog.New(slog.DiscardHandler))
		for name, strong := range map[string]bool{"self": true, "upgraded": true, "away": false} {
			require.NoError(t, store.UpdateNode(task, name, func(n *metastore.Node) error {
				n.Name, n.Version, n.StrongDigests = name, "unknown", strong // A plain build has no version.
				return nil
			}))
		}
		task.Sleep(time.Second)
		h := &Host{Endpoint: endpoint, logs: &virtuallog.Logs{Store: store}}
		require.True(t, h.mayBeOlder(&health.Peer{Name: "away"}))
		require.False(t, h.mayBeOlder(&health.Peer{Name: "upgraded"}))
		require.False(t, h.mayBeOlder(&health.Peer{Name: "away", Report: health.Report{Incarnation: 1, StrongDigests: true}}))
	})
}
