package repair_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

func TestTrimmingFreesDisksThatAreAllFull(t *testing.T) {
	for name, segmentBytes := range map[string]uint64{"of sealed segments": 200 << 10, "of the open segment": 1 << 30} {
		for _, restart := range []bool{false, true} {
			if restart {
				name += ", whose sequencer has restarted"
			}
			t.Run(name, func(t *testing.T) {
				scenario(t, repair.Options{}, nodes(3), func(r *rig) {
					for _, n := range r.nodes {
						n.fs.SetCapacity(2 << 20)
					}
					r.create(chain.Layout{SegmentBytes: segmentBytes}, "n2")
					for r.tryAppend() == nil {
						r.Sleep(300 * time.Millisecond)
					}
					if restart {
						r.kill("n2")
						r.start("n2")
					}
					r.Sleep(10 * time.Second)
					r.trim(r.tail)
					r.await("appends work again", func() bool { return r.tryAppend() == nil })
					r.Sleep(10 * time.Second)
					r.append(50)
					r.requireReadable()
				})
			})
		}
	}
}

func TestRetentionBySizeKeepsAtLeastThatAndStopsAtACursorUpToItsLimit(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.create(chain.Layout{})
		require.NoError(t, r.home().SetCursor(r.Task, theLog, "slow", 5))
		r.grow(10, 4)
		trimPoint := func(policy chain.Policy) int {
			require.NoError(t, r.home().SetPolicy(r.Task, theLog, policy))
			r.Sleep(5 * time.Second)
			r.requireReadable()
			return int(r.chain().Trim)
		}
		const entryOnDisk = 12 << 10 // in whole blocks
		retain, cursors := chain.Limit{Bytes: 10 * entryOnDisk}, chain.Limit{Bytes: 22 * entryOnDisk}
		require.Equal(t, 0, trimPoint(chain.Policy{Cursors: cursors}), "a limit on cursors trimmed by itself")
		require.Equal(t, 5, trimPoint(chain.Policy{Retain: retain}))
		require.Equal(t, 16, trimPoint(chain.Policy{Retain: retain, Cursors: cursors}))
		require.NoError(t, r.home().DeleteCursor(r.Task, theLog, "slow"))
		require.Equal(t, 28, trimPoint(chain.Policy{Retain: retain}))
		r.awaitTidy()
	})
}

func TestNoLimitOverrulesTheCursorOfADatabase(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.create(chain.Layout{})
		names := []string{"snapshots", "snapshots.db2", "snapshots-like"}
		for i, name := range names {
			require.NoError(t, r.home().SetCursor(r.Task, theLog, name, batch.Position(5+i)))
		}
		r.grow(10, 4)
		const entryOnDisk = 12 << 10
		require.NoError(t, r.home().SetPolicy(r.Task, theLog, chain.Policy{Retain: chain.Limit{Bytes: 10 * entryOnDisk}, Cursors: chain.Limit{Bytes: 22 * entryOnDisk}}))
		for i, want := range []int{5, 6, 16} {
			r.Sleep(5 * time.Second)
			require.EqualValues(t, want, r.chain().Trim)
			require.NoError(t, r.home().DeleteCursor(r.Task, theLog, names[i]))
		}
	})
}

// An operator types the wrong limit, and puts it right while a cursor still holds the entries.
func TestWhatACursorSavedFromAWrongPolicyIsKeptOnceThatIsUndone(t *testing.T) {
	for _, asked := range []int{0, 9} {
		t.Run(fmt.Sprint("with a trim to ", asked), func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(3), func(r *rig) {
				r.create(chain.Layout{})
				require.NoError(t, r.home().SetCursor(r.Task, theLog, "slow", 5))
				r.grow(10, 4)
				require.NoError(t, r.home().SetPolicy(r.Task, theLog, chain.Policy{Retain: chain.Limit{Bytes: 1}}))
				r.Sleep(5 * time.Second)
				_, err := r.home().Trim(r.Task, theLog, batch.Position(asked))
				require.NoError(t, err)

				require.NoError(t, r.home().SetPolicy(r.Task, theLog, chain.Policy{}))
				require.NoError(t, r.home().SetCursor(r.Task, theLog, "slow", 40))
				r.Sleep(5 * time.Second)
				require.EqualValues(t, max(5, asked), r.chain().Trim)
				r.requireReadable()
			})
		})
	}
}

