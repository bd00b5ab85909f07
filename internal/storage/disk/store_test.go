package disk_test

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/loglet"
)

func TestRealFiles(t *testing.T) {
	dir := t.TempDir()
	fs, err := disk.OS(dir)
	if err != nil {
		t.Fatal(err)
	}
	r, l := start(t, fs), oracle{}
	l.churn(r, 200)
	r.store.Close()

	r = r.next(fs)
	defer r.store.Close()
	reports, err := disk.Check(dir, disk.CheckOptions{})
	r.must(err)
	var checked []uint64
	for _, report := range slices.Collect(reports) {
		r.must(report.Err)
		if held := r.inspect(report.ID).Stored; report.Damaged || !slices.Equal(report.Stored, held) {
			t.Errorf("Check reports %+v, and the store holds %v", report, held)
		}
		checked = append(checked, report.ID)
	}
	if !slices.Equal(checked, r.store.Copies()) {
		t.Errorf("Check lists %v, and the store %v", checked, r.store.Copies())
	}
	l.check(r)
}

func TestHolesAndRepeats(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.wantHeld(1, intact)
	r.wantReadErr(1, 0, disk.ErrAbsent)

	r.must(r.write(1, 50, 60))
	r.must(r.write(1, 0, 20))
	r.must(r.write(1, 10, 30))
	r.wantHeld(1, intact, 0, 30, 50, 60)
	r.wantReadErr(1, 30, disk.ErrAbsent)

	r.must(r.write(1, 25, 55))
	r.wantHeld(1, intact, 0, 60)
	r.next(fs.Crash(nil)).wantHeld(1, intact, 0, 60)
}

func TestLargestBatches(t *testing.T) {
	fs := memfs.New()
	r := startWith(t, fs, disk.Options{}, 1)
	large := slices.Repeat([][]byte{slices.Repeat([]byte{7}, loglet.MaxBatch)}, 10)
	r.must(r.wait(func(done func(error)) { r.store.Write(1, 0, large, 0, done) }))

	got, err := r.next(fs.Crash(nil)).read(1, 9, 10, 1)
	if r.must(err); !slices.Equal(got[0], large[9]) {
		t.Error("the batch came back changed")
	}
}

func TestReadStopsAtTheLimit(t *testing.T) {
	fs := memfs.New()
	cached := startWith(t, fs, disk.Options{}, 1)
	cached.must(cached.write(1, 0, 10))
	two := len(batch(1, 3)) + len(batch(1, 4))
	for _, r := range []*rig{cached, cached.next(fs.Clone())} {
		for limit, want := range map[int]int{0: 1, two: 2, two + 1: 3, 1 << 20: 5} {
			got, err := r.read(1, 3, 8, limit)
			if r.must(err); len(got) != want {
				t.Errorf("a limit of %d gave %d batches, want %d", limit, len(got), want)
			}
		}
	}
}

func TestWritesThatArriveDuringASyncShareTheNext(t *testing.T) {
	fs := memfs.New()
	r := startWith(t, fs, disk.Options{}, 1)
	r.must(r.prepare(1, false))
	syncs := 0
	fs.Intercept(func(op memfs.Op, name string) error {
		if op == memfs.Sync && strings.HasSuffix(name, ".copy") {
			syncs++
		}
		return nil
	})
	var answered loglet.Offset
	for offset := range loglet.Offset(100) {
		r.store.Write(1, offset, batches(1, offset, offset+1), 0, func(err error) {
			if r.must(err); answered != offset {
				t.Errorf("write %d is answered in the place of %d", offset, answered)
			}
			answered++
		})
	}
	r.rest()
	if answered != 100 || syncs != 2 {
		t.Errorf("%d writes took %d syncs, want 100 and 2", answered, syncs)
	}
}

