package disk

import (
	"slices"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A piece is the batches of one point. It is read from the disk once for all who
// want it at about the same time.
type piece struct {
	pieceKey
	turn turn // in the first class of its readers'

	started, done bool
	changed       loop.Signal
	batches       [][]byte // nil where they are damaged
	err           error
}

type pieceKey struct {
	copy *copyFile
	point
}

// pieces are those that wait, are being read, or were read lately.
type pieces struct {
	byKey map[pieceKey]*piece
	kept  []*piece // oldest first
	bytes int64    // of those
}

// piece has a point of an open file read, unless that is in hand already.
func (c *copyFile) piece(at point, priority loglet.Priority) *piece {
	s, key := c.store, pieceKey{c, at}
	p := s.pieces.byKey[key]
	switch {
	case p == nil:
		p = &piece{pieceKey: key}
		p.turn = turn{copy: c, bytes: at.size, position: at.first, start: p.start}
		s.pieces.byKey[key] = p
		c.users++
	case p.started || p.turn.Class <= priority.Class:
		return p
	default:
		s.queues[p.turn.Class].remove(func(u *turn) bool { return u == &p.turn })
	}
	p.turn.Priority = priority
	s.queues[priority.Class].add(&p.turn)
	return p
}

func (p *piece) start(err error) {
	p.started = true
	if err != nil {
		p.finish(nil, err)
		return
	}
	s := p.copy.store
	s.loop.Go(func(t *loop.Task) {
		p.finish(p.copy.fetch(t, []point{p.point}))
		s.endTurn(&p.turn)
	})
}

func (p *piece) finish(batches [][]byte, err error) {
	p.done, p.batches, p.err = true, batches, err
	p.changed.Broadcast()
	p.copy.store.pieces.keep(p, p.copy.store.opts.CacheBytes/2)
	p.copy.release()
}

func (p *piece) wait(t *loop.Task) ([][]byte, error) {
	for !p.done {
		p.changed.Wait(t)
	}
	return p.batches, p.err
}

// keep remembers a piece that has been read, and forgets the oldest beyond maxBytes.
// Damage must be found anew each time, for it is the finding that has it recorded.
func (all *pieces) keep(p *piece, maxBytes int64) {
	if p.err != nil || slices.ContainsFunc(p.batches, func(b []byte) bool { return b == nil }) {
		delete(all.byKey, p.pieceKey)
		return
	}
	all.kept = append(all.kept, p)
	for all.bytes += p.size; all.bytes > maxBytes; {
		oldest := shift(&all.kept)
		all.bytes -= oldest.size
		delete(all.byKey, oldest.pieceKey)
	}
}

func (all *pieces) evict(c *copyFile) {
	all.kept = slices.DeleteFunc(all.kept, func(p *piece) bool {
		if p.copy == c {
			all.bytes -= p.size
			delete(all.byKey, p.pieceKey)
		}
		return p.copy == c
	})
}
