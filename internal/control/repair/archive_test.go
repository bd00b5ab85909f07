package repair_test

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/loglets/archive"
	"github.com/switchyard-log/switchyard/internal/loglets/archive/archivetest"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

var scrubbing = repair.Options{ScrubArchiveEvery: 20 * time.Second, ArchiveDeleteAfter: 20 * time.Second}

// archive sends one segment of several blocks to a destination.
func (r *rig) archive(to chain.Destination) {
	r.create(chain.Layout{})
	r.append(100)
	r.moveTo(to)
}

func (r *rig) moveTo(to chain.Destination) {
	_, err := r.home().MoveSegments(r.Task, "log", to, nil, "")
	require.NoError(r.t, err)
	r.await("the segment has moved", func() bool {
		return chain.ArchivedOf(r.sealed()[0].Placement).Mirror == to.Mirror && to.Holds(r.sealed()[0].Placement)
	})
}

func objectFiles(t *testing.T, dir string) []string {
	files, err := filepath.Glob(filepath.Join(dir, "[0-9a-f]*", "*"))
	require.NoError(t, err)
	return files
}

// objectsIn returns the contents of a directory's objects, by name.
func objectsIn(t *testing.T, dir string) map[string]string {
	objects := map[string]string{}
	for _, file := range objectFiles(t, dir) {
		data, err := os.ReadFile(file)
		require.NoError(t, err)
		objects[strings.TrimPrefix(file, dir)] = string(data)
	}
	return objects
}

// A harm changes the object whose name has a suffix, or removes it by returning nil.
type harm struct {
	suffix string
	change func([]byte) []byte
}

func flip(at int) func([]byte) []byte {
	return func(data []byte) []byte {
		data[at] ^= 1
		return data
	}
}

var harms = map[string]harm{
	"a flipped bit":   {".000000", flip(500_000)},
	"a short part":    {".000000", func(data []byte) []byte { return data[:len(data)/2] }},
	"a missing part":  {".000000", func([]byte) []byte { return nil }},
	"a damaged index": {".index", flip(20)},
	"a missing index": {".index", func([]byte) []byte { return nil }},
}

func (h harm) do(t *testing.T, dir string) {
	for name, data := range objectsIn(t, dir) {
		if !strings.HasSuffix(name, h.suffix) {
			continue
		}
		if changed := h.change([]byte(data)); changed == nil {
			require.NoError(t, os.Remove(dir+name))
		} else {
			require.NoError(t, os.WriteFile(dir+name, changed, 0o600))
		}
	}
}

func TestDamageToAnArchiveIsRepairedFromItsMirror(t *testing.T) {
	cases := map[string][2]harm{"different blocks of both": {{".000000", flip(10)}, {".000000", flip(500_000)}}}
	for name, h := range harms {
		cases[name+" in the first"] = [2]harm{h, {suffix: "none"}}
		cases[name+" in the mirror"] = [2]harm{{suffix: "none"}, h}
	}
	for name, harms := range cases {
		t.Run(name, func(t *testing.T) {
			scenario(t, scrubbing, nodes(3), func(r *rig) {
				dirs := [2]string{t.TempDir(), t.TempDir()}
				r.archive(chain.Destination{Protocol: "archive", Location: "file://" + dirs[0], Mirror: "file://" + dirs[1]})
				intact, version := objectsIn(t, dirs[0]), r.sealed()[0].Version
				require.Len(t, intact, 2)
				for i, h := range harms {
					h.do(t, dirs[i])
				}
				r.requireReadable()

				r.await("the damage is found and repaired", func() bool { return r.sealed()[0].Version > version && r.sealed()[0].Whole })
				for _, dir := range dirs {
					require.True(t, maps.Equal(intact, objectsIn(t, dir)), "the objects are not as they were")
				}

				r.trim(r.tail)
				r.await("both are empty", func() bool { return len(objectFiles(t, dirs[0]))+len(objectFiles(t, dirs[1])) == 0 })
			})
		})
	}
}

