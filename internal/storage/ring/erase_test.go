package ring

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/storage/disk"
)

// hasBytesOf reports whether the file has the start of a batch.
func (r *rig) hasBytesOf(batch []byte) bool {
	size, err := r.file.Size()
	require.NoError(r, err)
	data := disk.Aligned(size)
	require.NoError(r, disk.ReadPadded(r.file, data, 0))
	return bytes.Contains(data, batch[:32])
}

func TestAQuietRingErasesWhatItHasForgottenAndKeepsTheRest(t *testing.T) {
	run(t, func(r *rig) {
		r.mustHold(1, 0, 12)
		r.mustHold(2, 0, 12)
		require.True(t, r.hasBytesOf(batchOf(1, 0)))
		r.Forget(1)
		r.Erase()
		r.task.Sleep(time.Second)
		require.False(t, r.hasBytesOf(batchOf(1, 0)))

		r.restartOn(r.disk.Crash(nil))
		require.Equal(t, disk.Contents{Stored: []disk.Range{{To: 12}}, Commit: 11}, r.inspect(2, 1))
		for _, id := range r.Copies() { // The first had a batch in a block of the second.
			r.Forget(id)
		}
		r.Erase()
		r.mustHold(3, 0, 1) // This waits for the zeros.

		r.restartOn(r.disk.Crash(nil))
		require.Equal(t, []uint64{3}, r.Copies())
		require.False(t, r.inspect(3, 1).Damaged || r.inspect(3, 2).Damaged, "zeros are no damage")
		require.False(t, slices.ContainsFunc([][]byte{batchOf(1, 11), batchOf(2, 0), batchOf(2, 11)}, r.hasBytesOf))
	})
}

func TestARingMayHaveAForgottenCopyUntilThatIsErasedOrWrittenOver(t *testing.T) {
	for name, end := range map[string]func(*rig){
		"erased": func(r *rig) {
			r.Erase()
			r.task.Sleep(time.Second)
		},
		"written over": func(r *rig) {
			for id := range uint64(quietHolds) {
				r.mustHold(id+2, 0, 1)
				r.Forget(id + 2)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r *rig) {
				r.mustHold(1, 0, 1)
				r.Forget(1)
				require.True(t, r.MayHave()(1))
				end(r)
				require.False(t, r.MayHave()(1))
				r.restartOn(r.disk.Crash(nil))
				require.Empty(t, r.inspect(1, 1).Stored)
			})
		})
	}
}