func TestStalledDiskStillAnswers(t *testing.T) {
	r := start(t, memfs.New())
	r.writeEach(1, 0, 3)
	r.stall = true
	r.store.Write(1, 3, batches(1, 3, 30), 0, r.must) // more than the cache holds
	r.store.Write(2, 0, batches(2, 0, 1), 0, r.must)
	r.pass(time.Second)

	if held := r.inspect(1).Stored; !slices.Equal(held, []disk.Range{{From: 0, To: 3}}) {
		t.Errorf("the copy claims %v, want only what is synced", held)
	}
	r.wantHeld(2, intact)
	r.wantReadable(1, []disk.Range{{From: 3, To: 30}})
	if stalled := r.store.Health().Stalled; stalled != time.Second {
		t.Errorf("stalled for %v, want 1s", stalled)
	}

	r.resume()
	r.rest()
	r.wantHeld(1, intact, 0, 30)
	if stalled := r.store.Health().Stalled; stalled != 0 {
		t.Errorf("still stalled for %v", stalled)
	}
}

func TestABusyDiskIsNotStalled(t *testing.T) {
	r := start(t, memfs.New())
	r.writeEach(1, 0, 1)
	r.stall = true
	r.store.Write(1, 1, batches(1, 1, 2), 0, r.must)
	r.store.Write(1, 2, batches(1, 2, 3), 0, r.must)
	r.pass(time.Minute)
	r.resume()
	r.stall = true
	r.pass(time.Second)
	if stalled := r.store.Health().Stalled; stalled == 0 || stalled > time.Second {
		t.Errorf("stalled for %v, want the time since the first write was synced", stalled)
	}
}

func TestOnlyRecentBatchesAreReadFromMemory(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.writeEach(1, 0, 30)
	failOnce(fs, memfs.Read, ".copy", syscall.ETIMEDOUT)
	r.wantReadable(1, []disk.Range{{From: 29, To: 30}})
	r.wantReadErr(1, 0, syscall.ETIMEDOUT)
	r.wantHeld(1, intact, 0, 30)
}

func TestDamageFoundOnReadLastsAndHeals(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.writeEach(1, 0, 30)
	r.rest()
	fs.FlipBit(r.file(".copy").Name, batchBit(7))

	r.wantReadErr(1, 7, disk.ErrDamaged)
	r.next(fs.Crash(nil)).wantHeld(1, damaged, 0, 7, 8, 30)
	r.wantHeld(1, damaged, 0, 7, 8, 30)

	r.must(r.write(1, 7, 8))
	r.wantHeld(1, damaged, 0, 30)
	r.next(fs.Crash(nil)).wantHeld(1, damaged, 0, 30)
}

func TestUnreadableBlockIsDamage(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.writeEach(1, 0, 30)
	r.rest()
	reads := 0
	fs.Intercept(func(op memfs.Op, _ string) error {
		if op == memfs.Read {
			if reads++; reads <= 2 || reads == 5 { // the whole, twice, and then its third block
				return syscall.EIO
			}
		}
		return nil
	})
	r.scrub(1)
	r.wantHeld(1, damaged, 0, 2, 3, 30)
}

func TestAnOutageOfTheWholeDiskIsNotDamage(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.writeEach(1, 0, 30)
	r.rest()
	fs.Intercept(func(memfs.Op, string) error { return syscall.EIO })
	if _, err := r.read(1, 0, 1, 1); err == nil || errors.Is(err, disk.ErrDamaged) {
		t.Errorf("a read during the outage gave %v", err)
	}
	fs.Intercept(nil)
	r.rest()
	r.wantHeld(1, intact, 0, 30)
	r.wantReadable(1, []disk.Range{{To: 30}})
}

