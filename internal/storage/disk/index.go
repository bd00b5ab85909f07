package disk

import (
	"math/bits"
	"slices"
	"sort"

	"github.com/switchyard-log/switchyard/loglet"
)

// An index is what is known about the synced part of a copy's file.
type index struct {
	points  []point // sorted by offset, and disjoint
	end     int64   // all below is synced, and the next group goes here
	commit  loglet.Offset
	damaged bool
	// repaired is set if the copy has been found to hold all of its segment since it was last damaged.
	repaired bool
	// tagged is set unless every batch is known to have no tag but 0.
	tagged bool
}

func (x *index) noteDamage() { x.damaged, x.repaired = true, false }

// A point says that some batches are in a run of whole frames, which may hold
// others too. Small frames share a point, so an index grows with the bytes in
// the file and not with the number of writes.
type point struct {
	Range
	position, size int64
	// later has a bit for each block, after the first, at which one of the frames begins.
	later uint64
	// first is the position in the log of the first entry. It only guides a search.
	first uint64
}

// maxPointSize is what the bits of [point.later] can describe. Only a point of one frame is larger.
const maxPointSize = 64 * blockSize

// frames lists where the point's frames begin.
func (p point) frames() []int64 {
	frames := []int64{p.position}
	for rest := p.later; rest != 0; rest &= rest - 1 {
		frames = append(frames, p.position+int64(bits.TrailingZeros64(rest))*blockSize)
	}
	return frames
}

func (p point) end() int64 { return p.position + p.size }

// follows reports whether p goes on where q stops, and later in the file.
func (p point) follows(q point) bool { return p.From == q.To && p.position >= q.end() }

// search returns the number of points that lie wholly below offset.
func (x *index) search(offset loglet.Offset) int {
	return sort.Search(len(x.points), func(i int) bool { return x.points[i].To > offset })
}

// has reports whether the index has a place for the batch at offset.
func (x *index) has(offset loglet.Offset) bool {
	i := x.search(offset)
	return i < len(x.points) && x.points[i].From <= offset
}

// floor returns the last point that begins at or before a position in the log.
func (x *index) floor(position uint64) (point, bool) {
	i := sort.Search(len(x.points), func(i int) bool { return x.points[i].first > position })
	if i == 0 {
		return point{}, false
	}
	return x.points[i-1], true
}

// add makes a frame the place to read some batches from, whose entries are at those
// positions. It joins the frame to the point before it if the two cover no more than maxSize bytes.
func (x *index) add(p point, entries positions, maxSize int64) {
	if p.From == p.To {
		return
	}
	p.first, x.tagged = entries.first, x.tagged || entries.tagged
	i := x.remove(p.Range)
	// What is left of a point that was split still has the first position of the whole.
	for j := i; j < len(x.points) && x.points[j].first < entries.end; j++ {
		x.points[j].first = entries.end
	}
	if i > 0 {
		if before := &x.points[i-1]; p.follows(*before) && p.end()-before.position <= min(maxSize, maxPointSize) {
			before.To, before.size = p.To, p.end()-before.position
			before.later |= 1 << ((p.position - before.position) / blockSize)
			return
		}
	}
	x.points = slices.Insert(x.points, i, p)
}

// remove forgets the batches in r, and returns where a point for them would go.
func (x *index) remove(r Range) int {
	i := x.search(r.From)
	j := i
	for j < len(x.points) && x.points[j].From < r.To {
		j++
	}
	if i == j {
		return i
	}
	var kept []point
	at := i
	if first := x.points[i]; first.From < r.From {
		first.To = r.From
		kept = append(kept, first)
		at++
	}
	if last := x.points[j-1]; last.To > r.To {
		last.From = r.To
		kept = append(kept, last)
	}
	x.points = slices.Replace(x.points, i, j, kept...)
	return at
}

// lose records that p's frames do not hold its batches after all. Those that
// have been written again since p was looked up stay.
func (x *index) lose(p point) {
	x.noteDamage()
	for offset := p.From; offset < p.To; {
		i := x.search(offset)
		if i == len(x.points) || x.points[i].From >= p.To {
			return
		}
		now := x.points[i]
		if now.position == p.position && now.size == p.size {
			x.remove(Range{max(now.From, p.From), min(now.To, p.To)})
		}
		offset = now.To
	}
}

// locate returns where to read the first batches of want that the copy has: points
// that follow each other. Unless there is only one, they cover at most limit bytes.
func (x *index) locate(want Range, limit int64) []point {
	var found []point
	for _, p := range x.points[x.search(want.From):] {
		if p.From >= want.To {
			break
		}
		if n := len(found); n > 0 && (!p.follows(found[n-1]) || p.end()-found[0].position > limit) {
			break
		}
		found = append(found, p)
	}
	return found
}

func (x *index) contents() Contents {
	c := Contents{Commit: x.commit, Damaged: x.damaged}
	for _, p := range x.points {
		c.Stored = appendRange(c.Stored, p.Range)
	}
	return c
}

// appendRange adds r, which lies beyond all the ranges, joining it to the last if they touch.
func appendRange(ranges []Range, r Range) []Range {
	if n := len(ranges); n > 0 && ranges[n-1].To == r.From {
		ranges[n-1].To = r.To
		return ranges
	}
	return append(ranges, r)
}
