// Package rounds paces the rounds that tail checks share.
//
// A check may share only a round that starts after it arrived. With one round out at a time, it would wait
// for half of another on average, at the client, at the gateway and at the sequencer. With a round for every
// check, a busy log would drown in them. So several rounds may be out, evenly spaced.
package rounds

import "time"

const (
	// A round starts at least a depth'th of the last one's time after the one before, so a check waits half that on average.
	depth = 16
	// Where a round takes less than minGap, overlapping would save nothing that is worth the messages.
	minGap = 500 * time.Microsecond
	// MaxOut bounds the rounds that a silent node can hold up.
	MaxOut = 2 * depth
)

// A Pacer says when the next round may start. Its zero value has none out.
type Pacer struct {
	out     int
	started time.Time     // the latest round
	took    time.Duration // the last that ended
}

// Delay is how long the next round must wait, unless another ends first. If ok is false, it must wait for that.
func (p *Pacer) Delay(now time.Time) (_ time.Duration, ok bool) {
	if p.out == 0 {
		return 0, true
	}
	return max(0, max(minGap, p.took/depth)-now.Sub(p.started)), p.out < MaxOut
}

// Start notes that a round has started.
func (p *Pacer) Start(now time.Time) { p.out, p.started = p.out+1, now }

// End notes that one has ended, which took so long.
func (p *Pacer) End(took time.Duration) { p.out, p.took = p.out-1, took }
