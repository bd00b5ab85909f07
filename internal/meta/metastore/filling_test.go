package metastore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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

// Each node of a restore brings the ancestors that its directory knows.
func TestANodeThatIsRefusedAsUnrelatedJoinsOnceAnotherHasShownTheRelation(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		kv := &metastoretest.Client{Store: new(metastoretest.Store)}
		require.NoError(t, metastore.Restore(task, kv, "none", metastore.NoBackup()))
		share := func(ancestors ...string) error {
			_, _, err := metastore.ShareAncestors(task, kv, ancestors)
			return err
		}
		require.NoError(t, share("", "first"))
		require.NoError(t, share(), "a new disk")
		require.ErrorIs(t, share("second"), metastore.ErrUnrelated)
		require.ErrorIs(t, share("", "second"), metastore.ErrUnrelated)
		require.NoError(t, share("first", "second"))
		require.NoError(t, share("second"))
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
		_, backup, err := metastore.ShareAncestors(task, kv, nil)
		require.NoError(t, err)
		require.Equal(t, "backup", backup)
	})
}
