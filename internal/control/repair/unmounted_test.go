package repair_test

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/control/repair"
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
	if m.node.archivesFull {
		source = func(*loop.Task, loglet.Offset, loglet.Offset) ([][]byte, error) { return nil, syscall.ENOSPC }
	}
	err := m.Store.Fill(t, m.mounted(p), length, source)
	if err == nil && m.node.afterArchiving != nil {
		m.node.afterArchiving()
	}
	return err
}

func (m mounts) FindOwner(t *loop.Task, site loglet.Placement) error {
	return m.Store.FindOwner(t, m.mounted(site))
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
		r.Sleep(time.Minute)
		require.NoDirExists(t, dir, "only an operator knows that the volume is lost, and not merely away")
		require.NoError(t, os.MkdirAll(filepath.Join(dir, ".unfinished"), 0o700))
		r.awaitRepaired()
		require.True(t, maps.Equal(intact, objectsIn(t, dir)), "the objects are not as they were")
	})
}

func TestAnArchiveThatNoNodeHasMountedIsOutOfReach(t *testing.T) {
	scenario(t, scrubbing, nodes(3), func(r *rig) {
		to := chain.Destination{Protocol: "archive", Location: "file://" + t.TempDir()}
		r.archive(to)
		require.NoError(t, r.home().SetPolicy(r.Task, theLog, chain.Policy{Archive: to}))
		for _, n := range r.nodes {
			n.mountPoints = map[string]string{to.Location: "file://" + t.TempDir()}
		}
		var problems string
		for began := r.Now(); r.Since(began) < 3*time.Minute; r.Sleep(time.Second) {
			if len(r.sealed()) == 1 && r.Since(began) > time.Minute {
				r.grow(1, 1) // The policy sends it to the bare mount point.
			}
			for _, n := range r.nodes {
				problems += strings.Join(finding.Lines(n.Repairer.Problems()), "\n")
			}
			require.NotContains(t, problems, "accept-loss")
		}
		require.Contains(t, problems, "does not see")
		for _, n := range r.nodes {
			written, _ := filepath.Glob(strings.TrimPrefix(n.mountPoints[to.Location], "file://") + "/*/*")
			require.Empty(t, written)
			n.mountPoints = nil
		}
		r.awaitRepaired()
		r.requireReadable()
	})
}

// The nodes share the bare mount point, as they do if it is the file server that has not mounted its disk.
func TestAnArchiveWithoutARecordOfTheLogIsOutOfReach(t *testing.T) {
	scenario(t, scrubbing, nodes(3), func(r *rig) {
		dir := filepath.Join(t.TempDir(), "archive")
		r.archive(chain.Destination{Protocol: "archive", Location: "file://" + dir})
		require.NoError(t, os.Rename(dir, dir+".away"))
		var problems string
		for began := r.Now(); r.Since(began) < 2*time.Minute; r.Sleep(time.Second) {
			for _, n := range r.nodes {
				problems += strings.Join(finding.Lines(n.Repairer.Problems()), "\n")
			}
			require.NotContains(t, problems, "accept-loss")
		}
		require.Contains(t, problems, "not mounted")
		written, _ := filepath.Glob(dir + "/*/*")
		require.Empty(t, written)

		lost, err := r.home().AcceptLoss(r.Task, theLog, 0, nil)
		require.NoError(t, err)
		require.Equal(t, r.tail, lost.To, "an operator who knows that it was emptied can still give it up")
	})
}

func TestGarbageIsDeletedOnceItsArchiveIsMountedAgain(t *testing.T) {
	scenario(t, repair.Options{ArchiveDeleteAfter: time.Second}, nodes(3), func(r *rig) {
		dir := filepath.Join(t.TempDir(), "archive")
		r.archive(chain.Destination{Protocol: "archive", Location: "file://" + dir})
		r.grow(1, 1)
		require.NoError(t, os.Rename(dir, dir+".away"))
		r.trim(100)
		r.Sleep(time.Minute)
		garbage, err := r.home().Repairer.ArchivedGarbage(r.Task)
		require.NoError(t, err)
		err = r.home().Repairer.Purge(r.Task, garbage)
		require.ErrorContains(t, err, "not mounted")
		require.False(t, api.AsError(err).Retryable(), "the command would wait in silence")

		require.NoError(t, os.Rename(dir+".away", dir))
		r.await("the objects are deleted", func() bool { return len(objectFiles(t, dir)) == 0 })
	})
}

// An earlier build has mended the archive into the bare mount point of the node that also scrubs it.
func TestAnArchivedCopyThatOnlyOneNodeSeesIsNotWhole(t *testing.T) {
	for _, holder := range []string{"n1", "n2", "n3"} {
		t.Run(holder, func(t *testing.T) {
			scenario(t, scrubbing, nodes(3), func(r *rig) {
				to := chain.Destination{Protocol: "archive", Location: "file://" + t.TempDir(), Mirror: "file://" + t.TempDir()}
				r.archive(to)
				for name, n := range r.nodes {
					if name != holder {
						n.mountPoints = map[string]string{to.Location: "file://" + t.TempDir()}
					}
				}
				r.Sleep(time.Minute)
				require.False(t, r.sealed()[0].Whole)
				for _, n := range r.nodes {
					n.mountPoints = nil
				}
				r.awaitRepaired()
			})
		})
	}
}

func TestAPurgeSaysWhyItKeepsTheCopyInAnEarlierArchive(t *testing.T) {
	scenario(t, repair.Options{ArchiveDeleteAfter: time.Hour}, nodes(3), func(r *rig) {
		first, second := t.TempDir(), filepath.Join(t.TempDir(), "archive")
		r.archive(chain.Destination{Protocol: "archive", Location: "file://" + first})
		r.moveTo(chain.Destination{Protocol: "archive", Location: "file://" + second})
		require.NoError(t, os.Rename(second, second+".away"))
		garbage, err := r.home().Repairer.ArchivedGarbage(r.Task)
		require.NoError(t, err)
		err = r.home().Repairer.Purge(r.Task, garbage)
		require.ErrorContains(t, err, "stays until its segment can be read")
		require.False(t, api.AsError(err).Retryable(), "the command would wait in silence")
		require.NotEmpty(t, objectFiles(t, first))
	})
}
