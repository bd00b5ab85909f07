package archive_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/loglets/archive"
	"github.com/switchyard-log/switchyard/internal/loglets/archive/archivetest"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// inEachFormat runs a test with a placement in each format.
func inEachFormat(t *testing.T, test func(t *testing.T, a chain.Archived)) {
	t.Run("format 4", func(t *testing.T) { test(t, chain.Archived{Log: 7}) })
	t.Run("format 5", func(t *testing.T) { test(t, chain.Archived{Log: 7, Stamped: true}) })
	t.Run("format 6", func(t *testing.T) { test(t, chain.Archived{Log: 7, Stamped: true, Wide: true}) })
	t.Run("format 7", func(t *testing.T) { test(t, chain.Archived{Log: 7, Stamped: true, Wide: true, Columns: true}) })
}

// write archives batches in a directory, and returns the placement and the paths of its objects. The index is the last.
func write(t *testing.T, task *loop.Task, a chain.Archived, id uint64, dir string, batches [][]byte) (loglet.Placement, []string) {
	p := a.At(id, "file://"+dir).Of(batch.Batch(batches[0]).Segment())
	require.NoError(t, archive.New(task.Loop, "live", archivetest.Cluster{}).Fill(task, p, loglet.Offset(len(batches)),
		func(_ *loop.Task, from, to loglet.Offset) ([][]byte, error) { return batches[from:to], nil }))
	objects, err := filepath.Glob(filepath.Join(dir, "00", fmt.Sprintf("%016x.*", id)))
	require.NoError(t, err)
	return p, objects
}

func readFile(t *testing.T, name string) []byte {
	data, err := os.ReadFile(name)
	require.NoError(t, err)
	return data
}

// locate returns where a batch begins in an intact part, or -1. No stamp covers its checksum.
func locate(part, b []byte) int { return bytes.Index(part, b[:8]) }

// The twin of the search is this: a batch is intact if its bytes are still in its part. Some entries hold a batch of another segment.
// In format 4 that takes a caller who asks for unproven batches too.
func TestDamageCostsOnlyTheBatchesThatItTouches(t *testing.T) {
	inEachFormat(t, func(t *testing.T, a chain.Archived) {
		for seed := range uint64(60) {
			looptest.Run(t, func(task *loop.Task) {
				dice := rand.New(rand.NewPCG(seed, 0))
				largest := []int{20, 3000, 40_000}[seed%3]
				if seed < 2 {
					largest = 300_000 // for two parts
				}
				batches := segmentOf(dice, 80, largest)
				p, objects := write(t, task, a, 1, t.TempDir(), batches)
				p.Unproven = !a.Stamped
				intact := make([]bool, len(batches))
				for _, name := range objects {
					before, data := readFile(t, name), readFile(t, name)
					if filepath.Ext(name) != ".index" {
						data = spoil(dice, data, batches)
						for i, b := range batches {
							if at := locate(before, b); at >= 0 && at+len(b) <= len(data) {
								intact[i] = bytes.Equal(before[at:][:len(b)], data[at:][:len(b)])
							}
						}
					} else if dice.IntN(2) == 0 {
						data[dice.IntN(len(data))] ^= 1
					}
					require.NoError(t, os.WriteFile(name, data, 0o600))
				}

				store := archive.New(task.Loop, "live", archivetest.Cluster{})
				for i, b := range batches {
					got, err := store.Read(task, p, loglet.Range{From: loglet.Offset(i), To: math.MaxInt64, Limit: 2 * len(b)})
					require.Equal(t, intact[i], err == nil, "seed %d, batch %d: %v", seed, i, err)
					require.True(t, slices.EqualFunc(batches[i:i+len(got)], got, bytes.Equal), "seed %d, batch %d", seed, i)
				}
				// An ordinary reader gets no other bytes, and misses nothing that comes before the first damage.
				ordinary := p
				ordinary.Unproven = false
				for i := 0; p.Unproven && i < len(batches); i++ {
					got, err := store.Read(task, ordinary, loglet.Range{From: loglet.Offset(i), To: loglet.Offset(i + 1)})
					if !slices.Contains(intact[:i+1], false) {
						require.NoError(t, err, "seed %d, batch %d", seed, i)
					}
					require.True(t, err != nil || intact[i] && bytes.Equal(batches[i], got[0]), "seed %d, batch %d", seed, i)
				}
				held, err := loglet.Held(task, store, p, 0)
				require.NoError(t, err)
				for at := range loglet.Offset(len(batches)) {
					require.Equal(t, intact[at], slices.ContainsFunc(held, func(s loglet.Span) bool { return s.From <= at && at < s.To }), "seed %d, batch %d", seed, at)
				}
			})
		}
	})
}

