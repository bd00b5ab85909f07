package archive

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/loglets/archive/archivetest"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// A meteredStore counts the bytes of the ranges that are fetched.
type meteredStore struct {
	blob.Store
	bytes int64
}

func (m *meteredStore) GetRange(ctx context.Context, name string, from, length int64) ([]byte, error) {
	m.bytes += length
	return m.Store.GetRange(ctx, name, from, length)
}

func TestAnEntryIsFoundForLittleMoreThanItsOwnBytesAndNeverDamaged(t *testing.T) {
	const segment = 77
	var (
		random  = rand.New(rand.NewPCG(1, 2))
		batches [][]byte
		entries [][]byte
		offsets []loglet.Offset // of each entry's batch
		at      batch.Boundary
	)
	for at.Bytes < partBytes+blockBytes {
		var records []batch.Record
		for range []int{0, 1, 1, 1, 1, 1, 4, 150}[random.IntN(8)] {
			var own [][]byte
			for range random.IntN(4) {
				own = append(own, append(binary.AppendUvarint(nil, uint64(len(entries)+len(own))), make([]byte, 1000)...))
				offsets = append(offsets, at.Offset)
			}
			entries, records = append(entries, own...), append(records, batch.Record{Count: len(own), Fence: uint64(len(entries) / 40), Generation: 3, Entries: batch.PackEntries(own)})
		}
		b := batch.Encode(segment, at, time.Unix(int64(at.Offset), 0), records)
		batches, at = append(batches, b), b.End()
	}

	looptest.Run(t, func(task *loop.Task) {
		dir, s := t.TempDir(), New(task.Loop, "cluster", archivetest.Cluster{})
		p, err := s.Place(loglet.Request{Location: (&url.URL{Scheme: "file", Path: dir}).String()})
		require.NoError(t, err)
		require.NoError(t, s.Fill(task, p, at.Offset, func(_ *loop.Task, from, _ loglet.Offset) ([][]byte, error) { return batches[from:], nil }))
		meter := &meteredStore{Store: s.blobs[p.Location]}
		s.blobs[p.Location] = meter

		// failures looks up entries all over the segment, and checks whatever it gets.
		failures := func() (n int) {
			for from := 0; from < len(entries); from += 1 + random.IntN(12) {
				to := from + []int{1, 1, 40}[random.IntN(3)]
				q, before := loglet.Query{From: uint64(from), To: uint64(to), Length: at.Offset}, meter.bytes
				e, err := s.Find(task, p, q)
				if err != nil {
					n++
					continue
				}
				piece, err := batch.CheckExcerpt(e, segment, q)
				require.NoError(t, err)
				got, count := piece.Entries, piece.Count
				require.Equal(t, batch.Find(0, batches, q).Entries, e.Entries, "the spans are those of the whole batch")
				require.Equal(t, offsets[from]+1, e.Next)
				require.True(t, slices.EqualFunc(entries[from:from+count], slices.Collect(got.All()), slices.Equal))
				require.True(t, from+count == min(to, len(entries)) || offsets[from+count] != offsets[from], "it stopped inside a batch")
				if to == from+1 {
					require.LessOrEqual(t, meter.bytes-before, int64(20<<10))
				}
			}
			return n
		}
		require.Zero(t, failures())

		name := filepath.Join(dir, partName(p, 0))
		part, err := os.ReadFile(name)
		require.NoError(t, err)
		for range 2000 {
			part[random.IntN(len(part))] ^= 1 << random.IntN(8)
		}
		require.NoError(t, os.WriteFile(name, part, 0o600))
		require.Positive(t, failures())
	})
}