func TestDeleteFailsPendingWritesInOrder(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.writeEach(1, 0, 1)
	var failed []loglet.Offset
	var write func(loglet.Offset)
	write = func(offset loglet.Offset) {
		r.store.Write(1, offset, batches(1, offset, offset+1), 0, func(err error) {
			r.wantErr(err, disk.ErrDeleted)
			if failed = append(failed, offset); offset == 1 {
				write(3)
			}
		})
	}
	write(1)
	write(2)
	r.store.Delete(1, r.must)
	r.must(r.delete(1))
	r.must(r.delete(1))

	if !slices.Equal(failed, []loglet.Offset{1, 2, 3}) {
		t.Errorf("writes failed in the order %v", failed)
	}
	r.wantHeld(1, intact)
	if left := r.next(fs.Crash(nil)).files(""); len(left) > 0 || fs.Handles() > 0 {
		t.Errorf("%v and %d handles are left", left, fs.Handles())
	}
}

func TestFailedDeleteCanBeRepeated(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.writeEach(1, 0, 1)
	failOnce(fs, memfs.SyncDir, "", syscall.EIO)
	r.wantErr(r.delete(1), syscall.EIO)
	r.wantErr(r.write(1, 1, 2), disk.ErrDeleted)
	r.must(r.delete(1))
	if left := r.next(fs.Crash(nil)).store.Copies(); len(left) > 0 {
		t.Errorf("%v is left", left)
	}
}

func TestAPowerCutDuringADeleteLeavesNoDamage(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.writeEach(1, 0, 2)
	r.rest() // It has a sidecar now.
	var moments []*memfs.FS
	fs.Intercept(func(memfs.Op, string) error {
		moments = append(moments, fs.Clone())
		return nil
	})
	r.must(r.delete(1))
	for _, moment := range moments {
		for range 32 {
			if after := r.next(moment.Crash(r.rand)); len(after.store.Copies()) > 0 {
				after.wantHeld(1, false, 0, 2)
			}
		}
	}
}

func TestFullDiskKeepsItsReserveAndRecoversByDeleting(t *testing.T) {
	fs := memfs.New()
	fs.SetCapacity(1 << 20)
	r := start(t, fs)
	var err error
	for offset := loglet.Offset(0); err == nil; offset++ {
		err = r.write(1, offset, offset+1)
	}
	r.wantErr(err, disk.ErrFull)
	r.wantErr(r.store.Health().Err, disk.ErrFull)
	r.must(r.prepare(2, false))
	r.wantErr(r.write(2, 0, 1), disk.ErrFull)
	if free, _ := fs.Free(); free == 0 {
		t.Error("the store used up the reserve")
	}

	fs.SetCapacity(900 << 10) // someone else does
	r.must(r.delete(1))
	r.pass(100 * time.Millisecond)
	r.must(r.store.Health().Err)
	r.must(r.write(2, 0, 100))
}

func TestAnUrgentWriteThatFindsNoRoomCanBeMadeAgain(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.must(r.write(1, 0, 1))
	urgently := func() (err error) {
		r.store.WriteUrgently(1, 1, [][]byte{make([]byte, 20<<10)}, 0, func(outcome error) { err = outcome })
		r.pass(time.Second)
		return err
	}
	setCapacity := func(bytes int64) {
		fs.SetCapacity(bytes)
		r.pass(time.Second)
		r.store.Health() // It has the free space measured again.
		r.pass(time.Second)
	}
	setCapacity(0)
	r.wantErr(urgently(), disk.ErrFull)
	setCapacity(1 << 20)
	r.must(urgently())
}

func TestADiskWithNoBusyCopyKeepsOneSpare(t *testing.T) {
	r := start(t, memfs.New())
	for id := range uint64(2) {
		r.must(r.write(id, 0, 50))
		r.must(r.delete(id))
	}
	r.pass(r.opts.SpareFor / 2)
	if spares := r.files(".spare"); len(spares) != 1 {
		t.Errorf("the spares are %v", spares)
	}
}

