package ring

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// A rig is a ring on a disk in memory, whose incarnations are numbered from one.
type rig struct {
	*testing.T
	*Ring
	task *loop.Task
	disk *memfs.FS
}

func run(t *testing.T, story func(*rig)) {
	t.Helper()
	looptest.Run(t, func(task *loop.Task) {
		r := &rig{T: t, Ring: new(Ring), task: task}
		r.restartOn(memfs.New())
		story(r)
	})
}

func (r *rig) restartOn(fs *memfs.FS) {
	r.disk, r.Ring = fs, Open(r.task.Loop, fs, r.incarnation+1, SmallOptions())
	r.inspect(0, 0)
}

// batchOf returns the batch at an offset of a copy, which has up to 6,000 bytes.
func batchOf(id uint64, offset loglet.Offset) []byte {
	random := rand.New(rand.NewPCG(id, uint64(offset)))
	batch := make([]byte, 1+random.IntN(6000))
	for i := range batch {
		batch[i] = byte(random.Uint32())
	}
	return batch
}

func (r *rig) hold(id uint64, offset loglet.Offset) error {
	return r.task.Wait(func(done func(error)) { r.Hold(id, offset, [][]byte{batchOf(id, offset)}, nil, offset, done) })
}

func (r *rig) mustHold(id uint64, from, to loglet.Offset) {
	r.Helper()
	for offset := from; offset < to; offset++ {
		if err := r.hold(id, offset); err != nil {
			r.Fatalf("holding batch %d of copy %d: %v", offset, id, err)
		}
	}
}

func (r *rig) inspect(id, incarnation uint64) (contents disk.Contents) {
	r.Helper()
	err := r.task.Wait(func(done func(error)) {
		r.Inspect(id, incarnation, func(c disk.Contents, err error) { contents = c; done(err) })
	})
	if err != nil {
		r.Fatal(err)
	}
	return contents
}

// read returns how many batches one read gives, and checks them.
func (r *rig) read(id uint64, from, to loglet.Offset, limit int) (n int, err error) {
	err = r.task.Wait(func(done func(error)) {
		r.Read(id, from, to, limit, func(batches [][]byte, err error) {
			for i, batch := range batches {
				if !bytes.Equal(batch, batchOf(id, from+loglet.Offset(i))) {
					r.Errorf("batch %d of copy %d is wrong", from+loglet.Offset(i), id)
				}
			}
			n = len(batches)
			done(err)
		})
	})
	return n, err
}

// has reports whether the ring lists the batches, and can read them.
func (r *rig) has(id uint64, from, to loglet.Offset) bool {
	n, _ := r.read(id, from, to, 1<<30)
	return from == to || n == int(to-from) && slices.ContainsFunc(r.inspect(id, 0).Stored, func(s disk.Range) bool { return s.From <= from && to <= s.To })
}

func TestBatchesComeInAnyOrderAndOutliveAPowerCut(t *testing.T) {
	run(t, func(r *rig) {
		r.mustHold(7, 5, 8)
		r.mustHold(8, 1, 2)
		r.mustHold(7, 1, 4)
		r.mustHold(7, 2, 3)
		r.restartOn(r.disk.Crash(nil))
		got := r.inspect(7, 1)
		if want := []disk.Range{{From: 1, To: 4}, {From: 5, To: 8}}; !slices.Equal(got.Stored, want) || got.Commit != 7 || got.Damaged {
			t.Errorf("got %+v", got)
		}
		if n, err := r.read(7, 1, 8, 1<<20); n != 3 || err != nil {
			t.Errorf("up to the gap, read %d: %v", n, err)
		}
		if n, err := r.read(7, 5, 8, 1); n != 1 || err != nil {
			t.Errorf("with a small limit, read %d: %v", n, err)
		}
		if _, err := r.read(7, 4, 8, 1<<20); !errors.Is(err, disk.ErrAbsent) {
			t.Errorf("in the gap: %v", err)
		}
		if !slices.Equal(r.Copies(), []uint64{7, 8}) || !r.inspect(7, 99).Damaged {
			t.Errorf("it has the copies %v, or answers for an incarnation that it never had", r.Copies())
		}
	})
}

