package disk

import (
	"cmp"
	"slices"
	"time"
)

const (
	// For this long after a write a store reads one piece at a time, so that the next
	// write finds the device's queue short. Otherwise it reads idlePieces at a time.
	yieldFor   = 50 * time.Millisecond
	idlePieces = 4
	// But writes can keep that queue long by themselves, and would then starve the readers.
	// So one more piece may go for each slowPiece that the device takes, up to maxPieces.
	slowPiece = 2 * time.Millisecond
	maxPieces = 12
	// One turn in fairEvery goes to the piece that has waited longest, whatever its rank.
	fairEvery = 4
)

// turns shares the device between writes and the pieces that wait to be read.
type turns struct {
	waiting []*piece // in order of arrival
	reading int
	usual   time.Duration // that the device takes over a piece
	given   int
}

func (s *Store) beingWritten() bool { return s.loop.Since(s.wrote) < yieldFor }

// giveTurns starts as many of the waiting pieces as may be read now.
func (s *Store) giveTurns() {
	q, room := &s.turns, idlePieces
	if s.beingWritten() {
		room = 1
	}
	room = min(max(room, 1+int(q.usual/slowPiece)), maxPieces)
	for len(q.waiting) > 0 && q.reading < room {
		q.reading++
		s.loop.Go(q.next().load)
	}
}

func (s *Store) endTurn(took time.Duration) {
	s.turns.usual += (took - s.turns.usual) / 8
	s.turns.reading--
	s.giveTurns()
}

// drop fails the pieces of a deleted copy that still wait.
func (q *turns) drop(c *copyFile) {
	for _, p := range q.waiting {
		if p.copy == c {
			p.finish(nil, ErrDeleted)
		}
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(p *piece) bool { return p.done })
}

// next takes the piece whose turn it is. Mostly that is the oldest history. So of
// readers that the disk cannot all serve the hindmost gains on the next, and from
// then on they share each piece.
func (q *turns) next() *piece {
	i := 0
	if q.given++; q.given%fairEvery != 0 {
		i = slices.Index(q.waiting, slices.MinFunc(q.waiting, func(a, b *piece) int {
			if a.rank == b.rank && a.rank != 0 { // They are of one segment.
				return cmp.Compare(a.From, b.From)
			}
			return cmp.Compare(a.rank, b.rank)
		}))
	}
	p := q.waiting[i]
	q.waiting = slices.Delete(q.waiting, i, i+1)
	return p
}