func TestSparesAreBoundedAndExpire(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	for id := range uint64(5) {
		r.must(r.prepare(id, true))
		r.must(r.write(id, 0, 50))
	}
	for id := range uint64(5) {
		r.must(r.delete(id))
	}
	r.pass(r.opts.SpareFor / 2)
	var kept int64
	for _, spare := range r.files(".spare") {
		kept += spare.Size
	}
	if kept == 0 || kept > r.opts.SpareBytes {
		t.Errorf("%d bytes are kept, want some and at most %d", kept, r.opts.SpareBytes)
	}

	fs = fs.Clone()
	r = r.next(fs)
	fs.Intercept(func(op memfs.Op, name string) error {
		if op == memfs.Remove && r.file(name).Size > r.opts.FreeStep {
			t.Errorf("%v is removed in one step", r.file(name))
		}
		return nil
	})
	r.rest()
	if left := r.files(""); len(left) > 0 || r.store.Health().Used > 0 {
		t.Errorf("%v are left, and %d bytes used", left, r.store.Health().Used)
	}
}

func TestIdleRecycledFileGivesBackItsSlack(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.must(r.write(1, 0, 100))
	r.must(r.delete(1))
	r.must(r.prepare(2, true))
	r.writeEach(2, 0, 3)
	if size := r.file(".copy").Size; size < 100<<10 {
		t.Fatalf("a file of %d bytes is not the recycled one", size)
	}
	r.rest()
	if size, used := r.file(".copy").Size, r.store.Health().Used; size != 3*block || used != 3*block {
		t.Errorf("the file has %d bytes and %d count as used, want three blocks", size, used)
	}
	r.writeEach(2, 3, 5)
	r.next(fs.Crash(nil)).wantHeld(2, intact, 0, 5)
}

func TestFilesOpenLazilyAndCloseWhenIdle(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	for id := range uint64(20) {
		r.must(r.write(id, 0, 10))
	}
	r.rest()
	if fs.Handles() != r.opts.OpenFiles {
		t.Errorf("%d files are open, want %d", fs.Handles(), r.opts.OpenFiles)
	}
	for id := range uint64(20) {
		r.must(r.write(id, 10, 12))
		r.wantHeld(id, intact, 0, 12)
	}
	r.store.Close()

	r = r.next(fs)
	r.rest()
	if len(r.store.Copies()) != 20 || fs.Handles() != 0 {
		t.Errorf("the store has %d copies and %d open files, want 20 and 0", len(r.store.Copies()), fs.Handles())
	}
}

func TestUnusedFilesCloseButForAFew(t *testing.T) {
	fs, opts := memfs.New(), memfs.SmallOptions()
	opts.OpenFiles = 1000
	r := startWith(t, fs, opts, 1)
	for id := range uint64(100) {
		r.must(r.write(id, 0, 2))
	}
	r.rest()
	if fs.Handles() != 64 {
		t.Errorf("%d files are open, want 64", fs.Handles())
	}
	for id := range uint64(100) {
		r.must(r.write(id, 2, 3))
		r.wantHeld(id, intact, 0, 3)
	}
}

func TestCloseProvesTheLastGroup(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.writeEach(1, 0, 3)
	r.store.Close()
	r.tear(r.file(".copy").Name, 2*block)
	r.next(fs).wantReadErr(1, 2, disk.ErrDamaged)
}

func TestACopyTakesWritesAgainAWhileAfterOneHasFailed(t *testing.T) {
	for _, op := range []memfs.Op{memfs.Write, memfs.Sync} {
		for _, errno := range []syscall.Errno{syscall.EIO, syscall.ENOSPC} {
			fs := memfs.New()
			r := start(t, fs)
			r.writeEach(1, 0, 2)
			failOnce(fs, op, ".copy", errno)
			r.wantErr(r.write(1, 2, 4), errno)
			r.wantErr(r.write(1, 2, 4), errno)
			r.pass(3 * time.Second)
			r.store.Health() // It has the free space measured again.
			r.pass(time.Second)
			r.must(r.write(1, 2, 6))
			r.wantHeld(1, intact, 0, 6)
			r.next(fs.Crash(nil)).wantHeld(1, intact, 0, 6)
		}
	}
}
