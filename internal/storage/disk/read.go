package disk

import (
	"math"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// maxRead bounds the answer to one read.
	maxRead = 4 << 20
	// Unless it must hurry, a scrub reads at most 100 MiB a second, and a quarter of that beside writes.
	// On a device that is slow to answer it rests scrubRest times as long as it waited.
	scrubBytes = 256 << 10
	scrubPause = 2500 * time.Microsecond
	scrubRest  = 8
)

// Read returns consecutive batches from offset from on: at least one, none at
// or beyond to, and no more once they reach limit bytes. It may return batches
// that are not synced yet. The caller must not modify them.
//
// If the first batch is not to be had, the error is [ErrAbsent], or [ErrDamaged]
// if the copy is damaged anywhere. It is [loglet.ErrOverloaded] if the batches are
// not in memory, and the queue for that priority is full.
func (s *Store) Read(id uint64, from, to loglet.Offset, limit int, priority loglet.Priority, done func([][]byte, error)) {
	// The references are never released, so the caller may keep the batches for as long as it likes.
	s.ReadLent(id, from, to, limit, priority, func(batches [][]byte, _ buffer.Refs, err error) { done(batches, err) })
}

// ReadLent is [Store.Read] for a caller that gives the batches back. It gets a reference to each buffer that they lie in.
func (s *Store) ReadLent(id uint64, from, to loglet.Offset, limit int, priority loglet.Priority, done func([][]byte, buffer.Refs, error)) {
	c := s.copies[id]
	if c == nil || c.deleted || from >= to {
		s.onMiss(id)
		done(nil, nil, ErrAbsent)
		return
	}
	switch batches, refs := c.fromMemory(from, to, limit); {
	case batches != nil:
		done(batches, refs, nil)
	case !c.made:
		done(nil, nil, ErrAbsent)
	default:
		leave, ok := s.admit(priority, min(max(limit, maxPointSize), maxRead))
		if !ok {
			done(nil, nil, loglet.ErrOverloaded)
			return
		}
		s.loop.Go(func(t *loop.Task) {
			defer leave()
			done(c.read(t, Range{from, to}, limit, priority))
		})
	}
}

// fromMemory is [Store.ReadLent] for the batches that were written lately, which are still in memory. It returns none if the first is not.
func (c *copyFile) fromMemory(from, to loglet.Offset, limit int) ([][]byte, buffer.Refs) {
	if r := &c.recent; r.has(from) {
		batches := prefix(r.batches.Items()[from-r.from:], to-from, limit)
		return slices.Clone(batches), buffer.Refs(slices.Clone(r.holders.Items()[from-r.from:][:len(batches)])).Retain()
	}
	if w := c.unanswered(from); w != nil {
		return slices.Clone(prefix(w.batches[from-w.from:], to-from, limit)), w.holder.Refs().Retain()
	}
	return nil, nil
}

// prefix returns up to count batches, stopping at a missing one or once they reach limit bytes.
func prefix(batches [][]byte, count loglet.Offset, limit int) [][]byte {
	for n, raw := range batches {
		if raw == nil || loglet.Offset(n) == count || n > 0 && limit <= 0 {
			return batches[:n]
		}
		limit -= len(raw)
	}
	return batches
}

func (c *copyFile) read(t *loop.Task, want Range, limit int, priority loglet.Priority) (batches [][]byte, refs buffer.Refs, _ error) {
	s := c.store
	if err := c.acquire(t); err != nil {
		return nil, nil, err
	}
	defer c.release()
	var wanted []*piece
	if points := c.index.locate(want, int64(min(limit, maxRead))); len(points) > 0 && points[0].From <= want.From {
		for _, p := range points {
			wanted = append(wanted, c.piece(p, priority))
		}
		s.giveTurns()
	}
	defer func() {
		for _, p := range wanted {
			p.release()
		}
	}()
	for _, p := range wanted {
		read, err := p.wait(t)
		if err != nil {
			return nil, nil, err
		}
		batches, refs = append(batches, read[max(want.From, p.From)-p.From:]...), append(refs, p.holder)
	}
	batches = prefix(batches, want.To-want.From, limit)
	if len(batches) > 0 {
		return batches, refs.Retain(), nil
	}
	return nil, nil, c.miss()
}

// miss reports a batch that the copy lacks, and returns the error for it.
func (c *copyFile) miss() error {
	c.store.onMiss(c.id)
	if c.index.damaged {
		return ErrDamaged
	}
	return ErrAbsent
}

