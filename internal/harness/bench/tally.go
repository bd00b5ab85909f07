package bench

import (
	"encoding/binary"
	"math/bits"
	"time"
)

const (
	// A tally keeps the first stepBits bits of a number of microseconds after the highest, so it is within 1%.
	stepBits = 7
	steps    = 1 << stepBits
)

// A tally counts the times of one slot. Listing a [histogram]'s bars would make a quarter of
// a load's garbage, and the load's own collections count among the latencies that it reports.
type tally struct {
	counts [(33 - stepBits) * steps]uint32 // up to longestRecorded
	max    time.Duration
}

func (t *tally) record(d time.Duration) {
	t.max = max(t.max, d)
	us := uint64(min(max(d, 0), longestRecorded).Microseconds())
	shift := max(bits.Len64(us)-stepBits-1, 0)
	t.counts[shift*steps+int(us>>shift)]++
}

// take empties the tally.
func (t *tally) take() Times {
	times := Times{Max: t.max}
	for i, count := range &t.counts {
		if count > 0 {
			shift := max(i/steps-1, 0)
			times.Bars = binary.AppendUvarint(binary.AppendUvarint(times.Bars, uint64(i-shift*steps)<<shift), uint64(count))
		}
	}
	*t = tally{}
	return times
}
