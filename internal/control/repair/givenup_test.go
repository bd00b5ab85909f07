package repair_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
)

func (n *node) hasSetAside() bool {
	files, _ := n.fs.List()
	return slices.ContainsFunc(files, func(f disk.Entry) bool {
		return strings.HasSuffix(f.Name, ".copy"+memfs.AsideSuffix) && f.Size > entryBytes
	})
}

func TestTheCopiesOfALostSegmentAreSetAsideWhenTheyReturn(t *testing.T) {
	for name, c := range map[string]struct {
		layout chain.Layout
		// meanwhile happens after the loss, and before the nodes return.
		meanwhile func(r *rig, away []string)
	}{
		"quorum":  {chain.Layout{}, func(*rig, []string) {}},
		"striped": {chain.Layout{Protocol: "striped", Replicas: 1, Stripes: 2}, func(*rig, []string) {}},
		"after empty disks have stood in": {chain.Layout{}, func(r *rig, away []string) {
			for _, name := range away {
				n, old := r.nodes[name], r.nodes[name].fs
				n.fs, n.identity = memfs.New(), r.NewID()
				r.start(name)
				r.Sleep(3 * time.Second)
				r.kill(name)
				n.fs, n.identity = old, r.NewID()
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(7), func(r *rig) {
				r.create(c.layout, "n2", "n3", "n4")
				r.grow(1, 10, "n1", "n5", "n6")
				r.awaitRepaired()
				away := r.sealed()[0].Placement.Nodes()
				for _, name := range away {
					r.kill(name)
				}
				r.Sleep(2 * time.Second)
				_, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
				require.NoError(t, err)
				require.Contains(t, strings.Join(r.home().ClusterStatus(r.Task).Warnings, "\n"), "switchyard given-up")

				c.meanwhile(r, away)
				for _, name := range away {
					r.start(name)
				}
				r.awaitTidy()
				for _, name := range away {
					require.True(t, r.nodes[name].hasSetAside(), "%s has deleted its copy", name)
				}
			})
		})
	}
}

// The segment keeps its first entry, and so its placement. The copy with the other entries becomes garbage only by a trim.
func TestATrimDeletesNothingThatWasCutOffASegment(t *testing.T) {
	scenario(t, repair.Options{}, nodes(7), func(r *rig) {
		r.create(chain.Layout{}, "n2", "n3", "n4")
		r.append(1)
		r.Sleep(time.Second)
		older := r.nodes["n2"].fs.Clone()
		r.grow(1, 9, "n1", "n5", "n6")
		r.awaitRepaired()
		for _, name := range []string{"n2", "n3", "n4"} {
			r.kill(name)
		}
		r.nodes["n2"].fs, r.nodes["n2"].identity = older, r.NewID() // Vouching gives an older copy a new identity.
		r.start("n2")
		r.Sleep(2 * time.Second)
		r.await("the loss is accepted", func() bool {
			lost, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
			if err != nil { // Repair keeps trying to move the segment, and a client sends the request again.
				require.ErrorContains(t, err, "has changed meanwhile")
				return false
			}
			require.EqualValues(t, 1, lost.From)
			return true
		})

		r.start("n3")
		r.start("n4")
		r.grow(1, 1)
		r.trim(r.tail)
		r.await("the segment is dropped", func() bool { return r.chain().First > 0 })
		r.awaitTidy()
		require.True(t, r.nodes["n3"].hasSetAside())
	})
}

func TestAnArchiveThatWasGivenUpKeepsItsObjectsUntilThePurge(t *testing.T) {
	scenario(t, repair.Options{ArchiveDeleteAfter: time.Second}, nodes(3), func(r *rig) {
		dir, elsewhere := t.TempDir(), filepath.Join(t.TempDir(), "part")
		r.create(chain.Layout{})
		r.append(5)
		r.moveTo(chain.Destination{Protocol: "archive", Location: "file://" + dir})
		r.awaitTidy()
		parts := func() []string { found, _ := filepath.Glob(dir + "/*/*.000000"); return found }
		part := parts()[0]
		objects, _ := filepath.Glob(strings.TrimSuffix(part, "000000") + "*")
		require.NoError(t, os.Rename(part, elsewhere))
		lost, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
		require.NoError(t, err)
		require.EqualValues(t, 5, lost.To)

		require.NoError(t, os.Rename(elsewhere, part))
		r.Sleep(time.Minute)
		for _, object := range objects {
			require.FileExists(t, object)
		}
		listed, _, err := r.home().Repairer.ListGivenUp(r.Task)
		require.NoError(t, err)
		require.Len(t, listed, 1)
		require.Equal(t, "file://"+dir, listed[0].Place)
		saved, err := r.home().Repairer.SaveGivenUp(r.Task, listed[0].Name)
		require.NoError(t, err)
		require.EqualValues(t, 5, saved.Entries)
		require.Equal(t, 5, bytes.Count(r.givenUp, []byte("\n")))

		require.NotEmpty(t, r.garbage())
		require.NoError(t, r.home().Repairer.PurgeGivenUp(r.Task, listed[0].Name))
		r.await("the archive has deleted it", func() bool { return !slices.Contains(parts(), part) })
	})
}

