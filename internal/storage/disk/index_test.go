package disk

import (
	"math/rand/v2"
	"testing"

	"github.com/switchyard-log/switchyard/loglet"
)

// The twin remembers the frame of every offset.
func TestIndexAgreesWithANaiveTwin(t *testing.T) {
	const offsets = 60
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var x index
		twin := map[loglet.Offset]int64{}
		next := loglet.Offset(0)
		for range 50 {
			if next >= offsets || random.IntN(3) == 0 {
				next = loglet.Offset(random.IntN(offsets))
			}
			r := Range{next, next + loglet.Offset(1+random.IntN(6))}
			if next = r.To; random.IntN(4) > 0 {
				x.add(point{Range: r, position: x.end, size: blockSize}, positions{}, 4*blockSize)
				for offset := r.From; offset < r.To; offset++ {
					twin[offset] = x.end
				}
				x.end += blockSize
			} else {
				for _, p := range x.locate(r, 8*blockSize) {
					x.lose(p)
					for offset := p.From; offset < p.To; offset++ {
						delete(twin, offset)
					}
				}
			}
			for offset := range loglet.Offset(offsets + 6) {
				found := x.locate(Range{offset, offset + 1}, 0)
				at, held := twin[offset]
				if held != (len(found) == 1) || held && (at < found[0].position || at >= found[0].end()) {
					t.Fatalf("offset %d is at %v; the twin has held:%v at %d", offset, found, held, at)
				}
			}
		}
	}
}

func TestSlowReadDoesNotLoseABatchThatWasWrittenAgain(t *testing.T) {
	var x index
	x.add(point{Range: Range{0, 5}, position: 0, size: blockSize}, positions{}, 4*blockSize)
	slow := x.locate(Range{4, 5}, 0)[0]
	x.add(point{Range: Range{4, 5}, position: blockSize, size: blockSize}, positions{}, 4*blockSize)
	x.lose(slow)
	if len(x.locate(Range{4, 5}, 0)) == 0 {
		t.Error("the new batch was lost with the old one")
	}
}

func TestIndexGrowsWithBytesAndNotWithWrites(t *testing.T) {
	var x index
	for offset := range loglet.Offset(6400) {
		x.add(point{Range: Range{offset, offset + 1}, position: int64(offset) * blockSize, size: blockSize}, positions{}, 64*blockSize)
	}
	if len(x.points) != 100 {
		t.Errorf("6,400 frames of one block take %d points, want 100", len(x.points))
	}
}
