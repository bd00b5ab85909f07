package disk_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/disk"
	"github.com/switchyard-log/switchyard/internal/disk/memfs"
	"github.com/switchyard-log/switchyard/loglet"
)

// history starts a store whose copy 1 has n pieces of one batch, none of them in memory.
func history(t *testing.T, n loglet.Offset) (*rig, *memfs.FS) {
	fs, opts := memfs.New(), memfs.SmallOptions()
	opts.FrameBytes, opts.CacheBytes, opts.OpenFiles = block, 8*block, 8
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

// keepBusy has the store written now.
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
	r, _ := history(t, 200)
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
	require.Equal(t, 12, atOnce(0))
	for range 3 {
		atOnce(0)
	}
	write()
	require.Equal(t, 1, atOnce(0))
}

func TestWhatHasNoRankIsReadInOrderOfArrival(t *testing.T) {
	r, _ := history(t, 4)
	var order []loglet.Offset
	r.keepBusy()
	for _, offset := range []loglet.Offset{0, 3, 2, 1} {
		r.ask(offset, 0, func() { order = append(order, offset) })
	}
	r.rest()
	require.Equal(t, []loglet.Offset{0, 3, 2, 1}, order)
}

func TestADeletionWaitsForNoOtherCopysReads(t *testing.T) {
	r, _ := history(t, 20)
	r.writeEach(3, 0, 1)
	r.writeEach(2, 0, 100) // which leaves nothing of copy 3 in memory
	answered := 0
	for offset := range loglet.Offset(20) {
		r.ask(offset, 1, func() { answered++ })
	}
	var err error
	r.store.Read(3, 0, 1, 1, 2, func(_ [][]byte, failure error) { err = failure })
	r.pass(3 * time.Millisecond)
	r.must(r.delete(3))
	r.wantErr(err, disk.ErrDeleted)
	require.Less(t, answered, 20)
}

func TestAReadThatBeginsInAGapIsAbsent(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.must(r.write(1, 5, 8))
	r.store.Close()
	_, err := r.next(fs).read(1, 3, 8, 8*block)
	r.wantErr(err, disk.ErrAbsent)
}

func TestAFailedReadIsNotRemembered(t *testing.T) {
	r, fs := history(t, 8)
	failOnce(fs, memfs.Read, "", syscall.ENOMEM)
	_, err := r.read(1, 0, 1, 1)
	require.Error(t, err)
	r.wantReadable(1, []disk.Range{{From: 0, To: 1}})
}
