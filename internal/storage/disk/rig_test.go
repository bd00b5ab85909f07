package disk_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const block, sector = 4096, 512

// A driver runs a loop on a made-up clock. Offloaded work takes a random time.
type driver struct {
	now     time.Time
	rand    *rand.Rand
	events  []*event // in order of time
	stall   bool     // offloaded work is set aside
	stalled []func()
	late    time.Duration // by which timers fire
	quick   bool          // offloaded work always takes the same few microseconds
}

type event struct {
	at  time.Time
	run func()
}

func (d *driver) Now() time.Time { return d.now }
func (d *driver) Soon(f func())  { d.After(0, f) }

func (d *driver) After(delay time.Duration, f func()) func() {
	if delay > 0 {
		delay += d.late
	}
	e := &event{d.now.Add(max(0, delay)), f}
	i := len(d.events)
	for i > 0 && d.events[i-1].at.After(e.at) {
		i--
	}
	d.events = slices.Insert(d.events, i, e)
	return func() { d.events = slices.DeleteFunc(d.events, func(other *event) bool { return other == e }) }
}

func (d *driver) Offload(work func(context.Context), done func()) {
	latency := func() time.Duration { return time.Duration(d.rand.Int64N(int64(time.Millisecond))) }
	if d.quick {
		latency = func() time.Duration { return 10 * time.Microsecond }
	}
	start := func() {
		d.After(latency(), func() {
			work(context.Background())
			d.After(latency(), done)
		})
	}
	if d.stall {
		d.stalled = append(d.stalled, start)
	} else {
		start()
	}
}

func (d *driver) resume() {
	for _, start := range d.stalled {
		start()
	}
	d.stall, d.stalled = false, nil
}

func (d *driver) step() {
	e := d.events[0]
	d.events, d.now = d.events[1:], e.at
	e.run()
}

// pass lets time go by.
func (d *driver) pass(delay time.Duration) {
	passed := false
	d.After(delay, func() { passed = true })
	for !passed {
		d.step()
	}
}

// rest runs until the store has nothing left to do.
func (d *driver) rest() {
	for len(d.events) > 0 {
		d.step()
	}
}

// A rig is one incarnation of a store, with calls that wait for their answers.
type rig struct {
	*driver
	t     testing.TB
	loop  *loop.Loop
	fs    disk.FS
	opts  disk.Options
	store *disk.Store
}

func start(t testing.TB, fs disk.FS) *rig { return startWith(t, fs, memfs.SmallOptions(), 1) }

// startWith starts a store whose batches may be any bytes.
func startWith(t testing.TB, fs disk.FS, opts disk.Options, seed uint64) *rig {
	t.Helper()
	opts.Opaque = true
	return startExactly(t, fs, opts, seed)
}

func startExactly(t testing.TB, fs disk.FS, opts disk.Options, seed uint64) *rig {
	t.Helper()
	d := &driver{now: time.Unix(0, 0), rand: rand.New(rand.NewPCG(seed, 0))}
	r := &rig{driver: d, t: t, loop: loop.New(d, rand.NewPCG(seed, 1)), fs: fs, opts: opts}
	t.Cleanup(r.loop.Halt)
	var err error
	if r.store, err = disk.Open(r.loop, fs, opts); err != nil {
		t.Fatal(err)
	}
	return r
}

// next starts another incarnation, on fs.
func (r *rig) next(fs disk.FS) *rig { return startExactly(r.t, fs, r.opts, r.rand.Uint64()) }

func await[T any](r *rig, call func(done func(T, error))) (value T, err error) {
	r.t.Helper()
	answered := false
	call(func(v T, e error) { value, err, answered = v, e, true })
	for !answered {
		if len(r.events) == 0 {
			r.t.Fatal("the call is never answered")
		}
		r.step()
	}
	return value, err
}

func (r *rig) wait(call func(done func(error))) error {
	r.t.Helper()
	_, err := await(r, func(done func(struct{}, error)) { call(func(err error) { done(struct{}{}, err) }) })
	return err
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) wantErr(got, want error) {
	r.t.Helper()
	if !errors.Is(got, want) {
		r.t.Fatalf("got error %v, want %v", got, want)
	}
}

// batch is the one value of an offset: 20 to 3,000 bytes, so it fits in a block.
func batch(id uint64, offset loglet.Offset) []byte {
	size := 20 + rand.New(rand.NewPCG(id, uint64(offset))).IntN(2980)
	return bytes.Repeat(fmt.Appendf(nil, "<%d at %d>", id, offset), size/8+1)[:size]
}

func batches(id uint64, from, to loglet.Offset) (all [][]byte) {
	for offset := from; offset < to; offset++ {
		all = append(all, batch(id, offset))
	}
	return all
}

