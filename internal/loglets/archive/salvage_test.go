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

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/loglets/archive"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// The twin of the search is this: a batch is intact if its bytes are still in its part. Some entries hold a batch of another segment.
func TestDamageCostsOnlyTheBatchesThatItTouches(t *testing.T) {
	for seed := range uint64(60) {
		looptest.Run(t, func(task *loop.Task) {
			dice, dir := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
			largest := []int{20, 3000, 40_000}[seed%3]
			if seed < 2 {
				largest = 300_000 // for two parts
			}
			batches := segmentOf(dice, 80, largest)
			p := chain.Archived{Log: 7}.At(1, "file://"+dir)
			require.NoError(t, archive.New(task.Loop, "live").Fill(task, p, loglet.Offset(len(batches)),
				func(_ *loop.Task, from, to loglet.Offset) ([][]byte, error) { return batches[from:to], nil }))

			objects, err := filepath.Glob(filepath.Join(dir, "00", "*"))
			require.NoError(t, err)
			var parts []byte
			for _, name := range objects {
				data, err := os.ReadFile(name)
				require.NoError(t, err)
				if filepath.Ext(name) != ".index" {
					data = spoil(dice, data, batches)
					parts = append(parts, data...)
				} else if dice.IntN(2) == 0 {
					data[dice.IntN(len(data))] ^= 1
				}
				require.NoError(t, os.WriteFile(name, data, 0o600))
			}

			store := archive.New(task.Loop, "live")
			held, err := loglet.Held(task, store, p, 0)
			require.NoError(t, err)
			for i, b := range batches {
				at, found := loglet.Offset(i), bytes.Index(parts, b)
				intact := found >= 0
				parts = parts[max(found, 0):]
				require.Equal(t, intact, slices.ContainsFunc(held, func(s loglet.Span) bool { return s.From <= at && at < s.To }), "seed %d, batch %d", seed, i)
				got, err := store.Read(task, p, loglet.Range{From: at, To: math.MaxInt64, Limit: 2 * len(b)})
				require.Equal(t, intact, err == nil, "seed %d, batch %d: %v", seed, i, err)
				require.True(t, slices.EqualFunc(batches[i:i+len(got)], got, bytes.Equal), "seed %d, batch %d", seed, i)
			}
		})
	}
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
	if at := bytes.Index(part, batches[dice.IntN(len(batches))]); at >= 0 {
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

func TestARestoreIsToldOfASegmentWhoseIndexIsDamaged(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		dir, batches := t.TempDir(), segmentOf(rand.New(rand.NewPCG(0, 0)), 10, 100)
		store, p := archive.New(task.Loop, "live"), chain.Archived{Log: 7}.At(1, "file://"+dir)
		require.NoError(t, store.Fill(task, p, 10, func(_ *loop.Task, from, to loglet.Offset) ([][]byte, error) { return batches[from:to], nil }))
		require.NoError(t, os.WriteFile(filepath.Join(dir, "00", "0000000000000001.index"), []byte("damaged index"), 0o600))
		extent, err := store.Inspect(task, p)
		require.ErrorIs(t, err, chain.ErrDamagedObject)
		require.EqualValues(t, 10, extent.Tail)
	})
}

func TestARestoreIsToldOfASegmentWhoseIndexIsMissing(t *testing.T) {
	if knownbug.Open(t, "restore-needs-index") {
		return
	}
	looptest.Run(t, func(task *loop.Task) {
		dir, batches := t.TempDir(), segmentOf(rand.New(rand.NewPCG(0, 0)), 10, 100)
		store, p := archive.New(task.Loop, "live"), chain.Archived{Log: 7}.At(1, "file://"+dir)
		require.NoError(t, store.Fill(task, p, 10, func(_ *loop.Task, from, to loglet.Offset) ([][]byte, error) { return batches[from:to], nil }))
		require.NoError(t, os.Remove(filepath.Join(dir, "00", "0000000000000001.index")))
		listed, _ := store.List(task, p.Location)
		require.Len(t, listed, 1)
	})
}