func segmentOf(dice *rand.Rand, length, largest int) (batches [][]byte) {
	segment, other, now := dice.Uint64(), dice.Uint64(), time.Unix(1e9, 0)
	for at := (batch.Boundary{}); len(batches) < length; {
		body := make([]byte, dice.IntN(largest))
		for i := range body {
			body[i] = byte(dice.Uint32())
		}
		if dice.IntN(4) == 0 {
			body = append(body, batch.Checkpoint(other, at, now, nil, []byte("nested"), true)...)
		}
		b := batch.Checkpoint(segment, at, now, nil, body, false)
		batches, at = append(batches, b), b.End()
	}
	return batches
}

// spoil flips a bit of one batch's length or header, and one anywhere. It may also blank a stretch, or cut the part short.
func spoil(dice *rand.Rand, part []byte, batches [][]byte) []byte {
	if at := locate(part, batches[dice.IntN(len(batches))]); at >= 0 {
		part[at-4+dice.IntN([]int{4, 68}[dice.IntN(2)])] ^= 1 << dice.IntN(8)
	}
	at := dice.IntN(len(part))
	switch dice.IntN(4) {
	case 0:
		return part[:at]
	case 1:
		clear(part[at:min(len(part), at+4096)])
	default:
		part[at] ^= 1
	}
	return part
}

func TestARestoreIsToldOfASegmentWhoseIndexIsDamagedOrMissing(t *testing.T) {
	inEachFormat(t, func(t *testing.T, a chain.Archived) {
		looptest.Run(t, func(task *loop.Task) {
			p, objects := write(t, task, a, 1, t.TempDir(), segmentOf(rand.New(rand.NewPCG(0, 0)), 400, 3000))
			requireListed := func(flaw error) {
				store := archive.New(task.Loop, "restored", archivetest.Cluster{})
				listed, err := store.List(task, p.Location)
				require.NoError(t, err)
				require.Len(t, listed, 1)
				extent, err := store.Inspect(task, listed[0])
				require.ErrorIs(t, err, flaw)
				require.EqualValues(t, 400, extent.Tail)
			}
			require.NoError(t, os.WriteFile(objects[1], []byte("damaged index"), 0o600))
			requireListed(chain.ErrDamagedObject)
			require.NoError(t, os.Remove(objects[1]))
			requireListed(blob.ErrNotFound)
		})
	})
}

// readBesideForgery archives ten batches, of which the fifth holds made-up versions of the fourth, itself and the sixth.
// It damages the part, reads each batch, and counts those that are served.
func readBesideForgery(t *testing.T, a chain.Archived, spoil func(part []byte, fifth int) []byte) (served int) {
	return readBesideScrubbedForgery(t, a, 0, spoil)
}

func readBesideScrubbedForgery(t *testing.T, a chain.Archived, scrubs int, spoil func(part []byte, fifth int) []byte) (served int) {
	looptest.Run(t, func(task *loop.Task) {
		const segment = 0x0123456789abcdef
		var batches [][]byte
		for at, last := (batch.Boundary{}), (batch.Boundary{}); len(batches) < 10; {
			body := []byte("true")
			if len(batches) == 4 {
				for _, place := range []batch.Boundary{last, at, {Offset: at.Offset + 1}} {
					forged := batch.Checkpoint(segment, place, time.Unix(1e9, 0), nil, []byte("forged"), false)
					body = append(binary.LittleEndian.AppendUint32(body, uint32(len(forged))), forged...)
				}
				body = append(body, bytes.Repeat(binary.LittleEndian.AppendUint64(nil, segment), 13)...) // false ends
			}
			b := batch.Checkpoint(segment, at, time.Unix(1e9, 0), nil, body, false)
			batches, last, at = append(batches, b), at, b.End()
		}
		p, objects := write(t, task, a, 1, t.TempDir(), batches)
		for range scrubs {
			require.NoError(t, archive.New(task.Loop, "live", archivetest.Cluster{}).Fill(task, p, loglet.Offset(len(batches)), nil))
		}
		part := readFile(t, objects[0])
		require.NoError(t, os.WriteFile(objects[0], spoil(part, locate(part, batches[4])), 0o600))

		store := archive.New(task.Loop, "live", archivetest.Cluster{})
		for i, b := range batches {
			if got, err := store.Read(task, p, loglet.Range{From: loglet.Offset(i), To: loglet.Offset(i + 1)}); err == nil {
				require.Equal(t, b, got[0], "batch %d", i)
				served++
			}
		}
	})
	return served
}