// Scrub is [Store.Inspect] after reading every batch from the disk, slowly and
// one copy at a time, so that damage is found before the batches are needed. It makes the index of tags anew.
// Resting never makes it slower than leastRate, in bytes a second, which may be zero.
func (s *Store) Scrub(id uint64, leastRate float64, done func(Contents, error)) {
	c := s.copies[id]
	if c == nil || !c.made || c.deleted {
		done(Contents{}, nil)
		return
	}
	s.loop.Go(func(t *loop.Task) {
		s.scrubs.wait(t)
		var (
			rest = Range{0, math.MaxUint64}
			took time.Duration
			read uint64 // in the last step
			tags retagging
			err  error
		)
		for rest.From < rest.To && err == nil {
			pause := max(scrubPause, scrubRest*took)
			if s.beingWritten() {
				pause += 3 * scrubPause
			}
			if allowed := float64(read) / leastRate; leastRate > 0 && allowed < (took+pause).Seconds() {
				pause = max(0, time.Duration(allowed*float64(time.Second))-took)
			}
			t.Sleep(pause)
			began, before := t.Now(), s.Meter.ScrubbedBytes
			rest, err = c.scrubSome(t, rest, &tags)
			took, read = t.Since(began), s.Meter.ScrubbedBytes-before
			tags.failed = tags.failed || err != nil
			tags.advance(t, c, rest.From >= rest.To || err != nil)
		}
		s.scrubs.leave()
		if err != nil {
			done(Contents{}, err)
			return
		}
		s.Meter.ScrubbedCopies++
		s.Inspect(id, done)
	})
}

// scrubSome checks the first batches of rest, and returns what remains.
func (c *copyFile) scrubSome(t *loop.Task, rest Range, tags *retagging) (Range, error) {
	u := &turn{flowKey: flowKey{Priority: loglet.Priority{Class: loglet.Repair}}, copy: c, bytes: scrubBytes}
	if err := c.store.awaitTurn(t, u); err != nil {
		return rest, err
	}
	defer c.store.endTurn(u)
	if err := c.acquire(t); err != nil {
		return rest, err
	}
	defer c.release()
	if n := len(c.index.points); n > 0 {
		rest.To = min(rest.To, c.index.points[n-1].To) // or it would chase the writer for ever
	}
	points := c.index.locate(rest, scrubBytes)
	if len(points) == 0 {
		return Range{}, nil
	}
	batches, holder, err := c.fetch(t, points)
	tags.add(c, points[0].From, batches)
	holder.Release()
	c.store.Meter.ScrubbedBytes += uint64(points[len(points)-1].end() - points[0].position)
	return Range{points[len(points)-1].To, rest.To}, err
}

// fetch is readPoints from the loop. It records any damage before it returns.
func (c *copyFile) fetch(t *loop.Task, points []point) (batches [][]byte, holder *buffer.Buffer, err error) {
	var lost []point
	err = c.readWarily(t, func(file File) (err error) {
		batches, holder, lost, err = readPoints(file, c.identity, points, c.store.opts.Opaque)
		return err
	})
	if len(lost) > 0 {
		c.store.Meter.Damaged++
		c.edit(func(x *index) {
			for _, p := range lost {
				x.lose(p)
			}
		})
		c.save(t)
		c.store.onMiss(c.id)
	}
	return batches, holder, err
}

// readPoints reads the batches of points that [index.locate] returned. Those
// that are damaged are nil, and are listed in lost. The others lie in holder, to which the caller gets a reference.
//
// An earlier release may have stored a batch that had changed on its way here, and such a batch passes
// the frame's checksum. It counts as damaged, so that it is mended. A recovery must not judge so:
// it would take the batch for a torn write, although the batch was acknowledged.
func readPoints(file File, i identity, points []point, opaque bool) (batches [][]byte, holder *buffer.Buffer, lost []point, err error) {
	first, last := points[0], points[len(points)-1]
	size := last.end() - first.position
	holder = buffer.Get(int(size + blockSize))
	buf := align(holder.B, size)
	if err := salvage(file, buf, first.position); err != nil {
		return nil, nil, nil, err
	}
	batches = make([][]byte, last.To-first.From)
	for _, p := range points {
		for position := p.position; position < p.end(); {
			rest := buf[position-first.position : p.end()-first.position]
			h, ok, err := i.decodeHeader(rest, position)
			if err != nil {
				return nil, nil, nil, err
			}
			if !ok || h.end() > p.end() {
				position += blockSize
				continue
			}
			for offset, raw := range i.intactBatches(gather(rest[:h.size]), h, p.Range) {
				if opaque || batch.Unchanged(raw) {
					batches[offset-first.From] = raw
				}
			}
			position = h.end()
		}
		var missing []Range
		for offset := p.From; offset < p.To; offset++ {
			if batches[offset-first.From] == nil {
				missing = appendRange(missing, Range{offset, offset + 1})
			}
		}
		for _, r := range missing {
			lost = append(lost, point{Range: r, position: p.position, size: p.size})
		}
	}
	return batches, holder, lost, nil
}

// salvage fills buf from position at, with zeros for blocks that the disk cannot read.
func salvage(file File, buf []byte, at int64) error {
	if err := readPadded(file, buf, at); !mayBeBadBlock(err) {
		return err
	}
	for block := range slices.Chunk(buf, blockSize) {
		if err := readPadded(file, block, at); mayBeBadBlock(err) {
			clear(block)
		} else if err != nil {
			return err
		}
		at += blockSize
	}
	return nil
}
