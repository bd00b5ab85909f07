package repair_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

func (m mounts) Confirm(t *loop.Task, site loglet.Placement) error {
	if m.node.archivesUnsynced {
		return syscall.EIO
	}
	return m.Store.Confirm(t, m.mounted(site))
}

func TestASegmentKeepsItsCopiesUntilItsObjectsAreDurable(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.create(chain.Layout{})
		r.grow(1, 10)
		for _, n := range r.nodes {
			n.archivesUnsynced = true
		}
		dir := t.TempDir()
		r.sendFirst(chain.Destination{Protocol: "archive", Location: "file://" + dir})
		r.Sleep(10 * time.Second)
		require.Len(t, objectFiles(t, dir), 2)
		require.Len(t, r.sealed()[0].Placement.Members, 3)
		for _, n := range r.nodes {
			n.archivesUnsynced = false
		}
		r.await("the segment has moved", func() bool { return r.sealed()[0].Placement.Protocol == "archive" })
	})
}
