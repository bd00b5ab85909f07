package repair_test

import (
	"bytes"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// inEntry flips a bit of the entry at a position.
func inEntry(p byte) harm {
	return harm{".000000", func(data []byte) []byte {
		return flip(bytes.Index(data, bytes.Repeat([]byte{p}, entryBytes)) + 100)(data)
	}}
}

func inEachFormat(t *testing.T, name string, test func(t *testing.T, format4 bool)) {
	t.Run(name+" in format 4", func(t *testing.T) { test(t, true) })
	t.Run(name+" in format 5", func(t *testing.T) { test(t, false) })
}

func TestAnAcceptedLossTakesOnlyTheDamagedEntriesOfAnArchive(t *testing.T) {
	index := harms["a damaged index"]
	for name, c := range map[string]struct {
		sites [][]harm
		lost  []batch.Position
	}{
		"the index":                           {sites: [][]harm{{index}}},
		"an entry":                            {[][]harm{{inEntry(40)}}, []batch.Position{40}},
		"the last entry":                      {[][]harm{{inEntry(99)}}, []batch.Position{99}},
		"an entry, and no index":              {[][]harm{{inEntry(40), harms["a missing index"]}}, []batch.Position{40}},
		"one's index, and the other's entry":  {sites: [][]harm{{index}, {inEntry(40)}}},
		"neighbours, and one entry with both": {[][]harm{{inEntry(40), inEntry(42)}, {inEntry(41), inEntry(42)}}, []batch.Position{42}},
	} {
		inEachFormat(t, name, func(t *testing.T, format4 bool) {
			scenario(t, repair.Options{}, nodes(3), func(r *rig) {
				r.format4 = format4
				dirs := []string{t.TempDir(), t.TempDir()}
				to := chain.Destination{Protocol: "archive", Location: "file://" + dirs[0]}
				if len(c.sites) > 1 {
					to.Mirror = "file://" + dirs[1]
				}
				r.archive(to)
				r.awaitTidy()
				r.restartAll(func() { // No node has the index then.
					for i, harms := range c.sites {
						for _, h := range harms {
							h.do(t, dirs[i])
						}
					}
				})
				lost, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
				require.NoError(t, err)
				require.EqualValues(t, len(c.lost), lost.To-lost.From)

				r.awaitRepaired()
				readable := map[batch.Position]bool{}
				for p := range r.tail {
					readable[p] = len(c.lost) == 0 || p != c.lost[0]
				}
				r.requireOnly(readable)
			})
		})
	}
}

func TestAnArchiveWhoseBatchesAreAllIntactMendsItself(t *testing.T) {
	for name, h := range map[string]harm{
		"a damaged index":     harms["a damaged index"],
		"a missing index":     harms["a missing index"],
		"a damaged length":    {".000000", flip(1)},
		"a damaged directory": {".000000", func(data []byte) []byte { return flip(len(data) - 1)(data) }},
	} {
		inEachFormat(t, name, func(t *testing.T, format4 bool) {
			scenario(t, scrubbing, nodes(3), func(r *rig) {
				r.format4 = format4
				dir := t.TempDir()
				r.archive(chain.Destination{Protocol: "archive", Location: "file://" + dir})
				intact, version := objectsIn(t, dir), r.sealed()[0].Version
				r.restartAll(func() { h.do(t, dir) })
				r.requireReadable()
				r.await("the damage is found and repaired", func() bool { return r.sealed()[0].Version > version && r.sealed()[0].Whole })
				require.True(t, maps.Equal(intact, objectsIn(t, dir)), "the objects are not as they were")
			})
		})
	}
}

// Every batch of such a copy can be read, but a restore needs the index.
func TestNoCopyIsGivenUpForAnArchiveWhoseIndexDoesNotReadBack(t *testing.T) {
	for _, name := range []string{"a damaged index", "a missing index"} {
		t.Run(name, func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(3), func(r *rig) {
				dir, written := t.TempDir(), 0
				to := chain.Destination{Protocol: "archive", Location: "file://" + dir}
				r.create(chain.Layout{})
				r.append(100)
				for _, n := range r.nodes {
					n.afterArchiving = func() {
						written++
						harms[name].do(t, dir)
					}
				}
				_, err := r.home().MoveSegments(r.Task, "log", to, nil, "")
				require.NoError(t, err)
				r.Sleep(10 * time.Second)
				require.NotZero(t, written)
				require.False(t, to.Holds(r.sealed()[0].Placement), "the segment has moved")

				for _, n := range r.nodes {
					n.afterArchiving = nil
				}
				r.await("the segment has moved", func() bool { return to.Holds(r.sealed()[0].Placement) })
				r.requireReadable()
			})
		})
	}
}
