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

// A loan is the answer to a read.
type loan struct {
	batches [][]byte
	refs    buffer.Refs
}

// borrow starts a read, whose answer is there once the rig has rested.
func (r *rig) borrow(id uint64, from, to loglet.Offset) *loan {
	l := new(loan)
	r.store.ReadLent(id, from, to, 1<<20, loglet.Priority{}, func(batches [][]byte, refs buffer.Refs, err error) {
		r.must(err)
		*l = loan{batches, refs}
	})
	return l
}

func released(data []byte) bool { return bytes.Count(data, []byte{buffer.Poison}) == len(data) }

func TestLentBatchesLastUntilTheyAreWrittenAndAreThenGivenBack(t *testing.T) {
	r := start(t, memfs.New())
	var lent [][]byte
	for offset := range loglet.Offset(100) { // far more than the cache or one group holds
		lent = append(lent, r.lend(1, offset, r.must))
	}
	read := r.borrow(1, 5, 6)
	r.rest()
	require.Equal(t, batches(1, 5, 6), read.batches)
	read.refs.Release()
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

func TestWhatIsReadFromTheDiskIsGivenBackByItsLastReader(t *testing.T) {
	const length = 200 // far more than the store keeps of what it has read
	r := start(t, memfs.New())
	for offset := range loglet.Offset(length) {
		r.lend(1, offset, r.must)
	}
	r.rest()
	r = r.next(r.fs)
	first, second := r.borrow(1, 0, 1), r.borrow(1, 0, 1)
	r.rest()
	require.Same(t, &first.batches[0][0], &second.batches[0][0], "the two share one read of the disk")
	first.refs.Release()
	for offset := range loglet.Offset(length) {
		read := r.borrow(1, offset, offset+1)
		r.rest()
		require.Equal(t, batches(1, offset, offset+1), read.batches)
		read.refs.Release()
	}
	require.Equal(t, batches(1, 0, 1), second.batches)
	second.refs.Release()
	require.True(t, released(second.batches[0]))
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
