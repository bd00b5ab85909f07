package disk

import "github.com/switchyard-log/switchyard/loop"

// A piece is the batches of one point. It is read from the disk once for all who
// want it at about the same time.
type piece struct {
	pieceKey
	rank int64 // the lowest of its readers'

	done    bool
	changed loop.Signal
	batches [][]byte // nil where they are damaged
	err     error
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
func (c *copyFile) piece(at point, rank int64) *piece {
	s, key := c.store, pieceKey{c, at}
	p := s.pieces.byKey[key]
	if p == nil {
		p = &piece{pieceKey: key, rank: rank}
		s.pieces.byKey[key] = p
		s.turns.waiting = append(s.turns.waiting, p)
		c.users++
	}
	p.rank = min(p.rank, rank)
	return p
}

func (p *piece) load(t *loop.Task) {
	c, s, began := p.copy, p.copy.store, t.Now()
	if p.err = ErrDeleted; !c.deleted {
		p.batches, p.err = c.fetch(t, []point{p.point})
	}
	p.done = true
	p.changed.Broadcast()
	s.pieces.keep(p, s.opts.CacheBytes/2)
	s.endTurn(t.Since(began))
	c.release()
}

func (p *piece) wait(t *loop.Task) ([][]byte, error) {
	for !p.done {
		p.changed.Wait(t)
	}
	return p.batches, p.err
}

// keep remembers a piece that has been read, and forgets the oldest beyond maxBytes.
func (all *pieces) keep(p *piece, maxBytes int64) {
	if p.err != nil {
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