func TestLogsShareASyncAndALightLoadTakesLittleSpace(t *testing.T) {
	run(t, func(r *rig) {
		if size := r.Usage().Size; size != blocksAt {
			t.Errorf("an unused ring has %d bytes", size)
		}
		for offset := range loglet.Offset(500) {
			r.mustHold(1, offset, offset+1)
			r.Cover(1, max(offset, 2)-2)
		}
		if size := r.Usage().Size; size > r.start(2) {
			t.Errorf("with three batches live it has grown to %d bytes", size)
		}
		syncs, answered := 0, 0
		r.disk.Intercept(func(op memfs.Op, _ string) error {
			if op == memfs.Sync {
				syncs++
			}
			return nil
		})
		r.Forget(1)
		for id := range uint64(50) {
			r.Hold(id+2, 1, [][]byte{[]byte("small")}, nil, 0, func(error) { answered++ })
		}
		r.mustHold(1, 0, 1)
		if answered != 50 || syncs > 3 {
			t.Errorf("%d were answered, after %d syncs", answered, syncs)
		}
	})
}

func TestAFullRingRefusesAndAStuckCopyPinsOnlyItsOwnBlock(t *testing.T) {
	run(t, func(r *rig) {
		r.mustHold(1, 0, 1)
		var tail loglet.Offset
		for range 3 {
			from := tail
			for r.hold(2, tail) == nil {
				tail++
			}
			if err := r.hold(2, tail); !errors.Is(err, ErrFull) || r.Health().Err != nil || !r.has(2, from, tail) || tail-from < 50 {
				t.Fatalf("after %d batches: %v, and the health is %+v", tail-from, err, r.Health())
			}
			r.Cover(2, tail)
		}
		if u := r.Usage(); u.Size > u.Capacity || u.Refused != 6 || u.Live != int64(len(batchOf(1, 0))) {
			t.Errorf("got %+v", u)
		}
		if r.restartOn(r.disk.Crash(nil)); !r.has(1, 0, 1) {
			t.Error("the stuck copy is lost")
		}
	})
}

func TestAFullDiskIsARefusal(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		fs := memfs.New()
		fs.SetCapacity(0)
		r := &rig{t, Open(task.Loop, fs, 1, SmallOptions()), task, fs}
		for _, capacity := range []int64{0, blocksAt + r.opts.Reserve} {
			fs.SetCapacity(capacity)
			if err := r.hold(1, 0); !errors.Is(err, ErrFull) || r.Health().Err != nil {
				t.Errorf("on a disk of %d bytes: %v, and the health is %+v", capacity, err, r.Health())
			}
		}
		fs.SetCapacity(1 << 30)
		r.mustHold(1, 0, 1)
		fs.SetCapacity(0)
		r.restartOn(fs.Crash(nil))
		r.Forget(1)
		r.mustHold(2, 0, 1) // What it has already needs no space.
	})
}

func TestAFailedSyncCountsAgainstTheDisk(t *testing.T) {
	run(t, func(r *rig) {
		r.mustHold(1, 0, 2)
		r.disk.Intercept(func(op memfs.Op, _ string) error { return map[memfs.Op]error{memfs.Sync: syscall.EIO}[op] })
		if err := r.hold(1, 2); !errors.Is(err, syscall.EIO) || !errors.Is(r.Health().Err, syscall.EIO) {
			t.Errorf("got %v, and the health is %+v", err, r.Health())
		}
		r.disk.Intercept(nil)
		r.mustHold(1, 2, 4)
		if r.task.Sleep(disk.FailureMemory); r.Health().Err != nil {
			t.Error("the failure is never forgotten")
		}
		if r.restartOn(r.disk.Crash(nil)); !r.has(1, 0, 4) || r.inspect(1, 1).Damaged {
			t.Errorf("got %+v", r.inspect(1, 1))
		}
	})
}