// A disk pads each write to whole blocks, and here every append is a write of its own.
func TestRetentionBySizeBoundsWhatIsOnTheDisk(t *testing.T) {
	const limit = 4 << 20
	for _, size := range []int{100, 4100, 20_000} {
		t.Run(fmt.Sprint(size, " bytes an entry"), func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(3), func(r *rig) {
				r.entryBytes = size
				r.create(chain.Layout{})
				require.NoError(t, r.home().SetPolicy(r.Task, theLog, chain.Policy{Retain: chain.Limit{Bytes: limit}}))
				var most, last int64
				for range 5 * limit / (size + 4096) {
					r.append(1)
					r.Sleep(time.Duration(size+4096) * time.Second / (limit / 8))
					files, _ := r.home().fs.List()
					last = 0
					for _, f := range files {
						last += f.Size
					}
					most = max(most, last)
				}
				t.Logf("at most %d KiB, and at last %d KiB", most>>10, last>>10)
				require.Less(t, most, int64(5*limit/2))
				require.Greater(t, last, int64(limit))
				r.requireReadable()
			})
		})
	}
}

// The appends come faster than the disks sync, so many batches share a write and its padding.
func TestRetentionBySizeKeepsThatMuchWhenBatchesShareWrites(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		const limit = 256 << 10
		r.create(chain.Layout{})
		for range 12 {
			for range 200 {
				record := batch.Record{Writer: batch.NameWriter("", "w"), Sequence: uint64(r.tail), Count: 1, Entries: batch.PackEntries([][]byte{make([]byte, 100)})}
				record.Sign()
				r.home().Gateway.Append(r.log(), []batch.Record{record}, func([]dedup.Answer, error) {})
				r.tail++
				r.Sleep(200 * time.Microsecond)
			}
			r.Sleep(100 * time.Millisecond)
			r.swap()
		}
		require.NoError(t, r.home().SetPolicy(r.Task, theLog, chain.Policy{Retain: chain.Limit{Bytes: limit}}))
		r.Sleep(time.Minute)
		require.NotZero(t, r.chain().Trim)
		var kept int64
		for _, n := range r.nodes {
			var used int64
			files, _ := n.fs.List()
			for _, s := range r.sealed() {
				for _, f := range files {
					if s.Start >= r.chain().Trim && slices.ContainsFunc(s.Placement.Members, func(m loglet.Member) bool { return strings.HasPrefix(f.Name, fmt.Sprintf("%016x-", m.Copy)) }) {
						used += f.Size
					}
				}
			}
			kept = max(kept, used)
		}
		require.GreaterOrEqual(t, kept, int64(limit))
	})
}

func (r *rig) appendWithKeys(entries int) {
	records := make([]batch.Record, entries)
	for i := range records {
		records[i] = batch.Record{Writer: batch.NameWriter("", fmt.Sprint("key ", r.tail)), Count: 1, Entries: batch.PackEntries([][]byte{r.entry(r.tail)})}
		records[i].Sign()
		r.tail++
	}
	answers, err := loop.Await(r.Task, func(done func([]dedup.Answer, error)) { r.home().Gateway.Append(r.log(), records, done) })
	require.NoError(r.t, err)
	require.Equal(r.t, dedup.Answer{Value: uint64(r.tail - 1)}, answers[entries-1])
}

// Each segment begins with a checkpoint of the log's writers, which here takes much of the limit, or more.
func TestCheckpointsPushNoEntryOutOfALimitOnSize(t *testing.T) {
	t.Run("of many parts", func(t *testing.T) { checkpointsPushNothingOut(t, 30, 512<<10, 512<<10) })
	t.Run("of one part", func(t *testing.T) { checkpointsPushNothingOut(t, 1, 24<<10, 192<<10) })
}

