package disk_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/loop"
)

const backlog = 1000

// prepareMany asks for the files of copies 0 to backlog-1, and counts the answers as they come.
func (r *rig) prepareMany(timeout time.Duration) map[error]int {
	answers := map[error]int{}
	for id := range uint64(backlog) {
		r.store.Prepare(id, false, timeout, func(err error) { answers[err]++ })
	}
	return answers
}

func TestAWriteDoesNotWaitBehindPreparations(t *testing.T) {
	r := start(t, memfs.New())
	r.writeEach(backlog, 0, 1)
	answers := r.prepareMany(time.Minute)
	r.writeEach(backlog, 1, 2)
	r.writeEach(backlog-1, 0, 1) // Its own preparation is the last in the queue.
	require.Less(t, answers[nil], backlog/4)
	r.rest()
	require.Equal(t, map[error]int{nil: backlog}, answers)
	r.wantHeld(backlog-1, intact, 0, 1)
}

func TestACopyThatIsDeletedBeforeItsPreparationBeginsCostsNoDiskWork(t *testing.T) {
	fs, syncs := memfs.New(), 0
	r := start(t, fs)
	fs.Intercept(func(op memfs.Op, _ string) error {
		if op == memfs.SyncDir {
			syncs++
		}
		return nil
	})
	answers := r.prepareMany(time.Minute)
	r.pass(time.Microsecond)
	for id := range uint64(backlog) {
		r.store.Delete(id, r.must)
	}
	r.rest()
	require.Equal(t, map[error]int{disk.ErrDeleted: backlog}, answers)
	require.Less(t, syncs, backlog/10)
	require.Empty(t, r.store.Copies())
	require.Empty(t, r.next(fs).store.Copies())
}

func TestAPreparationWhoseCallerHasGivenUpIsDropped(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.stall = true
	answers := r.prepareMany(time.Second)
	r.pass(2 * time.Second)
	r.resume()
	r.rest()
	require.Greater(t, answers[loop.ErrTimeout], backlog*9/10)
	require.Len(t, r.next(fs.Clone()).store.Copies(), backlog-answers[loop.ErrTimeout])
	r.writeEach(backlog-1, 0, 1) // A write still makes the file.
}

func TestASyncThatTheLoopHasYetToHearOfIsNoStall(t *testing.T) {
	fs, synced := memfs.New(), false
	r := start(t, fs)
	r.writeEach(1, 0, 1)
	r.rest()
	fs.Intercept(func(op memfs.Op, _ string) error {
		synced = synced || op == memfs.Sync
		return nil
	})
	r.store.Write(1, 1, batches(1, 1, 2), 0, r.must)
	for !synced {
		r.step()
	}
	r.now = r.now.Add(time.Minute)
	require.Zero(t, r.store.Health().Stalled)
}

func TestAWriteWhoseFileHangsAsItIsReopenedIsAStall(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.writeEach(1, 0, 1)
	r.rest()
	r = r.next(fs)
	r.stall = true
	r.store.Write(1, 1, batches(1, 1, 2), 0, r.must)
	r.pass(2 * time.Second)
	require.Greater(t, r.store.Health().Stalled, time.Second)
	r.resume()
	r.rest()
	require.Zero(t, r.store.Health().Stalled)
}
