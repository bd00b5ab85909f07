package metastore

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/loop"
)

const (
	// A mirror that the watch leaves behind for mirrorLag reads the store instead, and is given mirrorTimeout in all.
	mirrorLag     = 500 * time.Millisecond
	mirrorTimeout = 3 * time.Second
	// maxQueued is how many pairs may wait for a mirror before it reads the store instead.
	maxQueued = 1 << 16
)

// A prefixMirror follows the keys under a prefix that are many or change often: the cursors, or the access
// tokens. They are outside live/, so that no [Store.Sync] reads them, and they are decoded away from the loop.
//
// Every transaction on these keys also writes the prefix's version key. Ordinarily the watch brings
// each transaction. After a break in the watch the version key shows whether any was missed, and then
// all the keys are read again, since that is the only way to find out about deletions.
type prefixMirror struct {
	store  *Store
	prefix string
	// apply takes pairs in the order written, or all that there are. It runs away from the loop.
	apply    func(pairs []Pair, revision Revision, whole bool) error
	onChange []func()

	// revision is that of the version key, as of all that has been applied.
	revision Revision
	// gap is set if a transaction may have been missed between revision and the queue.
	gap             bool
	queue           []Pair
	woken, advanced loop.Signal
}

// versionPair is what every transaction on the keys under a mirror's prefix must write.
func versionPair(prefix string) Pair {
	return Pair{Key: prefix + "version", Value: []byte{'0' + format}}
}

func (f *prefixMirror) versionKey() string { return versionPair(f.prefix).Key }

func (f *prefixMirror) revisionOf(pairs []Pair) Revision {
	for _, pair := range slices.Backward(pairs) {
		if pair.Key == f.versionKey() {
			return pair.Revision
		}
	}
	return 0
}

// watched takes a transaction from the watch.
func (f *prefixMirror) watched(pairs []Pair) {
	if len(pairs) == 0 || !strings.HasPrefix(pairs[0].Key, f.prefix) {
		return
	}
	f.queue = append(f.queue, pairs...)
	if len(f.queue) > maxQueued {
		f.interrupted()
	}
	f.woken.Broadcast()
}

// interrupted says that the watch cannot be relied on for anything before this moment.
func (f *prefixMirror) interrupted() {
	f.gap, f.queue = true, nil
	f.woken.Broadcast()
}

func (f *prefixMirror) run(t *loop.Task) {
	for backoff := (loop.Backoff{Min: 10 * time.Millisecond, Max: time.Second}); ; {
		for !f.gap && len(f.queue) == 0 {
			f.woken.Wait(t)
		}
		if err := f.step(t); err != nil {
			f.interrupted()
			backoff.Wait(t)
			continue
		}
		backoff.Reset()
		f.advanced.Broadcast()
	}
}

// step applies the queue or, after a gap, what the store has.
func (f *prefixMirror) step(t *loop.Task) (err error) {
	pairs, whole := slices.DeleteFunc(f.queue, func(p Pair) bool { return p.Revision <= f.revision }), f.gap
	f.gap, f.queue = false, nil
	if whole {
		if pairs, _, err = f.store.kv.Range(t, f.versionKey(), f.revision); len(pairs) > 0 {
			pairs, _, err = f.store.kv.Range(t, f.prefix, 0)
		}
	}
	if err != nil || len(pairs) == 0 {
		return err
	}
	var revision Revision
	f.store.Aside(t, func() {
		revision = f.revisionOf(pairs)
		err = f.apply(pairs, revision, whole)
	})
	if err != nil {
		f.store.logger.Error("the metadata store holds something that this version cannot read", "error", err)
		return err
	}
	f.revision = revision
	for _, notify := range f.onChange {
		notify()
	}
	return nil
}

// latest returns the revision of the version key in the store.
func (f *prefixMirror) latest(t *loop.Task) (Revision, error) {
	pairs, _, err := f.store.kv.Range(t, f.versionKey(), 0)
	if err != nil {
		return 0, unreachable(err)
	}
	return f.revisionOf(pairs), nil
}

// sync returns once the mirror has all that the store had when it was called.
func (f *prefixMirror) sync(t *loop.Task) error {
	revision, err := f.latest(t)
	if err != nil {
		return err
	}
	return f.await(t, revision)
}

func (f *prefixMirror) await(t *loop.Task, revision Revision) error {
	for began := t.Now(); f.revision < revision; {
		if t.Since(began) >= mirrorTimeout {
			return unreachable(errors.New("this node's mirror is behind"))
		}
		if !f.advanced.WaitFor(t, mirrorLag) {
			f.interrupted()
		}
	}
	return nil
}

// salvage returns the keys as some member has them without a majority, if that is later than the mirror.
func (f *prefixMirror) salvage(t *loop.Task) ([]Pair, Revision) {
	if remnant, ok := f.store.kv.(Remnant); ok {
		if pairs, err := remnant.RangeAny(t, f.prefix); err == nil && f.revisionOf(pairs) > f.revision {
			return pairs, f.revisionOf(pairs)
		}
	}
	return nil, 0
}

// Aside runs work that takes time in proportion to the number of access tokens, or of all cursors, and waits for
// it. The work must not touch what the loop may. It runs on the loop only if there is no [Store.Offload].
func (s *Store) Aside(t *loop.Task, work func()) {
	if s.Offload == nil {
		work()
		return
	}
	_ = t.Wait(func(done func(error)) { s.Offload(work, func() { done(nil) }) })
}
