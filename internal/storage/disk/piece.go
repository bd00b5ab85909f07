package disk

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/process/buffer"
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

	// holder is the buffer that the batches lie in. The piece keeps its reference while it
	// has users, which are the reads that want it and, until it is forgotten, the store.
	holder *buffer.Buffer
	users  int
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

// piece has a point of an open file read, unless that is in hand already. The caller must release the piece.
func (c *copyFile) piece(at point, priority loglet.Priority) *piece {
	s, key := c.store, pieceKey{c, at}
	p := s.pieces.byKey[key]
	switch {
	case p == nil:
		p = &piece{pieceKey: key, users: 1}
		p.turn = turn{copy: c, bytes: at.size, position: at.first, start: p.start}
		s.pieces.byKey[key] = p
		c.users++
	case p.started || p.turn.Class <= priority.Class:
		p.users++
		return p
	default:
		s.queues[p.turn.Class].remove(func(u *turn) bool { return u == &p.turn })
	}
	p.users++
	p.turn.Priority = priority
	s.queues[priority.Class].add(&p.turn)
	return p
}

func (p *piece) release() {
	if p.users--; p.users == 0 {
		p.holder.Release()
	}
}

func (p *piece) start(err error) {
	p.started = true
	if err != nil {
		p.finish(nil, nil, err)
		return
	}
	s := p.copy.store
	s.loop.Go(func(t *loop.Task) {
		p.finish(p.copy.fetch(t, []point{p.point}))
		s.endTurn(&p.turn)
	})
}

func (p *piece) finish(batches [][]byte, holder *buffer.Buffer, err error) {
	p.done, p.batches, p.holder, p.err = true, batches, holder, err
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
		all.forget(p)
		return
	}
	all.kept = append(all.kept, p)
	for all.bytes += p.size; all.bytes > maxBytes; {
		oldest := shift(&all.kept)
		all.bytes -= oldest.size
		all.forget(oldest)
	}
}

func (all *pieces) evict(c *copyFile) {
	all.kept = slices.DeleteFunc(all.kept, func(p *piece) bool {
		if p.copy == c {
			all.bytes -= p.size
			all.forget(p)
		}
		return p.copy == c
	})
}

func (all *pieces) forget(p *piece) {
	delete(all.byKey, p.pieceKey)
	p.release()
}
