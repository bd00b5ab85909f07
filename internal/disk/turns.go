package disk

import (
	"cmp"
	"slices"
	"time"
)

const (
	// For this long after a write the store is busy, and reads one piece at a time,
	// so that the next write finds the device's queue short.
	busyFor = 50 * time.Millisecond
	// Writes alone can fill that queue, and one piece at a time is then next to nothing.
	// So reads earn a byte for every writesPerRead that are written, and keep up to
	// maxEarned. Once a piece has taken slowPiece they may spend that all at once.
	writesPerRead = 2
	maxEarned     = 16 << 20
	slowPiece     = 3 * time.Millisecond
	// maxReading bounds the bytes that are being read when the store is not busy.
	maxReading = 4 << 20
	// One turn in fairEvery goes to the piece that has waited longest, whatever its rank.
	fairEvery = 4
)

// turns shares the device between writes and the pieces that wait to be read.
type turns struct {
	waiting []*piece // in order of arrival
	reading int64    // bytes
	earned  int64
	usual time.Duration // that the device takes over a piece
	given   int
}

// busy reports whether the store is being written.
func (s *Store) busy() bool { return s.loop.Since(s.wrote) < busyFor }

// earn gives the reads their share of a write.
func (s *Store) earn(written int64) {
	s.turns.earned = min(s.turns.earned+written/writesPerRead, maxEarned)
	s.giveTurns()
}

// giveTurns starts as many of the waiting pieces as may be read now.
func (s *Store) giveTurns() {
	q := &s.turns
	for len(q.waiting) > 0 && (q.reading == 0 || q.earned > 0 && q.usual > slowPiece || !s.busy() && q.reading < maxReading) {
		p := q.next()
		q.reading, q.earned = q.reading+p.size, max(q.earned-p.size, -p.size)
		s.loop.Go(p.load)
	}
}

func (s *Store) endTurn(p *piece, took time.Duration) {
	s.turns.usual += (took - s.turns.usual) / 4
	s.turns.reading -= p.size
	s.giveTurns()
}

// next takes the piece whose turn it is. Mostly that is the oldest history. So of
// readers that the disk cannot all serve the hindmost gains on the next, and from
// then on they share each piece.
func (q *turns) next() *piece {
	i := 0
	if q.given++; q.given%fairEvery != 0 {
		i = slices.Index(q.waiting, slices.MinFunc(q.waiting, func(a, b *piece) int {
			return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.From, b.From))
		}))
	}
	p := q.waiting[i]
	q.waiting = slices.Delete(q.waiting, i, i+1)
	return p
}
