package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/client"
)

// An entry is zeros between two copies of a number that no other entry has, which is what squeezefs keeps small.
const entrySize = 1024

var (
	le      = binary.LittleEndian
	padding [entrySize - 16]byte
	// writers counts them, to give each its own range of numbers.
	writers atomic.Uint64
)

// An ack says that so many entries, numbered from id on, were acknowledged at a position.
type ack struct{ position, id, count uint64 }

// A log is the record of what one log has acknowledged.
type log struct {
	name string
	// acknowledged and checked count entries.
	acknowledged, checked atomic.Uint64

	mu   sync.Mutex
	acks []ack
}

// A writer appends numbered entries, and records their acknowledgements.
type writer struct {
	*client.Writer
	run     *run
	log     *log
	entries [][]byte
	// nextID numbers the next entry, and end is the position after the last that was acknowledged.
	nextID, end uint64
}

func (r *run) newWriter(c *client.Client, l *log, entries int) *writer {
	return &writer{
		Writer: c.Log(l.name).NewWriter(client.BufferBytes(16 * entries * entrySize)), run: r, log: l, nextID: writers.Add(1) << 40,
		entries: slices.Collect(slices.Chunk(make([]byte, entries*entrySize), entrySize)),
	}
}

// send makes one append, and calls done once that is acknowledged.
func (w *writer) send(done func()) {
	id, count := w.nextID, uint64(len(w.entries))
	for _, e := range w.entries {
		le.PutUint64(e, w.nextID)
		le.PutUint64(e[entrySize-8:], w.nextID)
		w.nextID++
	}
	w.run.must(w.Send(w.run.ctx, client.Batch{Entries: w.entries}, func(position uint64, err error) {
		if err == nil && position < w.end {
			err = fmt.Errorf("it is at %d, and its predecessor ends at %d", position, w.end)
		}
		if err != nil {
			w.run.abort(fmt.Errorf("%w: append %x to %s: %v", errWrong, id, w.log.name, err))
			return
		}
		w.end = position + count
		w.log.mu.Lock()
		w.log.acks = append(w.log.acks, ack{position, id, count})
		w.log.mu.Unlock()
		w.log.acknowledged.Add(count)
		done()
	}))
}

func (w *writer) finish() {
	ctx, cancel := context.WithTimeout(w.run.ctx, w.run.patience)
	defer cancel()
	w.run.must(w.Flush(ctx))
	w.run.must(w.Close())
}

// A ledger is acknowledgements in order, which cover each position below some end exactly once.
type ledger []ack

// ledger returns the acknowledgements up to the first position that has none yet, and that position.
func (l *log) ledger() (_ ledger, end uint64, _ error) {
	l.mu.Lock()
	acks := l.acks
	l.mu.Unlock()
	acks = slices.Clone(acks)
	slices.SortFunc(acks, func(a, b ack) int { return cmp.Compare(a.position, b.position) })
	for i, a := range acks {
		if a.position < end {
			return nil, 0, fmt.Errorf("%w: position %d of %s was acknowledged twice", errWrong, a.position, l.name)
		} else if a.position > end {
			return acks[:i], end, nil
		}
		end += a.count
	}
	return acks, end, nil
}

// check compares every byte of some entries with what was acknowledged from a position on.
func (l ledger) check(position uint64, entries [][]byte) error {
	l = l[sort.Search(len(l), func(i int) bool { return l[i].position+l[i].count > position }):]
	for _, e := range entries {
		if len(l) == 0 {
			return fmt.Errorf("%w: position %d was acknowledged to nobody", errWrong, position)
		}
		id := l[0].id + position - l[0].position
		if len(e) != entrySize || le.Uint64(e) != id || le.Uint64(e[entrySize-8:]) != id || !bytes.Equal(e[8:entrySize-8], padding[:]) {
			return fmt.Errorf("%w: position %d should have entry %x, and has %x", errWrong, position, id, e)
		}
		if position++; position == l[0].position+l[0].count {
			l = l[1:]
		}
	}
	return nil
}

// read reads and checks a range of positions.
func (r *run) read(c *client.Client, l *log, acks ledger, from, to uint64) {
	for chunk, err := range c.Log(l.name).ReadChunks(r.ctx, client.From(from), client.To(to), client.Borrow()) {
		if err != nil || chunk.Position != from {
			r.must(fmt.Errorf("%w: reading position %d of %s gave position %d and the error %v", errWrong, from, l.name, chunk.Position, err))
		}
		r.must(acks.check(from, chunk.Entries))
		from += uint64(len(chunk.Entries))
		l.checked.Add(uint64(len(chunk.Entries)))
	}
	if from != to {
		r.must(fmt.Errorf("%w: a read of %s ended at %d, not %d", errWrong, l.name, from, to))
	}
}

// readRest has some clients share the reading of all that has not been checked, in a log whose writers have finished.
func (r *run) readRest(l *log, clients ...*client.Client) {
	acks, end, err := l.ledger()
	r.must(err)
	tail, err := r.admin.Log(l.name).Tail(r.ctx)
	r.must(err)
	if all := l.acknowledged.Load(); tail != end || all != end {
		r.must(fmt.Errorf("%w: %s has the tail %d, and %d acknowledged entries, which leave no gap below %d", errWrong, l.name, tail, all, end))
	}
	from := l.checked.Load()
	boundary := func(i int) uint64 { return from + (end-from)*uint64(i)/uint64(len(clients)) }
	r.together(len(clients), func(i int) { r.read(clients[i], l, acks, boundary(i), boundary(i+1)) })
}

// track prints the progress of a count of entries, and ends the run if that stands still. The function that it returns gives the bytes a second.
func (r *run) track(what string, entries *atomic.Uint64) (stop func() float64) {
	began, first := time.Now(), entries.Load()
	last, changed := first, began
	report := func() float64 {
		done := (entries.Load() - first) * entrySize
		rate := float64(done) / time.Since(began).Seconds()
		r.say("%s: %s, at %.0f MB/s", what, gigabytes(done), rate/1e6)
		return rate
	}
	stopReports := r.repeat(progressEvery, func(now time.Time) {
		if report(); entries.Load() != last {
			last, changed = entries.Load(), now
		} else if now.Sub(changed) > r.patience {
			r.must(fmt.Errorf("%s is stuck", what))
		}
	})
	return func() float64 { stopReports(); return report() }
}