// The power fails at any moment, of a start too. The ring keeps what it acknowledged, and never takes a tear for damage.
func TestPowerCuts(t *testing.T) {
	for seed := range uint64(60) {
		run(t, func(r *rig) {
			random := rand.New(rand.NewPCG(seed, 0))
			var live [3]disk.Range
			for range 12 {
				var left *memfs.FS
				fs := r.disk
				cutSoon := func(memfs.Op, string) error {
					if left == nil && random.IntN(40) == 0 {
						left = fs.Clone()
						if random.IntN(4) > 0 {
							left = fs.Crash(random)
						}
					}
					return nil
				}
				for fs.Intercept(cutSoon); left == nil; {
					id := uint64(random.IntN(len(live)))
					l := &live[id]
					batches := [][]byte{batchOf(id, l.To), batchOf(id, l.To+1)}[:1+random.IntN(2)]
					err := r.task.Wait(func(done func(error)) { r.Hold(id, l.To, batches, nil, 0, done) })
					if err == nil && left == nil {
						l.To += loglet.Offset(len(batches))
					}
					if left == nil && random.IntN(3) == 0 {
						l.From += loglet.Offset(random.IntN(int(l.To-l.From) + 1))
						r.Cover(id, l.From)
					}
				}
				fs, left = left, nil
				fs.Intercept(cutSoon)
				r.restartOn(fs)
				answered := r.incarnation
				if fs.Intercept(nil); left != nil {
					r.restartOn(left)
					answered = r.incarnation
				}
				for id, l := range live {
					if !r.has(uint64(id), l.From, l.To) || r.inspect(uint64(id), answered).Damaged {
						t.Fatalf("seed %d: copy %d should have %v, and has %+v", seed, id, l, r.inspect(uint64(id), answered))
					}
					r.Cover(uint64(id), l.From)
				}
				if i := slices.Index(r.incarnations[:], 0); i != int(r.boot) {
					t.Fatalf("seed %d: a tear has passed for damage: %v", seed, r.incarnations)
				}
			}
		})
	}
}

// Whatever happens to the file, the ring has the batches or says that it may have lost them, and goes on saying so.
func TestDamageIsNeverSilent(t *testing.T) {
	const tail = 14
	overwrite := func(fs *memfs.FS, change func(disk.File)) {
		file, _ := fs.Open(fileName)
		change(file)
		_ = file.Sync()
	}
	run(t, func(r *rig) {
		r.mustHold(1, 0, tail-1)
		lastGroup := r.start(r.current) + r.blocks[r.current].end
		r.mustHold(1, tail-1, tail)
		if r.start(r.current) >= lastGroup {
			t.Fatal("the last group should not be the first of its block")
		}
		whole, harms := r.disk.Crash(nil), map[string]func(*memfs.FS){"no file": func(fs *memfs.FS) { _ = fs.Remove(fileName) }}
		for at := int64(0); at < r.size; at += sectorSize {
			harms[fmt.Sprint("a bit flipped at ", at)] = func(fs *memfs.FS) { fs.FlipBit(fileName, 8*at+at%4093) }
			harms[fmt.Sprint("cut at ", at)] = func(fs *memfs.FS) { overwrite(fs, func(f disk.File) { _ = f.Truncate(at) }) }
			if at < lastGroup { // Zeros in the last group look like a tear, and count as a disk that has gone back.
				harms[fmt.Sprint("zeros at ", at)] = func(fs *memfs.FS) { overwrite(fs, func(f disk.File) { _, _ = f.WriteAt(unwritten[:], at) }) }
			}
		}
		for name, harm := range harms {
			fs := whole.Clone()
			harm(fs)
			r.restartOn(fs)
			lost, second := !r.has(1, 0, tail), r.incarnation
			r.Forget(1)
			r.mustHold(2, 0, 3)
			// A flaw just where the next group would go may be that group's.
			ambiguous := name == fmt.Sprint("a bit flipped at ", r.start(r.current)+r.blocks[r.current].end)
			r.restartOn(fs.Crash(nil))
			if lost && !r.inspect(1, 1).Damaged {
				t.Errorf("%s: a batch is lost unnoticed", name)
			}
			if !r.has(2, 0, 3) || r.inspect(2, second).Damaged && !ambiguous {
				t.Errorf("%s: the next incarnation has %+v", name, r.inspect(2, second))
			}
		}
	})
}

func TestAReadFindsDamage(t *testing.T) {
	run(t, func(r *rig) {
		r.mustHold(1, 0, 3)
		p := r.copies[1].places[1]
		r.disk.FlipBit(fileName, 8*(r.start(p.block)+p.group+p.at))
		if n, _ := r.read(1, 0, 3, 1<<20); n != 1 {
			t.Errorf("read %d batches", n)
		}
		if _, err := r.read(1, 1, 3, 1<<20); !errors.Is(err, disk.ErrDamaged) || !r.inspect(1, 1).Damaged || len(r.inspect(1, 1).Stored) != 2 {
			t.Errorf("got %v, and %+v", err, r.inspect(1, 1))
		}
	})
}

