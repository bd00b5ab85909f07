package logcopy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

func TestOnlyAPartThatNamesAnotherSegmentIsOfAnotherHistory(t *testing.T) {
	for after, isSameHistory := range map[uint64]bool{0: true, 7: true, 8: false} {
		dir := t.TempDir()
		storePart(t, dir, 0, 2)
		b := &Backup{Store: blob.Directory(dir)}
		_, _, err := b.find(t.Context())
		require.NoError(t, err)
		pieces := make(chan *Piece, 1)
		pieces <- &Piece{Runs: []*api.Run{{Entries: batch.Entries(nil).Append([]byte("2")), Position: 2, BatchStart: 2, BatchSize: 1, SegmentId: after, AfterSegmentId: after}}}
		close(pieces)
		require.NoError(t, b.write(t.Context(), pieces, func(*Piece) {}))

		b = &Backup{Store: blob.Directory(dir)}
		_, _, err = b.look(t.Context())
		require.NoError(t, err)
		var last *api.Run
		err = b.read(t.Context(), Place{}, 3, func(p *Piece) error {
			last = p.Runs[0]
			return nil
		})
		if !isSameHistory {
			require.ErrorContains(t, err, "another history")
			continue
		}
		require.NoError(t, err)
		require.Equal(t, []uint64{2, 7}, []uint64{last.Position, last.AfterSegmentId}, "a standby takes only what follows its own last segment")
	}
}