// The copy is garbage already when the loss is accepted, so the chain no longer names it.
func TestACopyThatWasReplacedBeforeTheLossIsSetAsideWhenItReturns(t *testing.T) {
	for _, newIdentity := range []bool{false, true} {
		t.Run(fmt.Sprint("after an empty disk has stood in: ", newIdentity), func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(4), func(r *rig) {
				dir, away := t.TempDir(), r.nodes["n4"]
				r.create(chain.Layout{}, "n2", "n3", "n4")
				r.grow(1, 5, "n2", "n3", "n4")
				r.grow(1, 5, "n1", "n2", "n3")
				r.awaitRepaired()
				r.kill("n4")
				r.Sleep(2 * time.Second)
				r.moveTo(chain.Destination{Protocol: "archive", Location: "file://" + dir})
				r.loseArchived(dir, 0)
				if old := away.fs; newIdentity {
					away.fs, away.identity = memfs.New(), r.NewID()
					r.start("n4")
					r.Sleep(3 * time.Second)
					r.kill("n4")
					away.fs, away.identity = old, r.NewID()
				}

				r.start("n4")
				r.awaitTidy()
				require.True(t, away.hasSetAside())
				files, _ := away.fs.List()
				aside := slices.DeleteFunc(files, func(f disk.Entry) bool { return !strings.HasSuffix(f.Name, ".copy"+memfs.AsideSuffix) })
				require.Len(t, aside, 1, "the other segment has lost nothing")
			})
		})
	}
}

// archivedPart is the first part of a segment that is archived in a directory.
func (r *rig) archivedPart(dir string, segment uint64) string {
	parts, _ := filepath.Glob(fmt.Sprintf("%s/*/%016x.*000000", dir, r.chain().Segment(segment).Placement.ID))
	require.Len(r.t, parts, 1)
	return parts[0]
}

// loseArchived removes that part, and accepts the loss. Earlier copies in archives are away meanwhile, or there would be no loss.
func (r *rig) loseArchived(dir string, segment uint64) {
	earlier, err := r.home().Repairer.ArchivedGarbage(r.Task)
	require.NoError(r.t, err)
	for _, p := range earlier {
		parts, _ := filepath.Glob(fmt.Sprintf("%s/*/%016x.*000000", strings.TrimPrefix(p.Location, "file://"), p.ID))
		for _, part := range parts {
			away := filepath.Join(r.t.TempDir(), "part")
			require.NoError(r.t, os.Rename(part, away))
			defer func() { require.NoError(r.t, os.Rename(away, part)) }()
		}
	}
	require.NoError(r.t, os.Remove(r.archivedPart(dir, segment)))
	lost, err := r.home().AcceptLoss(r.Task, theLog, segment, new(batch.Position))
	require.NoError(r.t, err)
	require.Less(r.t, lost.From, lost.To)
}

func TestAnArchiveThatALostSegmentHadJustLeftKeepsIt(t *testing.T) {
	scenario(t, minutesNotice, nodes(3), func(r *rig) {
		first, second := t.TempDir(), t.TempDir()
		r.create(chain.Layout{})
		r.append(5)
		r.moveTo(chain.Destination{Protocol: "archive", Location: "file://" + first})
		part := r.archivedPart(first, 0)
		r.moveTo(chain.Destination{Protocol: "archive", Location: "file://" + second})
		r.loseArchived(second, 0)

		r.Sleep(3 * time.Minute)
		require.FileExists(t, part)
		purgeable, err := r.home().Repairer.ArchivedGarbage(r.Task)
		require.NoError(t, err)
		require.Empty(t, purgeable, "purge-archives would waive the notice of what was given up")
		listed, _, err := r.home().Repairer.ListGivenUp(r.Task)
		require.NoError(t, err)
		for _, g := range listed {
			_, err := r.home().Repairer.SaveGivenUp(r.Task, g.Name)
			require.NoError(t, err)
		}
		require.Equal(t, 5, bytes.Count(r.givenUp, []byte("\n")))

		// The segment's other record stays, and must not bring this one back.
		i := slices.IndexFunc(listed, func(g repair.GivenUp) bool { return g.Place == "file://"+first })
		require.NoError(t, r.home().Repairer.PurgeGivenUp(r.Task, listed[i].Name))
		r.Sleep(3 * time.Minute)
		require.NoFileExists(t, part)
	})
}