func TestANewerFormatIsLeftAlone(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		fs := memfs.New()
		file, _ := fs.Create(fileName)
		_, _ = file.WriteAt(encodePage([]byte{format + 1}, labelAt), labelAt)
		r := &rig{t, Open(task.Loop, fs, 1, SmallOptions()), task, fs}
		err := r.hold(1, 0)
		if size, _ := file.Size(); !errors.Is(err, disk.ErrVersion) || size != pageSize {
			t.Errorf("got %v, and the file has %d bytes", err, size)
		}
	})
}

func TestTheLargestBatchOnARealDisk(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		fs, err := disk.OS(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		batch, r := bytes.Repeat([]byte("0123456"), loglet.MaxBatch)[:loglet.MaxBatch], Open(task.Loop, fs, 1, Options{})
		if err := task.Wait(func(done func(error)) { r.Hold(1, 1, slices.Repeat([][]byte{batch}, 5), nil, 0, done) }); err != nil {
			t.Fatal(err)
		}
		r.Close()
		r = Open(task.Loop, fs, 2, Options{})
		defer r.Close()
		_ = task.Wait(func(done func(error)) {
			r.Read(1, 1, 9, 1<<30, func(batches [][]byte, err error) {
				if len(batches) != 5 || !bytes.Equal(batches[4], batch) {
					t.Errorf("read %d batches: %v", len(batches), err)
				}
				done(nil)
			})
		})
	})
}

// The decoders must stand any bytes. The sectors are given sound checksums, or the fuzzer would not get past them.
func FuzzScan(f *testing.F) {
	looptest.Run(f, func(task *loop.Task) {
		fs := memfs.New()
		r := Open(task.Loop, fs, 1, Options{BlockBytes: 2 * pageSize, Reserve: 1})
		for offset := range loglet.Offset(3) {
			_ = task.Wait(func(done func(error)) { r.Hold(1, offset, [][]byte{[]byte("batch")}, nil, 0, done) })
		}
		data := make([]byte, r.size)
		_ = disk.ReadPadded(r.file, data, 0)
		f.Add(data)
	})
	f.Fuzz(func(t *testing.T, data []byte) {
		data = slices.Clone(data)
		for at := 0; at+sectorSize <= len(data); at += sectorSize {
			le.PutUint32(data[at+sectorSize-4:], sectorCRC(data[at:], int64(at)))
		}
		file, _ := memfs.New().Create(fileName)
		_, _ = file.WriteAt(data, 0)
		h, ok, _ := readHeader(file)
		if !ok {
			return
		}
		listed := h
		err := scan(file, &h, func(block int, group int64, r record) {
			got, err := readBatch(file, &listed, place{block: block, group: group, at: r.at, length: int64(len(r.batch))})
			if err != nil || !bytes.Equal(got, r.batch) {
				t.Errorf("the scan finds a batch that a read does not: %v", err)
			}
		})
		if err != nil {
			t.Error(err)
		}
	})
}

func TestARingAnswersForAnIncarnationThroughALoopOfStarts(t *testing.T) {
	run(t, func(r *rig) {
		r.mustHold(7, 0, 3)
		for range 2 * maxIncarnations {
			r.restartOn(r.disk)
		}
		if r.inspect(7, 1).Damaged {
			r.Error("an intact copy counts as damaged")
		}
	})
}

func TestAnIncarnationThatIsNeededAfterALoopOfStartsKeepsItsPlace(t *testing.T) {
	for name, need := range map[string]func(*rig){
		"it holds a batch": func(r *rig) { r.mustHold(8, 0, 3) },
		"it is only named": func(r *rig) {
			r.Named()
			r.task.Sleep(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r *rig) {
				crashLoop := func() {
					for range maxIncarnations {
						r.restartOn(r.disk.Crash(nil))
					}
				}
				crashLoop()
				need(r)
				needed, held := r.incarnation, r.inspect(8, r.incarnation)
				crashLoop()
				if got := r.inspect(8, needed); got.Damaged || !slices.Equal(got.Stored, held.Stored) {
					r.Errorf("the ring has %+v, and had %+v", got, held)
				}
				if !r.inspect(8, needed-1).Damaged {
					r.Error("the ring answers for an incarnation that lost its place")
				}
			})
		})
	}
}
