package repair_test

import (
	"maps"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// mounted leads a node that lacks an archive's mount to its own mount point.
func (m mounts) mounted(p loglet.Placement) loglet.Placement {
	if own, ok := m.node.mountPoints[p.Location]; ok {
		p.Location = own
	}
	return p
}

func (m mounts) Fill(t *loop.Task, p loglet.Placement, length loglet.Offset, source loglet.Source) error {
	if m.node.archivingTakes > 0 {
		t.Sleep(m.node.archivingTakes)
	}
	err := m.Store.Fill(t, m.mounted(p), length, source)
	if err == nil && m.node.afterArchiving != nil {
		m.node.afterArchiving()
	}
	return err
}

func (m mounts) Probe(t *loop.Task, site loglet.Placement, check func(uint64) error) error {
	return m.Store.Probe(t, m.mounted(site), check)
}

func (m mounts) FindProbe(t *loop.Task, site loglet.Placement, id uint64) error {
	return m.Store.FindProbe(t, m.mounted(site), id)
}

func TestAnArchiveIsNotRepairedIntoAnEmptyMountPoint(t *testing.T) {
	scenario(t, scrubbing, nodes(3), func(r *rig) {
		dir := t.TempDir()
		to := chain.Destination{Protocol: "archive", Location: "file://" + dir, Mirror: "file://" + t.TempDir()}
		r.archive(to)
		intact := objectsIn(t, dir)
		require.NoError(t, os.RemoveAll(dir))
		for _, n := range r.nodes {
			n.mountPoints = map[string]string{to.Location: "file://" + t.TempDir()}
		}
		r.Sleep(time.Minute)
		require.False(t, r.home().Repairer.Repair(r.Task).Done, "the archive is gone, and counts as whole")
		r.requireReadable()
		for _, n := range r.nodes {
			require.Empty(t, objectsIn(t, strings.TrimPrefix(n.mountPoints[to.Location], "file://")))
			n.mountPoints = nil
		}
		r.awaitRepaired()
		require.True(t, maps.Equal(intact, objectsIn(t, dir)), "the objects are not as they were")
	})
}
