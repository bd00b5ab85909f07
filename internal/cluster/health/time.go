package health

import (
	"slices"
	"time"
)

// An entry's time never falls along its log. So a sequencer that stamped one entry by a
// clock that is a month ahead would give that date to every entry of the next month, on
// whichever node. Entries therefore go by a majority of the clocks too, but cannot wait for
// an answer: each ping's answer updates an estimate, which runs on by the monotonic clock.

// maxDrift is the fraction by which this node's monotonic clock is taken to run fast, at most: 500 ppm, as in NTP.
const maxDrift = 2000

// Time returns a time that the clocks of a majority of the nodes have reached. It is
// usually behind them by one network delay. If no majority has answered since the node
// started or the list of nodes changed, it is the zero time.
func (t *Table) Time() time.Time { return t.timeAt(t.endpoint.Now()) }

func (t *Table) timeAt(now time.Time) time.Time {
	if t.agreed.IsZero() {
		return time.Time{}
	}
	return t.agreed.Add(atLeast(now.Sub(t.agreedAt)))
}

func atLeast(elapsed time.Duration) time.Duration { return elapsed - elapsed/maxDrift }

// agree updates the estimate from the recent answers. A peer read its clock after it was asked
// and before its answer arrived, which bounds what that clock shows now from both sides.
func (t *Table) agree() {
	var room [2][16]int64
	now, lows, highs := t.endpoint.Now(), room[0][:0], room[1][:0]
	for _, p := range t.peers {
		if p.Up && now.Sub(p.Asked) < pingTimeout {
			lows, highs = append(lows, p.Clock+int64(atLeast(now.Sub(p.answered)))), append(highs, p.Clock+int64(now.Sub(p.Asked)))
		}
	}
	majority := len(t.peers)/2 + 1
	if !t.listed || len(lows) < majority {
		return
	}
	slices.Sort(lows)
	slices.Sort(highs)
	// Answers that were slow, or a bare majority with a clock that is behind, give wide bounds.
	// An estimate that lies between them is the better one. Above them, clocks have been set back.
	reached, notPassed := time.Unix(0, lows[len(lows)-majority]), time.Unix(0, highs[majority-1])
	if estimate := t.timeAt(now); estimate.Before(reached) || estimate.After(notPassed) {
		t.agreed, t.agreedAt = reached, now
	}
}