func checkpointsPushNothingOut(t *testing.T, thousandsOfKeys int, leastCheckpoint, limit uint64) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.entryBytes = 8
		r.create(chain.Layout{})
		for range thousandsOfKeys {
			r.appendWithKeys(1000)
		}
		r.swap()
		r.Sleep(5 * time.Second)
		require.Greater(t, r.log().CommitPoint().Bytes, leastCheckpoint)
		require.NoError(t, r.home().SetPolicy(r.Task, theLog, chain.Policy{Retain: chain.Limit{Bytes: limit}}))
		quiet, open := r.tail, r.chain().Open().Number
		for range 10 {
			r.appendWithKeys(1)
			r.Sleep(time.Second)
		}
		require.Equal(t, open, r.chain().Open().Number, "a checkpoint alone made the log roll")
		for _, on := range [][]string{{"n2", "n3", "n1"}, {"n3", "n1", "n2"}, {"n2", "n3", "n1"}} {
			r.swap(on...)
			r.appendWithKeys(1)
			r.Sleep(3 * time.Second)
		}
		r.kill(r.chain().Open().Sequencer)
		r.Sleep(10 * time.Second)
		require.LessOrEqual(t, r.chain().Trim, quiet)

		// The limit still holds for entries.
		r.entryBytes = 32 << 10
		for range 2 * int(limit) / r.entryBytes {
			r.appendWithKeys(1)
			r.Sleep(time.Second)
		}
		require.Greater(t, r.chain().Trim, quiet+12)
	})
}

// No segment can be dropped until a later one has a whole checkpoint, which on these disks takes longer than to reach the limit.
func TestALogRollsForItsLimitOnlyBehindAWholeCheckpoint(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.create(chain.Layout{})
		for range 30 {
			r.appendWithKeys(1000)
		}
		require.NoError(t, r.home().SetPolicy(r.Task, theLog, chain.Policy{Retain: chain.Limit{Bytes: 256 << 10}}))
		for _, n := range r.nodes {
			n.incarnation.slower = 50 * time.Millisecond
		}
		r.entryBytes = 128 << 10
		for began := r.Now(); r.Since(began) < 30*time.Second; {
			r.appendWithKeys(1)
			require.LessOrEqual(t, r.chain().Segments.Len(), 4)
		}
		require.NotZero(t, r.chain().First)
	})
}

func TestRetentionByAgeNeverTrimsEarlyAndLetsAnIdleLogRest(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.create(chain.Layout{})
		require.NoError(t, r.home().SetPolicy(r.Task, theLog, chain.Policy{Retain: chain.Limit{Age: time.Minute}}))
		r.append(3)
		r.Sleep(59 * time.Second)
		require.Zero(t, r.chain().Trim)
		r.await("the entries have aged out", func() bool { return r.chain().Trim == 3 })
		r.awaitTidy()
		version := r.chain().Version
		r.Sleep(3 * time.Minute)
		require.Equal(t, version, r.chain().Version)
	})
}

// Under this policy, every look at a segment reads the clock to find its age.
func TestAChangeCostsNoMoreLooksAtALongChainThanAtAShortOne(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.create(chain.Layout{}, "n1")
		archive := chain.Destination{Protocol: "archive", Location: "file://" + t.TempDir()}
		require.NoError(t, r.home().SetPolicy(r.Task, theLog, chain.Policy{Archive: archive, ArchiveAfter: 5 * time.Minute}))
		cost := func(more int) int {
			r.grow(more, 1, "n1")
			r.Sleep(10 * time.Second)
			before := r.home().incarnation.readings
			r.grow(1, 1, "n1")
			r.Sleep(time.Second)
			return r.home().incarnation.readings - before
		}
		short := cost(10)
		require.InEpsilon(t, short, cost(500), 0.25)

		r.Sleep(5 * time.Minute)
		r.await("time alone has archived them", func() bool {
			return !slices.ContainsFunc(r.sealed(), func(s *chain.Segment) bool { return !archive.Holds(s.Placement) })
		})
	})
}
