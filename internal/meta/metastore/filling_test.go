package metastore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/meta/metastore/metastoretest"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// A pausingKV calls a hook before its first write.
type pausingKV struct {
	metastore.KV
	pause func()
}

func (p *pausingKV) Commit(t *loop.Task, txn metastore.Txn) (metastore.Revision, error) {
	if pause := p.pause; pause != nil {
		p.pause = nil
		pause()
	}
	return p.KV.Commit(t, txn)
}

// With an operator's own store, a new machine may be the first to start.
func TestTheFirstDiskDecidesOnTheParentOfARestore(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		kv := &metastoretest.Client{Store: new(metastoretest.Store)}
		require.NoError(t, metastore.Restore(task, kv, "none", metastore.NoBackup()))
		join := func(disks ...lineage.Input) error {
			return metastore.JoinRestoration(task, kv, lineage.Descent{Inputs: disks})
		}
		require.NoError(t, join())
		require.NoError(t, join(lineage.Input{ID: "first", Disk: true}))
		require.NoError(t, join())
		require.ErrorIs(t, join(lineage.Input{ID: "second", Ancestors: []string{"first"}, Disk: true}), metastore.ErrLeftOut)
		_, ancestors, err := metastore.ReadOrigin(task, kv)
		require.NoError(t, err)
		require.Equal(t, []string{"first"}, ancestors)
	})
}

// Each has found the store empty, and is paused before it writes.
func TestAnEmptyStoreGoesEitherToARestoreOrToANewCluster(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		kv := &metastoretest.Client{Store: new(metastoretest.Store)}
		begin := func() { require.NoError(t, metastore.AwaitFilled(task, kv, func() { t.Error("it waits") })) }
		require.ErrorContains(t, metastore.Restore(task, &pausingKV{kv, begin}, "backup", metastore.NoBackup()), "in use already")

		kv = &metastoretest.Client{Store: new(metastoretest.Store)}
		restore := func() { require.NoError(t, metastore.Restore(task, kv, "backup", metastore.NoBackup())) }
		require.NoError(t, metastore.AwaitFilled(task, &pausingKV{kv, restore}, func() {}))
		backup, _, err := metastore.ReadOrigin(task, kv)
		require.NoError(t, err)
		require.Equal(t, "backup", backup)
	})
}
