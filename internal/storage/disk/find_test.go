package disk_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	batchformat "github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/loglet"
)

const segmentID = 77

// contents are real batches, and what a naive twin knows of them.
type contents struct {
	batches [][]byte
	entries [][]byte
	offsets []loglet.Offset // of each entry's batch
}

// segment makes a batch for each list of sizes of entries. Records have from none to two entries, or a hundred.
func segment(sizes [][]int) (c contents) {
	var at batchformat.Boundary
	for _, sizes := range sizes {
		var records []batchformat.Record
		for len(sizes) > 0 {
			var entries [][]byte
			n := min(len(sizes), []int{1, 0, 2, 100}[len(records)%4])
			for _, size := range sizes[:n] {
				entry := make([]byte, size)
				copy(entry, binary.LittleEndian.AppendUint64(nil, uint64(len(c.entries))))
				entries, c.entries, c.offsets = append(entries, entry), append(c.entries, entry), append(c.offsets, at.Offset)
			}
			records, sizes = append(records, batchformat.Record{Count: n, Fence: uint64(len(c.entries) / 7), Generation: 3, Entries: batchformat.PackEntries(entries)}), sizes[n:]
		}
		b := batchformat.Encode(segmentID, at, time.Unix(int64(at.Offset), 0), records)
		c.batches, at = append(c.batches, b), b.End()
	}
	return c
}

func (r *rig) writeBatches(c contents, from, to int) {
	_, err := await(r, func(done func(struct{}, error)) {
		r.store.Write(1, loglet.Offset(from), c.batches[from:to], 0, func(err error) { done(struct{}{}, err) })
	})
	r.must(err)
}

// store1 writes the batches to copy 1, each by itself.
func (r *rig) store1(c contents) {
	for n := range c.batches {
		r.writeBatches(c, n, n+1)
	}
}

// find looks up entries of copy 1. Unless that fails, it checks that they are all that are wanted of the first one's batch.
func (r *rig) find(c contents, from, to int) error {
	r.t.Helper()
	q := loglet.Query{From: uint64(from), To: uint64(to), Length: loglet.Offset(len(c.batches))}
	e, err := await(r, func(done func(loglet.Excerpt, error)) { r.store.Find(1, q, done) })
	if err != nil {
		return err
	}
	piece, err := batchformat.CheckExcerpt(e, segmentID, q)
	require.NoError(r.t, err, "position %d", from)
	require.True(r.t, slices.Equal(batchformat.Find(0, c.batches, q).Entries, e.Entries), "the spans from %d are those of the whole batch", from)
	end := from + 1
	for end < min(to, len(c.entries)) && c.offsets[end] == c.offsets[from] {
		end++
	}
	require.Equal(r.t, c.offsets[from]+1, e.Next)
	require.True(r.t, slices.EqualFunc(c.entries[from:end], slices.Collect(piece.Entries.All()), slices.Equal), "positions %d to %d", from, to)
	return nil
}

func TestOneEntryCostsLittleOfTheDiskHoweverItWasBatched(t *testing.T) {
	kilobytes := func(n int) []int { return slices.Repeat([]int{1024}, n) }
	for name, c := range map[string]contents{
		"one to a batch":    segment(slices.Repeat([][]int{kilobytes(1)}, 1000)),
		"a few to a batch":  segment(slices.Repeat([][]int{kilobytes(15), kilobytes(3), nil}, 100)),
		"full batches":      segment(slices.Repeat([][]int{kilobytes(250)}, 12)),
		"the largest":       segment(slices.Repeat([][]int{kilobytes(1024)}, 3)),
		"beside a huge one": segment(slices.Repeat([][]int{{1024, 1000 << 10, 1024}}, 3)),
	} {
		for _, together := range []bool{false, true} { // as appends write them, and as a repair does
			fs := memfs.New()
			r := startWith(t, fs, disk.Options{CacheBytes: 1}, 1)
			if together {
				r.writeBatches(c, 0, len(c.batches))
			} else {
				r.store1(c)
			}
			r.rest()
			r.store.Close()
			r = r.next(fs)
			r.inspect(1)
			var most int64
			for p := 0; p < len(c.entries); p += 1 + len(c.entries)/300 {
				before := fs.BytesRead()
				if r.must(r.find(c, p, p+1)); len(c.entries[p]) == 1024 {
					most = max(most, fs.BytesRead()-before)
				}
			}
			t.Logf("%s: at most %d KiB", name, most>>10)
			require.LessOrEqual(t, most, int64(40<<10), name)
			require.Positive(t, most)
		}
	}
}

