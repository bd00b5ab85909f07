package disk_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/loglet"
)

// lend writes a batch from a pooled buffer, which it releases at once. It returns the buffer's bytes.
func (r *rig) lend(id uint64, offset loglet.Offset, done func(error)) []byte {
	b := buffer.Copy(batch(id, offset))
	defer b.Release()
	r.store.WriteLent(id, offset, [][]byte{b.B}, b, 0, done)
	return b.B
}

func released(data []byte) bool { return bytes.Count(data, []byte{buffer.Poison}) == len(data) }

func TestLentBatchesLastUntilTheyAreWrittenAndAreThenGivenBack(t *testing.T) {
	r := start(t, memfs.New())
	var lent [][]byte
	for offset := range loglet.Offset(100) { // far more than the cache or one group holds
		lent = append(lent, r.lend(1, offset, r.must))
	}
	borrowed, refs := r.store.Borrow(1, 5, 6, 1)
	r.rest()
	require.Equal(t, batches(1, 5, 6), borrowed)
	refs.Release()
	r.next(r.fs).wantHeld(1, intact, 0, 100)
	r.must(r.delete(1))
	for offset, data := range lent {
		require.True(t, released(data), "batch %d", offset)
	}
}

func TestWhatIsReadFromMemoryOutlivesTheCache(t *testing.T) {
	r := start(t, memfs.New())
	r.lend(1, 0, r.must)
	r.rest()
	read, err := r.read(1, 0, 1, 1)
	r.must(err)
	r.must(r.delete(1))
	require.Equal(t, batches(1, 0, 1), read)
}

func TestAGroupKeepsItsBatchesWhenADeletionAnswersTheirWrites(t *testing.T) {
	r := start(t, memfs.New())
	r.must(r.prepare(1, false))
	r.stall = true
	answered := false
	data := r.lend(1, 0, func(error) { answered = true })
	r.store.Delete(1, r.must)
	require.True(t, answered)
	require.False(t, released(data))
	r.resume()
	r.rest()
	require.True(t, released(data))
}
