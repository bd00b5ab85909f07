package disk_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	batchformat "github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/loglet"
)

var ofHistory = loglet.Priority{Class: loglet.History, Log: 1}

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
func (r *rig) ask(offset loglet.Offset, priority loglet.Priority, got func()) {
	r.store.Read(1, offset, offset+1, 1, priority, func(read [][]byte, err error) {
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
			r.ask(3, ofHistory, func() { answers++ })
		}
		r.rest()
	}
	require.Equal(t, 12, answers)
	require.Equal(t, 1, reads)

	_, err := r.read(1, 4, 8, 8*block)
	require.NoError(t, err)
	r.ask(3, ofHistory, func() {})
	r.rest()
	require.Equal(t, 6, reads, "more was kept than there is room for")
}

// large starts a store whose copy 1 has n pieces of the real size, each a batch of one entry.
func large(t *testing.T, n int) (*rig, *memfs.FS) {
	fs, opts := memfs.New(), memfs.SmallOptions()
	opts.FrameBytes, opts.GroupBytes, opts.OpenFiles = 256<<10, 1<<20, 8
	r := startWith(t, fs, opts, 1)
	r.store1(segment(slices.Repeat([][]int{{250 << 10}}, n)))
	r.store.Close()
	r = r.next(fs)
	r.inspect(1)
	return r, fs
}

// scan is ask for a store that large made.
func (r *rig) scan(offset loglet.Offset, priority loglet.Priority, got func()) {
	r.store.Read(1, offset, offset+1, 1, priority, func(read [][]byte, err error) {
		require.NoError(r.t, err)
		require.Equal(r.t, offset, batchformat.Batch(read[0]).Start().Offset)
		got()
	})
}

// order asks for offsets in turn, with the priorities of their places, while the store is being
// written. It returns the order in which the reads came from a device so quick that no class
// comes to be owed its guaranteed rate.
func (r *rig) order(offsets []loglet.Offset, priority func(place int) loglet.Priority) (order []loglet.Offset) {
	r.keepBusy()
	r.quick = true
	for place, offset := range offsets {
		r.scan(offset, priority(place), func() { order = append(order, offset) })
	}
	r.rest()
	return order
}

func TestClassesAreServedInOrder(t *testing.T) {
	r, _ := large(t, 12)
	order := r.order([]loglet.Offset{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, func(place int) loglet.Priority {
		return loglet.Priority{Class: loglet.Repair - loglet.Class(place/3)}
	})
	// Each class is owed its first read at once, and critical reads are owed all theirs.
	require.Equal(t, []loglet.Offset{0, 3, 6, 9, 10, 11, 7, 8, 4, 5, 1, 2}, order)
}

func TestAPieceMovesUpToTheClassOfItsMostUrgentReader(t *testing.T) {
	r, _ := large(t, 4)
	order := r.order([]loglet.Offset{0, 1, 2, 3, 3}, func(place int) loglet.Priority {
		return loglet.Priority{Class: []loglet.Class{loglet.Repair, loglet.Critical}[place/4]}
	})
	require.Equal(t, []loglet.Offset{0, 3, 3, 1, 2}, order)
}

func TestALogsHindmostReaderGoesFirstButStarvesNoOther(t *testing.T) {
	r, _ := large(t, 10)
	order := r.order([]loglet.Offset{7, 8, 9, 5, 6, 0, 1, 2, 3, 4}, func(int) loglet.Priority { return ofHistory })
	require.Equal(t, []loglet.Offset{7, 0, 1, 2, 8, 3, 4, 5, 9, 6}, order)
}

func TestCriticalReadsAreServedInOrderOfArrival(t *testing.T) {
	r, _ := large(t, 20)
	var offsets []loglet.Offset
	for offset := range loglet.Offset(20) {
		offsets = append(offsets, offset*7%20)
	}
	require.Equal(t, offsets, r.order(offsets, func(int) loglet.Priority { return loglet.Priority{} }))
}

func TestLogsTakeTurns(t *testing.T) {
	r, _ := large(t, 8)
	order := r.order([]loglet.Offset{0, 1, 2, 3, 4, 5, 6, 7}, func(place int) loglet.Priority {
		return loglet.Priority{Class: loglet.History, Log: uint64(place / 6)}
	})
	require.Equal(t, []loglet.Offset{0, 1, 6, 2, 7, 3, 4, 5}, order)
}

func TestASlowDeviceIsGivenReadsAtEachClasssRateUpToItsWindow(t *testing.T) {
	// given asks for 20 pieces in each class, and returns how many a device has been given after answering none for a while.
	given := func(written bool, after time.Duration, classes ...loglet.Class) int {
		r, _ := large(t, 20*len(classes))
		if written {
			r.must(r.write(2, 0, 1))
		}
		r.stall = true
		for offset := range 20 * len(classes) {
			r.scan(loglet.Offset(offset), loglet.Priority{Class: classes[offset/20]}, func() {})
		}
		r.pass(after)
		return len(r.stalled)
	}
	require.Equal(t, 4, given(false, time.Microsecond, loglet.History))
	require.Equal(t, 1, given(true, time.Microsecond, loglet.History))
	require.Equal(t, 6, given(true, 10*time.Millisecond, loglet.History))
	require.Equal(t, 12, given(true, 40*time.Millisecond, loglet.History))
	require.Equal(t, 18, given(true, 10*time.Millisecond, loglet.Follow, loglet.History, loglet.Repair))
}

func TestLateTimersCostAClassNoneOfItsRate(t *testing.T) {
	r, _ := large(t, 20)
	r.must(r.write(2, 0, 1))
	r.stall, r.late = true, 900*time.Microsecond
	for offset := range loglet.Offset(20) {
		r.scan(offset, ofHistory, func() {})
	}
	r.pass(20 * time.Millisecond)
	require.GreaterOrEqual(t, len(r.stalled), 11)
}

func TestALogBeyondItsShareOfAClassIsRefusedAndNobodyElseIs(t *testing.T) {
	r, _ := history(t, 8)
	r.stall = true
	refused := func(priority loglet.Priority) bool {
		var failure error
		r.store.Read(1, 0, 1, 1<<20, priority, func(_ [][]byte, err error) { failure = err })
		return failure == loglet.ErrOverloaded
	}
	for range 64 {
		require.False(t, refused(ofHistory))
	}
	require.True(t, refused(ofHistory))
	r.store.Find(1, loglet.Query{To: 1, Length: 8, Priority: ofHistory}, func(_ loglet.Excerpt, err error) {
		require.ErrorIs(t, err, loglet.ErrOverloaded)
	})
	require.False(t, refused(loglet.Priority{Class: loglet.History, Log: 2}))
	require.False(t, refused(loglet.Priority{Class: loglet.Follow, Log: 1}))
	for range 1000 {
		require.False(t, refused(loglet.Priority{Class: loglet.Critical}))
	}

	r.resume()
	r.rest()
	require.False(t, refused(ofHistory))
}

func TestADeletionWaitsForNoOtherCopysReads(t *testing.T) {
	r, _ := large(t, 20)
	r.writeEach(3, 0, 1)
	r.writeEach(2, 0, 100) // which leaves nothing of copy 3 in memory
	answered := 0
	for offset := range loglet.Offset(20) {
		r.scan(offset, loglet.Priority{Class: loglet.Repair}, func() { answered++ })
	}
	var err error
	r.store.Read(3, 0, 1, 1, loglet.Priority{Class: loglet.Repair}, func(_ [][]byte, failure error) { err = failure })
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