func (r *rig) write(id uint64, from, to loglet.Offset) error {
	return r.wait(func(done func(error)) { r.store.Write(id, from, batches(id, from, to), 0, done) })
}

// writeEach syncs each batch by itself. In a new copy, batch n is then in block n.
func (r *rig) writeEach(id uint64, from, to loglet.Offset) {
	r.t.Helper()
	for offset := from; offset < to; offset++ {
		r.must(r.write(id, offset, offset+1))
	}
}

func (r *rig) prepare(id uint64, busy bool) error {
	return r.wait(func(done func(error)) { r.store.Prepare(id, busy, time.Minute, done) })
}

func (r *rig) delete(id uint64) error {
	return r.wait(func(done func(error)) { r.store.Delete(id, done) })
}

func (r *rig) read(id uint64, from, to loglet.Offset, limit int) ([][]byte, error) {
	return await(r, func(done func([][]byte, error)) { r.store.Read(id, from, to, limit, loglet.Priority{}, done) })
}

func (r *rig) wantReadErr(id uint64, offset loglet.Offset, want error) {
	r.t.Helper()
	_, err := r.read(id, offset, offset+1, 1)
	r.wantErr(err, want)
}

func (r *rig) inspect(id uint64) disk.Contents {
	r.t.Helper()
	contents, err := await(r, func(done func(disk.Contents, error)) { r.store.Inspect(id, done) })
	r.must(err)
	return contents
}

func (r *rig) scrub(id uint64) disk.Contents {
	r.t.Helper()
	contents, err := await(r, func(done func(disk.Contents, error)) { r.store.Scrub(id, 0, done) })
	r.must(err)
	return contents
}

// wantReadable reads the ranges, and checks every batch.
func (r *rig) wantReadable(id uint64, ranges []disk.Range) {
	r.t.Helper()
	for _, rest := range ranges {
		for rest.From < rest.To {
			got, err := r.read(id, rest.From, rest.To, 1+r.rand.IntN(10*block))
			if err != nil {
				r.t.Fatalf("reading copy %d at %d: %v", id, rest.From, err)
			}
			next := rest.From + loglet.Offset(len(got))
			if next == rest.From || next > rest.To || !slices.EqualFunc(got, batches(id, rest.From, next), bytes.Equal) {
				r.t.Fatalf("reading %v of copy %d gave %d batches that are not the ones written", rest, id, len(got))
			}
			rest.From = next
		}
	}
}

const intact, damaged = false, true

// wantHeld checks what the copy says that it holds, and that it does. The
// bounds are pairs of from and to.
func (r *rig) wantHeld(id uint64, isDamaged bool, bounds ...loglet.Offset) {
	r.t.Helper()
	var want []disk.Range
	for pair := range slices.Chunk(bounds, 2) {
		want = append(want, disk.Range{From: pair[0], To: pair[1]})
	}
	if got := r.inspect(id); !slices.Equal(got.Stored, want) || got.Damaged != isDamaged {
		r.t.Fatalf("copy %d has %+v, want %v with Damaged:%v", id, got, want, isDamaged)
	}
	r.wantReadable(id, want)
}

// files lists the files whose names end in suffix.
func (r *rig) files(suffix string) []disk.Entry {
	r.t.Helper()
	all, err := r.fs.List()
	r.must(err)
	return slices.DeleteFunc(all, func(e disk.Entry) bool { return !strings.HasSuffix(e.Name, suffix) })
}

// file is the only file whose name ends in suffix.
func (r *rig) file(suffix string) disk.Entry {
	r.t.Helper()
	files := r.files(suffix)
	if len(files) != 1 {
		r.t.Fatalf("want one %s file, have %v", suffix, files)
	}
	return files[0]
}

// overwrite changes a file behind the store's back.
func (r *rig) overwrite(name string, at int64, data []byte) {
	r.t.Helper()
	f, err := r.fs.Create(name)
	r.must(err)
	_, err = f.WriteAt(data, at)
	r.must(errors.Join(err, f.Sync(), f.Close(), r.fs.SyncDir()))
}

// tear leaves the sector at a position of a new file as it was before it was written.
func (r *rig) tear(name string, at int64) { r.overwrite(name, at, make([]byte, sector)) }

func (r *rig) contentsOf(e disk.Entry) []byte {
	r.t.Helper()
	f, err := r.fs.Open(e.Name)
	r.must(err)
	data := make([]byte, e.Size)
	_, err = f.ReadAt(data, 0)
	r.must(errors.Join(err, f.Close()))
	return data
}

// failOnce makes the next op on a file whose name ends in suffix fail.
func failOnce(fs *memfs.FS, op memfs.Op, suffix string, err error) {
	fs.Intercept(func(called memfs.Op, name string) error {
		if called != op || !strings.HasSuffix(name, suffix) {
			return nil
		}
		fs.Intercept(nil)
		return err
	})
}
