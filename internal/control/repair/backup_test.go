package repair_test

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/meta/metastore/metastoretest"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
)

func TestABackupKeepsTheCursorsAndTheAccessTokens(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.create(chain.Layout{})
		require.NoError(t, r.nodes["n2"].SetCursor(r.Task, theLog, "reader", 7))
		_, err := r.nodes["n2"].Store.PutAccessToken(r.Task, metastore.AccessToken{Digest: "digest", Principal: "shop"})
		require.NoError(t, err)
		backup, err := r.home().Backup(r.Task, false)
		require.NoError(t, err)
		var file bytes.Buffer
		require.NoError(t, backup.Write(&file))
		backup, err = metastore.ReadBackup(&file)
		require.NoError(t, err)

		kv := &metastoretest.Client{Store: new(metastoretest.Store)}
		require.NoError(t, metastore.Restore(r.Task, kv, "backup", backup))
		restored := metastore.New(rpc.NewEndpoint(r.Loop, "new", nil), kv, slog.New(slog.DiscardHandler))
		r.Sleep(time.Second)
		require.Equal(t, []metastore.Cursor{{Name: "reader", Position: 7}}, restored.Cursors.Of(r.chain().ID, ""))
		require.Equal(t, "shop", restored.AccessTokens.Page(0).AccessTokens[0].Principal)
	})
}

func TestALogWhoseOlderSegmentIsOutOfReachIsNotWhole(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		r.create(chain.Layout{}, "n3", "n4", "n5")
		r.append(1)
		r.swap("n1", "n2", "n3")
		r.awaitRepaired()
		r.kill("n4")
		r.kill("n5")
		r.Sleep(time.Second)
		require.True(t, r.home().Repairer.HistoryInReach(r.Task, r.chain()))
		r.kill("n3")
		r.Sleep(time.Second)
		require.False(t, r.home().Repairer.HistoryInReach(r.Task, r.chain()))
	})
}
