package disk_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/loglet"
)

// An oracle is what a store has been given, and what it has promised.
type oracle map[uint64]*promises

type promises struct {
	sent, synced      []bool // by offset
	commit            loglet.Offset
	deleting, deleted bool
}

func (l oracle) clone() oracle {
	clone := oracle{}
	for id, p := range l {
		clone[id] = &promises{slices.Clone(p.sent), slices.Clone(p.synced), p.commit, p.deleting, p.deleted}
	}
	return clone
}

// check holds a new run to the oracle. What the run reports is a promise too.
func (l oracle) check(r *rig) {
	r.t.Helper()
	for _, id := range slices.Sorted(maps.Keys(l)) {
		p := l[id]
		if p.deleted && slices.Contains(r.store.Copies(), id) {
			r.t.Fatalf("copy %d is back after its deletion", id)
		}
		got := r.inspect(id)
		r.wantReadable(id, got.Stored)
		if p.deleting {
			continue
		}
		if got.Damaged || got.Commit < p.commit {
			r.t.Fatalf("copy %d has %+v, want it intact with a hint of at least %d", id, got, p.commit)
		}
		held := make([]bool, len(p.sent))
		for _, h := range got.Stored {
			for offset := h.From; offset < h.To; offset++ {
				held[offset] = true
			}
		}
		for offset := range held {
			if p.synced[offset] && !held[offset] || held[offset] && !p.sent[offset] {
				r.t.Fatalf("copy %d holds %v, but offset %d has sent:%v synced:%v", id, got.Stored, offset, p.sent[offset], p.synced[offset])
			}
		}
		p.synced, p.commit = held, got.Commit
	}
}

// churn makes, writes, reads and deletes copies, without waiting for one call before the next.
func (l oracle) churn(r *rig, steps int) {
	for range steps {
		live := slices.DeleteFunc(slices.Sorted(maps.Keys(l)), func(id uint64) bool { return l[id].deleting })
		if len(live) < 3 {
			id := uint64(len(l) + 1)
			l[id] = new(promises)
			if r.rand.IntN(4) > 0 {
				r.store.Prepare(id, true, time.Minute, func(error) {})
			}
			continue
		}
		id := live[r.rand.IntN(len(live))]
		p := l[id]
		switch n := r.rand.IntN(20); {
		case n < 2 && len(p.sent) > 20:
			p.deleting = true
			r.store.Delete(id, func(err error) { p.deleted = err == nil })
		case n == 2:
			r.pass(time.Duration(r.rand.Int64N(int64(2 * r.opts.SpareFor))))
		case n == 3:
			r.store.Scrub(id, 0, func(disk.Contents, error) {})
		case n < 10:
			r.pass(time.Duration(r.rand.Int64N(int64(4 * time.Millisecond))))
		default:
			p.write(r, id)
		}
	}
	r.rest()
}

func (p *promises) write(r *rig, id uint64) {
	from := len(p.sent)
	if r.rand.IntN(4) == 0 { // a hole, a repair or a repeat
		from = r.rand.IntN(from + 5)
	}
	to := from + r.rand.IntN(1+r.rand.IntN(30))
	for len(p.sent) < to {
		p.sent, p.synced = append(p.sent, false), append(p.synced, false)
	}
	for offset := from; offset < to; offset++ {
		p.sent[offset] = true
	}
	first := loglet.Offset(from)
	r.store.Write(id, first, batches(id, first, loglet.Offset(to)), first/2, func(err error) {
		if err == nil {
			p.commit = max(p.commit, first/2)
			for offset := from; offset < to; offset++ {
				p.synced[offset] = true
			}
		}
	})
}

// A moment is a disk as some operation was about to change it, and the promises made by then.
type moment struct {
	fs     *memfs.FS
	oracle oracle
}

// record collects every moment of fs. One operation in failEvery fails, if that is not zero.
func record(fs *memfs.FS, l oracle, random *rand.Rand, failEvery int) *[]moment {
	var moments []moment
	fs.Intercept(func(op memfs.Op, _ string) error {
		if op == memfs.Read || op == memfs.Open || op == memfs.List {
			return nil
		}
		moments = append(moments, moment{fs.Clone(), l.clone()})
		if failEvery > 0 && random.IntN(failEvery) == 0 {
			return syscall.EIO
		}
		return nil
	})
	return &moments
}

// At every write, sync and change to the directory, the process is killed or the
// power fails. The next run recovers and writes on, and loses power in its turn.
func TestCrashAtEveryOperation(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			fs, l := memfs.New(), oracle{}
			first := startWith(t, fs, memfs.SmallOptions(), seed)
			random := first.rand
			moments := record(fs, l, random, int(seed%2)*40)
			l.churn(first, 100)
			for i, m := range append(*moments, moment{fs, l}) {
				fs := m.fs.Clone()
				if i%3 > 0 {
					fs = fs.Crash(random)
				}
				second := first.next(fs)
				later := record(fs, m.oracle, random, 0)
				m.oracle.check(second)
				m.oracle.churn(second, 6)
				*later = append(*later, moment{fs, m.oracle})
				again := (*later)[random.IntN(len(*later))]
				again.oracle.check(first.next(again.fs.Crash(random)))
			}
			t.Logf("crashed at %d operations", len(*moments))
		})
	}
}

func TestSameSeedSameOperations(t *testing.T) {
	trace := func() (ops []string) {
		fs := memfs.New()
		r := start(t, fs)
		fs.Intercept(func(op memfs.Op, name string) error {
			ops = append(ops, fmt.Sprint(r.now, op, name))
			return nil
		})
		oracle{}.churn(r, 500)
		return ops
	}
	if !slices.Equal(trace(), trace()) {
		t.Fatal("two runs with one seed differ")
	}
}