func randomSegment(random *rand.Rand, batches int) contents {
	sizes := make([][]int, batches)
	for n := range sizes {
		for range []int{0, 1, 1, 3, 40}[random.IntN(5)] {
			sizes[n] = append(sizes[n], []int{0, 8, 100, 700, 3000}[random.IntN(5)])
		}
	}
	return segment(sizes)
}

// Seals and repairs write what a copy has already, leave holes and fill them.
func TestEveryEntryIsFoundInWhateverOrderItsBatchCame(t *testing.T) {
	for seed := range uint64(40) {
		random, fs := rand.New(rand.NewPCG(seed, 0)), memfs.New()
		c, opts := randomSegment(random, 30), memfs.SmallOptions()
		opts.FrameBytes = []int64{8 << 10, 256 << 10}[seed%2]
		r, held := startWith(t, fs, opts, seed), map[loglet.Offset]bool{}
		for range 8 {
			from := random.IntN(len(c.batches))
			to := min(len(c.batches), from+1+random.IntN(12))
			r.writeBatches(c, from, to)
			for n := from; n < to; n++ {
				held[loglet.Offset(n)] = true
			}
			switch random.IntN(4) {
			case 0: // The index comes from the sidecar.
				r.store.Close()
				r = r.next(fs)
			case 1: // Some of it comes from the file.
				fs = fs.Clone()
				r = r.next(fs)
			}
			for range 30 {
				p := random.IntN(len(c.entries))
				if err := r.find(c, p, p+1+random.IntN(50)); held[c.offsets[p]] {
					require.NoError(t, err, "seed %d, position %d", seed, p)
				} else {
					require.ErrorIs(t, err, disk.ErrAbsent)
				}
			}
		}
	}
}

func TestABatchThatIsSyncedDuringALookupIsNotTakenToLieBeyondIt(t *testing.T) {
	c, opts := segment([][]int{{100}, {100}}), memfs.SmallOptions()
	opts.CacheBytes = 1
	for seed := range uint64(50) {
		r := startWith(t, memfs.New(), opts, seed)
		r.writeBatches(c, 0, 1)
		r.store.Write(1, 1, c.batches[1:], 0, func(error) {})
		if err := r.find(c, 1, 2); err != nil {
			require.ErrorIs(t, err, disk.ErrAbsent)
		}
	}
}

func TestALookupNeverReturnsDamagedBytesAndRecordsTheDamage(t *testing.T) {
	c, intact := segment([][]int{{100}, slices.Repeat([]int{500}, 12), {100, 100}}), memfs.New()
	r := start(t, intact)
	r.store1(c)
	r.rest()
	r.store.Close()
	files, err := intact.List()
	require.NoError(t, err)
	file := files[slices.IndexFunc(files, func(e disk.Entry) bool { return strings.HasSuffix(e.Name, ".copy") })]
	failures := 0
	for bit := int64(0); bit < 8*4*block; bit += 61 {
		fs := intact.Clone()
		require.True(t, fs.FlipBit(file.Name, bit))
		r := r.next(fs)
		for p := range c.entries {
			if err := r.find(c, p, p+3); err != nil {
				require.ErrorIs(t, err, disk.ErrDamaged)
				failures++
			}
		}
	}
	require.Positive(t, failures)
}

func TestNoFlippedBitMakesADirectoryPassForItsBatch(t *testing.T) {
	c, intact := segment([][]int{slices.Repeat([]int{500}, 12)}), memfs.New()
	r := start(t, intact)
	r.store1(c)
	r.rest()
	name := r.file(".copy").Name
	r.store.Close()
	for bit := range int64(8 * 128) { // The frame's header, and what follows it.
		fs := intact.Clone()
		require.True(t, fs.FlipBit(name, bit))
		if got, err := r.next(fs).read(1, 0, 1, 1); err == nil {
			require.True(t, slices.Equal(c.batches[0], got[0]), "with bit %d flipped, a read returns other bytes", bit)
		}
	}
}