func TestABatchWithinAnEntryIsNotServedAfterAFlippedBitInItsHeader(t *testing.T) {
	inEachFormat(t, func(t *testing.T, a chain.Archived) {
		for bit := range 8 * 68 {
			require.GreaterOrEqual(t, readBesideForgery(t, a, func(part []byte, fifth int) []byte {
				part[fifth-4+bit/8] ^= 1 << (bit % 8)
				return part
			}), 9, "bit %d", bit)
		}
	})
}

// In format 4, until a scrub, nothing then shows where the next true batch begins. An accepted loss saves the rest in a file.
func TestABatchWithinAnEntryIsNotServedOnceItsHeaderIsGone(t *testing.T) {
	blank := func(part []byte, fifth int) []byte {
		clear(part[fifth-4 : fifth+64])
		return part
	}
	require.Equal(t, 9, readBesideForgery(t, chain.Archived{Log: 7, Stamped: true}, blank))
	require.Equal(t, 4, readBesideForgery(t, chain.Archived{Log: 7}, blank))
	require.Equal(t, 9, readBesideScrubbedForgery(t, chain.Archived{Log: 7}, 1, blank))
}

func TestABatchWithinAnEntryIsNotServedFromAPartThatIsCutShort(t *testing.T) {
	inEachFormat(t, func(t *testing.T, a chain.Archived) {
		for cut := 0; cut < 380; cut += 10 {
			require.Equal(t, 4, readBesideForgery(t, a, func(part []byte, fifth int) []byte { return part[:fifth+cut] }))
		}
	})
}

// heldBesideForeignBytes overwrites the start of a segment's only part with so much of another segment's,
// and its index too. It returns what is said to be left.
func heldBesideForeignBytes(t *testing.T, a chain.Archived, foreign int) (held []loglet.Span) {
	looptest.Run(t, func(task *loop.Task) {
		dir := t.TempDir()
		p, own := write(t, task, a, 1, dir, segmentOf(rand.New(rand.NewPCG(0, 0)), 400, 3000))
		_, other := write(t, task, a, 2, dir, segmentOf(rand.New(rand.NewPCG(1, 0)), 400, 3000))
		part, others := readFile(t, own[0]), readFile(t, other[0])
		copy(part, others[:min(foreign, len(others))])
		require.NoError(t, os.WriteFile(own[0], part, 0o600))
		require.NoError(t, os.Rename(other[1], own[1]))
		p.Unproven = !a.Stamped
		var err error
		held, err = loglet.Held(task, archive.New(task.Loop, "live", archivetest.Cluster{}), p, 0)
		require.NoError(t, err)
	})
	return held
}

func TestAnotherSegmentsBytesAtTheStartOfAPartCostOnlyWhatTheyCover(t *testing.T) {
	inEachFormat(t, func(t *testing.T, a chain.Archived) {
		held := heldBesideForeignBytes(t, a, 8<<10)
		require.Len(t, held, 1)
		require.InDelta(t, 10, int(held[0].From), 9)
		require.EqualValues(t, 400, held[0].To)
	})
}

func TestAnotherSegmentsPartHoldsNothing(t *testing.T) {
	inEachFormat(t, func(t *testing.T, a chain.Archived) { require.Empty(t, heldBesideForeignBytes(t, a, math.MaxInt)) })
}

// A restore cannot say which segment it expects.
func TestAnotherSegmentsObjectsAreNotTakenForAPlacementsOwnInFormat5(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		a, dir := chain.Archived{Log: 7, Stamped: true}, t.TempDir()
		p, own := write(t, task, a, 1, dir, segmentOf(rand.New(rand.NewPCG(0, 0)), 10, 100))
		_, other := write(t, task, a, 2, dir, segmentOf(rand.New(rand.NewPCG(1, 0)), 10, 100))
		for i := range own {
			require.NoError(t, os.Rename(other[i], own[i]))
		}
		extent, err := archive.New(task.Loop, "restored", archivetest.Cluster{}).Inspect(task, p.Of(0))
		require.ErrorIs(t, err, chain.ErrDamagedObject)
		require.Zero(t, extent.Tail)
	})
}