func TestDamageToTheOnlyCopyInAnArchiveIsReportedUntilItIsRestored(t *testing.T) {
	for name, h := range harms {
		t.Run(name, func(t *testing.T) {
			scenario(t, scrubbing, nodes(3), func(r *rig) {
				dir := t.TempDir()
				r.archive(chain.Destination{Protocol: "archive", Location: "file://" + dir})
				r.Sleep(time.Minute)
				require.True(t, r.home().Repairer.Repair(r.Task).Done, "a scrub found fault with an intact archive")
				intact := objectsIn(t, dir)
				h.do(t, dir)
				r.await("the damage is reported", func() bool {
					return slices.ContainsFunc(r.home().Repairer.Repair(r.Task).Stuck, func(problem string) bool {
						return strings.Contains(problem, `positions 0 to 100 of log "log" are damaged`) && strings.Contains(problem, "the only copy")
					})
				})

				for name, data := range intact {
					require.NoError(t, os.WriteFile(dir+name, []byte(data), 0o600))
				}
				r.awaitRepaired()
				r.requireReadable()
			})
		})
	}
}

func TestAnArchiveGetsAMirrorLaterAndLeavesOneThatIsGone(t *testing.T) {
	scenario(t, scrubbing, nodes(3), func(r *rig) {
		first, lost, last := t.TempDir(), filepath.Join(t.TempDir(), "lost"), t.TempDir()
		r.archive(chain.Destination{Protocol: "archive", Location: "file://" + first})
		r.moveTo(chain.Destination{Protocol: "archive", Location: "file://" + first, Mirror: "file://" + lost})

		require.NoError(t, os.RemoveAll(lost))
		require.NoError(t, os.WriteFile(lost, nil, 0o600)) // Nothing can be written under it now.
		r.await("the loss is reported", func() bool { return !r.home().Repairer.Repair(r.Task).Done })
		r.moveTo(chain.Destination{Protocol: "archive", Location: "file://" + first, Mirror: "file://" + last})
		r.awaitRepaired()
		require.NoError(t, os.RemoveAll(first))
		r.requireReadable()
	})
}

func TestAMoveThatIsCalledOffWhileItCopiesLeavesTheSegmentWhereItWas(t *testing.T) {
	scenario(t, repair.Options{Rate: 256 << 10}, nodes(3), func(r *rig) {
		right := chain.Destination{Protocol: "archive", Location: "file://" + t.TempDir()}
		wrong := chain.Destination{Protocol: "archive", Location: "file://" + t.TempDir()}
		r.archive(right)
		_, err := r.home().MoveSegments(r.Task, "log", wrong, nil, "")
		require.NoError(t, err)
		r.await("it is being copied", func() bool { return r.sealed()[0].Moving != nil })
		r.Sleep(time.Second)
		_, err = r.home().MoveSegments(r.Task, "log", right, nil, "")
		require.NoError(t, err)
		for range 600 {
			require.True(t, right.Holds(r.sealed()[0].Placement))
			r.Sleep(100 * time.Millisecond)
		}
		require.Nil(t, r.sealed()[0].Moving)
	})
}

// After a restore the old cluster owns the archive that a log's segments have been sent to, and no move has begun.
func TestAnArchiveThatSegmentsAreYetToMoveToIsTakenOverToo(t *testing.T) {
	scenario(t, repair.Options{}, nodes(4), func(r *rig) {
		r.create(chain.Layout{}, "n1", "n2", "n3")
		r.grow(1, 1, "n1", "n2", "n3")
		to := chain.Destination{Protocol: "archive", Location: "file://" + t.TempDir()}
		require.NoError(t, archive.New(r.Loop, "old", archivetest.Cluster{}).Claim(r.Task, chain.Archived{Log: r.chain().ID}.At(0, to.Location), ""))
		require.NoError(t, r.log().Update(r.Task, func(c *chain.Chain) (*chain.Change, error) {
			return c.SetMigration(chain.MigrationTarget{Destination: to, Below: c.Open().Number}), nil
		}))
		require.Nil(t, r.sealed()[0].Moving)

		claims, err := r.home().Repairer.ClaimArchives(r.Task, "")
		require.NoError(t, err)
		require.Equal(t, []repair.Claim{{Log: "log", Location: to.Location, Owner: "old"}}, claims)
		_, err = r.home().Repairer.ClaimArchives(r.Task, "old")
		require.NoError(t, err)
		r.await("the segment is archived", func() bool { return to.Holds(r.sealed()[0].Placement) })
	})
}
