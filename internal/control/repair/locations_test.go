package repair_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

func TestAnotherSegmentsObjectsAtOneLocationAreMendedFromTheOther(t *testing.T) {
	for _, format := range []int{4, 5} {
		for spoilt, name := range []string{"archive", "mirror"} {
			t.Run(fmt.Sprint("the ", name, " in format ", format), func(t *testing.T) {
				scenario(t, repair.Options{ScrubArchiveEvery: time.Minute}, nodes(3), func(r *rig) {
					r.format4 = format == 4
					dirs := []string{t.TempDir(), t.TempDir()}
					r.create(chain.Layout{})
					r.grow(2, 10)
					r.moveTo(chain.Destination{Protocol: "archive", Location: "file://" + dirs[0], Mirror: "file://" + dirs[1]})
					r.awaitTidy()
					r.await("the scrub has stored format 4's digests", func() bool {
						digests, _ := filepath.Glob(filepath.Join(dirs[spoilt], "*", "*.digests"))
						return format == 5 || len(digests) == 2
					})
					intact := objectsIn(t, dirs[spoilt])
					sealed := r.sealed()
					id := func(i int) string { return fmt.Sprintf("%016x", sealed[i].Placement.ID) }
					r.restartAll(func() {
						for name, data := range intact {
							if _, suffix, ok := strings.Cut(name, id(1)); ok {
								require.NoError(t, os.WriteFile(filepath.Join(dirs[spoilt], id(0)[:2], id(0)+suffix), []byte(data), 0o600))
							}
						}
					})

					r.requireReadable()
					lost, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
					require.NoError(t, err)
					require.False(t, lost.Any())
					require.False(t, maps.Equal(intact, objectsIn(t, dirs[spoilt])))
					r.await("the scrub has mended the location", func() bool { return maps.Equal(intact, objectsIn(t, dirs[spoilt])) })
					r.awaitRepaired()
				})
			})
		}
	}
}

func TestAnAcceptedLossSavesWhatFormat4CannotProveBehindALostHeader(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.format4, r.entryBytes = true, 3000
		dir := t.TempDir()
		r.archive(chain.Destination{Protocol: "archive", Location: "file://" + dir})
		r.awaitTidy()
		harm{".000000", func(data []byte) []byte {
			clear(data[bytes.Index(data, r.entry(40))+r.entryBytes-10 : bytes.Index(data, r.entry(41))])
			return data
		}}.do(t, dir)

		lost, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
		require.NoError(t, err)
		require.EqualValues(t, 40, lost.From)
		require.Less(t, lost.To, batch.Position(47), "the block's directory shows where a batch begins in every 16 KiB")
		require.Positive(t, lost.Saved)
		require.EqualValues(t, lost.To-42, lost.Saved)
	})
}

// The damage comes before any scrub has stored digests. A writer could have made up the batches behind it inside an entry.
func TestWhatFormat4CannotProveBeforeItsFirstScrubIsNeverServedAndIsSaved(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.format4, r.entryBytes = true, 3000
		dir := t.TempDir()
		r.archive(chain.Destination{Protocol: "archive", Location: "file://" + dir})
		r.awaitTidy()
		harm{".000000", func(data []byte) []byte {
			clear(data[bytes.Index(data, r.entry(40))+r.entryBytes-10 : bytes.Index(data, r.entry(41))])
			return data
		}}.do(t, dir)
		r.restartAll(func() {}) // No cache has the entries.

		// Entries 40 and 41 are damaged. Those from 42 on are intact, and unproven up to the next batch that the block's directory lists.
		// It lists one in every 16 KiB, which is five of these entries.
		const damaged, unproven, proven = 40, 42, 44
		for p := batch.Position(damaged); p < proven; p++ {
			served := 0
			_ = r.Within(10*time.Second, func(t *loop.Task) error {
				for chunk := range r.home().Gateway.Read(t, r.log(), gateway.Range{From: &p, To: new(p + 1)}) {
					served += int(chunk.Count)
				}
				return nil
			})
			require.Zero(t, served, "position %d is served before the loss is accepted", p)
		}

		lost, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
		require.NoError(t, err)
		require.Equal(t, []batch.Position{damaged, proven}, []batch.Position{lost.From, lost.To})
		readable := map[batch.Position]bool{}
		for p := range r.tail {
			readable[p] = p < damaged || p >= proven
		}
		r.requireOnly(readable)

		require.EqualValues(t, proven-unproven, lost.Saved)
		file := json.NewDecoder(bytes.NewReader(r.givenUp))
		for p := batch.Position(unproven); p < proven; p++ {
			var saved repair.UnprovenEntry
			require.NoError(t, file.Decode(&saved))
			require.Equal(t, repair.UnprovenEntry{Position: p, Data: r.entry(p), Log: "log"}, saved)
		}
		require.False(t, file.More())
	})
}