// requireNoForgery archives ten batches, of which the fifth holds a copy of the fourth's and its own header with other contents. It then reads each.
func requireNoForgery(t *testing.T, spoil func(part []byte, fifth int) []byte, wantIntact int) {
	looptest.Run(t, func(task *loop.Task) {
		const segment = 0x0123456789abcdef
		var batches [][]byte
		for at, last := (batch.Boundary{}), (batch.Boundary{}); len(batches) < 10; {
			body := []byte("true")
			if len(batches) == 4 {
				for _, place := range []batch.Boundary{last, at} {
					forged := batch.Checkpoint(segment, place, time.Unix(1e9, 0), nil, []byte("forged"), false)
					body = append(binary.LittleEndian.AppendUint32(body, uint32(len(forged))), forged...)
				}
				body = append(body, make([]byte, 100)...)
			}
			b := batch.Checkpoint(segment, at, time.Unix(1e9, 0), nil, body, false)
			batches, last, at = append(batches, b), at, b.End()
		}
		dir := t.TempDir()
		p, name := chain.Archived{Log: 7}.At(1, "file://"+dir), filepath.Join(dir, "00", "0000000000000001.000000")
		require.NoError(t, archive.New(task.Loop, "live").Fill(task, p, 10, func(_ *loop.Task, from, to loglet.Offset) ([][]byte, error) { return batches[from:to], nil }))
		part, err := os.ReadFile(name)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(name, spoil(part, bytes.Index(part, batches[4])), 0o600))

		store, intact := archive.New(task.Loop, "live"), 0
		for i, b := range batches {
			if got, err := store.Read(task, p, loglet.Range{From: loglet.Offset(i), To: loglet.Offset(i + 1)}); err == nil {
				require.Equal(t, b, got[0], "batch %d", i)
				intact++
			}
		}
		require.GreaterOrEqual(t, intact, wantIntact)
	})
}

func TestABatchWithinAnEntryIsNotServedAfterAFlippedBitInItsHeader(t *testing.T) {
	for bit := range 8 * 68 {
		requireNoForgery(t, func(part []byte, fifth int) []byte {
			part[fifth-4+bit/8] ^= 1 << (bit % 8)
			return part
		}, 9)
	}
}

func TestABatchWithinAnEntryIsNotServedOnceItsHeaderIsGone(t *testing.T) {
	if knownbug.Open(t, "batch-within-an-entry") {
		return
	}
	requireNoForgery(t, func(part []byte, fifth int) []byte {
		clear(part[fifth-4 : fifth+64])
		return part
	}, 9)
}

// heldBesideForeignBytes overwrites the start of a segment's only part with so much of another segment's, and returns what is said to be left.
func heldBesideForeignBytes(t *testing.T, foreign int) (held []loglet.Span) {
	looptest.Run(t, func(task *loop.Task) {
		dir := t.TempDir()
		var parts [2][]byte
		for i := range parts {
			batches := segmentOf(rand.New(rand.NewPCG(uint64(i), 0)), 400, 3000)
			require.NoError(t, archive.New(task.Loop, "live").Fill(task, chain.Archived{Log: 7}.At(uint64(i+1), "file://"+dir), 400,
				func(_ *loop.Task, from, to loglet.Offset) ([][]byte, error) { return batches[from:to], nil }))
			var err error
			parts[i], err = os.ReadFile(filepath.Join(dir, "00", fmt.Sprintf("%016x.000000", i+1)))
			require.NoError(t, err)
		}
		copy(parts[0], parts[1][:min(foreign, len(parts[1]))])
		require.NoError(t, os.WriteFile(filepath.Join(dir, "00", "0000000000000001.000000"), parts[0], 0o600))
		var err error
		held, err = loglet.Held(task, archive.New(task.Loop, "live"), chain.Archived{Log: 7}.At(1, "file://"+dir), 0)
		require.NoError(t, err)
	})
	return held
}

func TestAnotherSegmentsBytesAtTheStartOfAPartCostOnlyWhatTheyCover(t *testing.T) {
	held := heldBesideForeignBytes(t, 8<<10)
	require.Len(t, held, 1)
	require.InDelta(t, 10, int(held[0].From), 9)
	require.EqualValues(t, 400, held[0].To)
}

func TestAnotherSegmentsPartHoldsNothing(t *testing.T) {
	if knownbug.Open(t, "foreign-part-stops-accept-loss") {
		return
	}
	require.Empty(t, heldBesideForeignBytes(t, math.MaxInt))
}
