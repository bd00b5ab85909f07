package virtuallog_test

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
)

var zeros = batch.PackEntries(slices.Repeat([][]byte{make([]byte, 500<<10)}, 2))

// compress commits so many batches, each of two large entries of zeros in a frame of a few bytes.
func (s *stage) compress(batches int) {
	id := s.Chain.Open().ID
	for range batches {
		b := batch.Prepare(nil, []batch.Record{{Count: 2, Entries: zeros}}).Compress().Place(id, s.end, s.Now()).Batch
		s.shelf.batches[id], s.end = append(s.shelf.batches[id], b), b.End()
	}
	s.commitPoint = s.end
	s.published.Broadcast()
}

func TestFramesOfZerosAreExpandedOnePageAtATime(t *testing.T) {
	scenario(t, func(s *stage) {
		const batches = 40
		s.compress(batches)
		s.roll()
		at := batch.Position(0)
		for page, err := range s.Read(s.Task, virtuallog.ReadPosition{}, 0, virtuallog.Reading{To: 2 * batches}) {
			require.NoError(t, err)
			plain := 0
			for _, p := range page {
				require.Equal(t, at, p.Start.Position)
				require.True(t, bytes.Equal(zeros, p.Entries))
				at, plain = p.End.Position, plain+len(p.Entries)
			}
			require.LessOrEqual(t, plain, loglet.MaxBatch)
			require.GreaterOrEqual(t, s.logs.ReservedForReaders(), plain, "what the reader holds is counted")
			if at == 2*batches {
				break
			}
		}
		require.Zero(t, s.logs.ReservedForReaders())
	})
}

// The others may have entries that are trimmed.
func TestAReaderGetsOnlyTheFramesThatLieWithinItsRange(t *testing.T) {
	scenario(t, func(s *stage) {
		s.compress(4)
		s.roll()
		var compressed []bool
		for page, err := range s.Read(s.Task, virtuallog.ReadPosition{}, 1, virtuallog.Reading{To: 7, Frames: true}) {
			require.NoError(t, err)
			for _, p := range page {
				compressed = append(compressed, p.Compressed())
			}
			if len(compressed) == 4 {
				break
			}
		}
		require.Equal(t, []bool{false, true, true, false}, compressed)
	})
}

func TestAFrameThatWasDamagedBeforeItsBatchWasSummedFailsTheRead(t *testing.T) {
	scenario(t, func(s *stage) {
		s.compress(1)
		b := s.shelf.batches[s.Chain.Open().ID][0]
		b[len(b)-1] ^= 1
		binary.LittleEndian.PutUint32(b, crc32.Checksum(b[4:], crc32.MakeTable(crc32.Castagnoli)))
		s.commitPoint = batch.Batch(b).End()
		s.roll()
		for page, err := range s.Read(s.Task, virtuallog.ReadPosition{}, 0, scanning) {
			require.Empty(t, page)
			require.Equal(t, api.Error_UNKNOWN, api.AsError(err).GetCode())
			require.ErrorContains(t, err, "compressed entries are damaged")
		}
	})
}
