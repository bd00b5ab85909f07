package metastore_test

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/meta/metastore/metastoretest"
)

// A node with an empty directory learns only from the store how old its cluster is.
func TestANodeWritesNothingToTheStoreOfAClusterThatIsTooOld(t *testing.T) {
	scenario(t, func(s *stage) {
		var store metastoretest.Store
		open := func(name string) *metastore.Store {
			return metastore.New(s.Join(name), &metastoretest.Client{Store: &store}, slog.New(slog.DiscardHandler))
		}
		join := func(n *metastore.Node) error { n.Name = "founder"; return nil }
		founder := open("founder")
		founder.InitialVersion = version.V2
		_ = founder.UpdateNode(s.Task, "founder", join) // It may refuse what it has just written.
		before := store.Revision()

		var told error
		newcomer := open("newcomer")
		newcomer.OnTooOld = func(err error) { told = err }
		assert.ErrorIs(t, newcomer.Sync(s.Task), version.ErrTooOld)
		assert.ErrorIs(t, told, version.ErrTooOld)
		assert.False(t, newcomer.Loaded())
		assert.Equal(t, before, store.Revision())
	})
}
