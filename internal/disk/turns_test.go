package disk_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/disk/memfs"
	"github.com/switchyard-log/switchyard/loglet"
)

// history starts a store whose copy 1 has n pieces of one batch, none of them in memory.
func history(t *testing.T, n loglet.Offset) (*rig, *memfs.FS) {
	fs, opts := memfs.New(), memfs.SmallOptions()
	opts.FrameBytes, opts.CacheBytes = block, 8*block
	r := startWith(t, fs, opts, 1)
	r.writeEach(1, 0, n)
	r.store.Close()
	r = r.next(fs)
	r.inspect(1)
	return r, fs
}

// ask begins a read of one batch of copy 1, and calls got when it has come.
func (r *rig) ask(offset loglet.Offset, rank int64, got func()) {
	r.store.Read(1, offset, offset+1, 1, rank, func(read [][]byte, err error) {
		require.NoError(r.t, err)
		require.Equal(r.t, batches(1, offset, offset+1), read)
		got()
	})
}

// keepBusy makes the store busy now.
func (r *rig) keepBusy() { r.store.Write(2, 0, batches(2, 0, 1), 0, func(error) {}) }

func TestReadersAtOnePlaceShareAReadOfTheDisk(t *testing.T) {
	r, fs := history(t, 8)
	reads, answers := 0, 0
	fs.Intercept(func(op memfs.Op, _ string) error {
		if op == memfs.Read {
			reads++
		}
		return nil
	})
	for range 2 { // at the same time, and a little later
		for range 6 {
			r.ask(3, 0, func() { answers++ })
		}
		r.rest()
	}
	require.Equal(t, 12, answers)
	require.Equal(t, 1, reads)

	_, err := r.read(1, 4, 8, 8*block)
	require.NoError(t, err)
	r.ask(3, 0, func() {})
	r.rest()
	require.Equal(t, 6, reads, "more was kept than there is room for")
}

func TestOlderHistoryGoesFirstButStarvesNoOther(t *testing.T) {
	r, _ := history(t, 10)
	var order []loglet.Offset
	r.keepBusy()
	for offset, rank := range []int64{9, 9, 9, 5, 5, 1, 1, 1, 1, 1} {
		r.ask(loglet.Offset(offset), rank, func() { order = append(order, loglet.Offset(offset)) })
	}
	r.rest()
	require.Equal(t, []loglet.Offset{0, 5, 6, 1, 7, 8, 9, 2, 3, 4}, order)
}

func TestABusyStoreReadsMoreAtOnceOnlyIfTheDeviceIsSlowAnyway(t *testing.T) {
	r, _ := history(t, 100)
	next := loglet.Offset(0)
	// atOnce asks for 20 pieces of a device that takes some time, and returns how many it was given.
	atOnce := func(takes time.Duration) int {
		r.stall = true
		for range 20 {
			r.ask(next, 0, func() {})
			next++
		}
		r.pass(takes + time.Microsecond)
		defer r.rest()
		defer r.resume()
		return len(r.stalled)
	}
	write := func() { r.must(r.write(2, 0, 1)) }
	require.Equal(t, 4, atOnce(0))
	write()
	require.Equal(t, 1, atOnce(0))
	atOnce(2 * time.Second)
	write()
	require.Equal(t, 8, atOnce(0))
}

func TestDeletingACopyFailsTheReadsThatWaitTheirTurn(t *testing.T) {
	r, _ := history(t, 8)
	r.keepBusy()
	failed := 0
	for offset := range loglet.Offset(8) {
		r.store.Read(1, offset, offset+1, 1, 0, func(_ [][]byte, err error) {
			if err != nil {
				failed++
			}
		})
	}
	r.pass(time.Microsecond)
	r.must(r.delete(1))
	require.Equal(t, 7, failed)
}
