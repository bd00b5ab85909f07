// Package window bounds how much a stream of appends has out unanswered.
//
// What a dead stream had out is still queued on the link, ahead of the stream that
// replaces it. If each began with a full window, a slow link would never reach the
// newest one, and every timeout would add to the queue. So a window starts small,
// and opens by as much as is answered.
package window

import "time"

const (
	first = 2 << 20
	// A window stops opening once an answer takes half as long as a call may.
	slow = 2500 * time.Millisecond
)

// A Window is zero at the start of a stream.
type Window struct{ opened int }

// Full reports whether a stream that has so many bytes out must wait, given the most that it may ever have.
func (w *Window) Full(out, most int) bool { return out >= min(first+w.opened, most) }

// Answered takes note of some bytes that are no longer out.
func (w *Window) Answered(bytes int, took time.Duration) {
	if took < slow {
		w.opened += bytes
	}
}