func TestALostHeaderInAnArchiveFromBeforeAnUpgradeCostsNoIntactBatch(t *testing.T) {
	scenario(t, scrubbing, nodes(3), func(r *rig) {
		r.format4, r.entryBytes = true, 3000
		dir := t.TempDir()
		r.archive(chain.Destination{Protocol: "archive", Location: "file://" + dir})
		r.format4 = false
		r.Sleep(5 * time.Minute)
		harm{".000000", func(data []byte) []byte {
			clear(data[bytes.Index(data, r.entry(40))+r.entryBytes-10 : bytes.Index(data, r.entry(41))])
			return data
		}}.do(t, dir)

		lost, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
		require.NoError(t, err)
		require.EqualValues(t, 42, lost.To)
	})
}

func TestStatusOffersToAcceptALossOnlyForAnArchiveThatAnswers(t *testing.T) {
	scenario(t, scrubbing, nodes(3), func(r *rig) {
		dir := filepath.Join(t.TempDir(), "archive")
		r.archive(chain.Destination{Protocol: "archive", Location: "file://" + dir})
		says := func(text string) bool {
			problems := r.home().Repairer.Repair(r.Task).Stuck
			for _, n := range r.nodes {
				problems = append(problems, finding.Lines(n.Repairer.Problems())...)
			}
			return strings.Contains(strings.Join(problems, "\n"), text)
		}
		require.NoError(t, os.Rename(dir, dir+".away"))
		require.NoError(t, os.WriteFile(dir, nil, 0o600)) // Every request fails now, and none with "not found".
		r.await("the caretaker has given its reason", func() bool {
			require.False(t, says("accept-loss"))
			return says("mend the way")
		})

		harms["a missing part"].do(t, dir+".away")
		require.NoError(t, os.Remove(dir))
		require.NoError(t, os.Rename(dir+".away", dir))
		r.await("the loss can be accepted", func() bool { return says("accept-loss log --from 0 --to 100") })
		require.True(t, says("see that it is mounted"))
	})
}

func TestANodeThatLacksAnArchivesMountDoesNotOfferToAcceptItsLoss(t *testing.T) {
	for _, unmounted := range [][]string{{"n1", "n2"}, {"n2", "n3"}} { // The segment's caretaker is in one of these.
		t.Run(fmt.Sprint(unmounted), func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(3), func(r *rig) {
				from := chain.Destination{Protocol: "archive", Location: "file://" + t.TempDir()}
				r.archive(from)
				for _, name := range unmounted {
					r.nodes[name].mountPoints = map[string]string{from.Location: "file://" + t.TempDir()}
				}
				_, err := r.home().MoveSegments(r.Task, "log", chain.Destination{Protocol: "archive", Location: "file://" + t.TempDir()}, nil, "")
				require.NoError(t, err)
				var problems string
				r.await("the segment has moved, or cannot", func() bool {
					for _, n := range r.nodes {
						problems += strings.Join(finding.Lines(n.Repairer.Problems()), "")
					}
					return problems != "" || !from.Holds(r.sealed()[0].Placement)
				})
				require.NotContains(t, problems, "accept-loss")
			})
		})
	}
}

func TestASlowArchiveDoesNotHoldUpTheRepairOfALostMachinesCopies(t *testing.T) {
	scenario(t, repair.Options{}, nodes(4), func(r *rig) {
		r.create(chain.Layout{}, "n1", "n2", "n4")
		r.grow(6, 1, "n1", "n2", "n4")
		r.awaitRepaired()
		for _, n := range r.nodes {
			n.archivingTakes = time.Hour
		}
		to := chain.Destination{Protocol: "archive", Location: "file://" + t.TempDir()}
		_, err := r.home().MoveSegments(r.Task, "log", to, nil, "")
		require.NoError(t, err)
		r.Sleep(time.Second)
		r.kill("n4")
		for _, n := range r.nodes {
			n.archivingTakes = 0 // for the moves that begin from now on
		}
		r.awaitRepaired()
		r.await("the archiving goes on", func() bool { return to.Holds(r.sealed()[5].Placement) })
	})
}
