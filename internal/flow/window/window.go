// Package window is the flow control of a stream of appends. A client's writer, a
// gateway and a sequencer each have one, and ask it the same question: may I send now?
//
// It does two things. It batches: a message costs about as much as 30 KB of entries, so
// small ones are spaced out, and whatever arrives meanwhile joins the next. The spacing is
// a time and not a count of messages in flight. With a count, a slow fsync or a long round
// trip would use it up, and the stream would then stand still until the first answer.
//
// And it bounds the bytes in flight. What a dead stream had in flight is still queued on the
// link, ahead of the stream that replaces it. If each began with a full window, a slow link
// would never reach the newest one, and every timeout would add to the queue. So a window
// starts small, and opens by as much as is answered. It goes beyond its usual size only for a
// stream so fast that the excess drains in a moment: on a loaded link an answer takes 40 ms, and a
// window of 12 MiB would then hold any link to 300 MB/s.
//
// Between nodes a window is bounded in time as well. On a slow link 12 MiB take longer than every timeout, and whoever
// watches the stream would take the queue for a fault. Each answer shows a rate: what was in flight when its message was
// sent, over its latency. The window holds what that rate answers in MaxLatency, and the rest waits at the stage before.
package window

import (
	"cmp"
	"math"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
)

// UntilAnswered is the delay of a stream whose window is full.
const UntilAnswered = time.Duration(math.MaxInt64)

const (
	// unspaced messages may be in flight at once before any is held back, so a light load never waits.
	unspaced = 2
	// The spacing grows by this fraction of the age of the oldest message in flight. A stream
	// that is stalled for a second then has about 150 messages in flight, and not thousands.
	ageFraction = 32

	initialBytes = 2 << 20
	// At leastBytes a window has room for one full message, or for many small ones.
	leastBytes = api.CoalesceBytes / 2
	// A window stops opening once an answer takes half as long as a call may.
	slowAnswer = timeouts.Write / 2

	// drainTime is how long a window that has gone beyond MaxBytes would take to be answered.
	drainTime = 100 * time.Millisecond
)

// A Window follows one stream's messages, which are answered in order.
type Window struct {
	// Spacing is the least time between two small messages, and MaxBytes what the window opens to however slow the stream is.
	Spacing  time.Duration
	MaxBytes int
	// MinSpacing, if larger than Spacing, applies instead while answers are prompt. It does not slow a stream that is queueing.
	MinSpacing time.Duration
	// FastBytes, if larger, is the most that it opens to for a stream that answers so much within DrainTime.
	FastBytes int
	// DrainTime, if set, replaces the usual one.
	DrainTime time.Duration
	// FirstBytes, if set, is its size before any answer.
	FirstBytes int
	// MaxLatency, if set, returns how long a full window may take to be answered.
	MaxLatency func() time.Duration

	flights []flight // oldest first
	// few is where flights lies until it is longer, so a window must not be copied once it is in use.
	few    [4]flight
	bytes  int // of the flights
	opened int // beyond its first size; it may be negative
	// unqueued is the latency of the last message that had little ahead of it, or of a later one that was quicker.
	unqueued time.Duration
	// recent is the bytes answered, each counting less with its age as of lastAnswer.
	recent     float64
	lastAnswer time.Time
}

type flight struct {
	sent time.Time
	// ahead is what was in flight before it.
	bytes, ahead int
}

// Size is how many bytes may be in flight before the stream has to wait.
func (w *Window) Size() int {
	return min(w.first()+w.opened, max(w.MaxBytes, min(int(w.recent), w.FastBytes)))
}

// Closed reports whether late answers have left it smaller than it began.
func (w *Window) Closed() bool { return w.opened < 0 }

// Resize sets that, as for a stream that goes on where another has ended.
func (w *Window) Resize(bytes int) { w.opened = max(bytes, leastBytes) - w.first() }

func (w *Window) first() int { return cmp.Or(w.FirstBytes, initialBytes) }

// Unqueued is about how long an answer takes that waits behind none of this stream's messages.
func (w *Window) Unqueued() time.Duration { return w.unqueued }

// Delay is how long a queue of so many bytes must wait before its next message is sent. It is zero if that may go now.
func (w *Window) Delay(now time.Time, queued int) time.Duration {
	switch {
	case w.bytes+w.overshoot(queued) >= w.Size():
		return UntilAnswered
	case len(w.flights) < unspaced || queued >= api.CoalesceBytes:
		return 0
	}
	oldest, newest := w.flights[0], w.flights[len(w.flights)-1]
	spacing := max(w.Spacing+newest.sent.Sub(oldest.sent)/ageFraction, w.MinSpacing)
	if waited := now.Sub(newest.sent); waited >= 0 && waited < spacing { // A clock that has been set back delays nothing.
		// Under load the next append or answer comes sooner than a timer could, and asks again.
		return max(spacing-waited, time.Millisecond)
	}
	return 0
}

// overshoot is the likely size of the next message, if that is unusually large and the window is bounded in time. On a slow link, a
// message with the largest entries takes seconds. One more than fits would then make every message in flight late, since they share the link.
func (w *Window) overshoot(queued int) int {
	if w.MaxLatency == nil || len(w.flights) == 0 {
		return 0
	}
	if next := min(w.flights[len(w.flights)-1].bytes, queued); next > api.CoalesceBytes {
		return next
	}
	return 0
}

// Sent takes note of a message.
func (w *Window) Sent(now time.Time, bytes int) {
	if w.flights == nil {
		w.flights = w.few[:0]
	}
	w.flights, w.bytes = append(w.flights, flight{now, bytes, w.bytes}), w.bytes+bytes
}

// Answered takes note of the answer to the oldest message, and returns its latency.
func (w *Window) Answered(now time.Time) time.Duration {
	f := w.flights[0]
	w.flights, w.bytes = w.flights[:copy(w.flights, w.flights[1:])], w.bytes-f.bytes
	latency := now.Sub(f.sent)
	if f.ahead < leastBytes || latency < w.unqueued {
		w.unqueued = latency
	}
	if w.MaxLatency != nil {
		w.fit(f, latency)
	} else if latency < slowAnswer {
		w.opened += f.bytes
	}
	w.recent = w.recent*math.Exp(-float64(max(now.Sub(w.lastAnswer), 0))/float64(cmp.Or(w.DrainTime, drainTime))) + float64(f.bytes)
	w.lastAnswer = now
	return latency
}

// fit closes the window to what a late answer shows to fit. A prompt one only opens it, since a light load shows less than the rate.
func (w *Window) fit(f flight, latency time.Duration) {
	most := w.MaxLatency()
	fits := int(min(float64(f.ahead+f.bytes)*float64(most)/float64(max(latency, 1)), math.MaxInt32))
	if size := w.first() + w.opened; latency > most {
		w.Resize(fits)
	} else if fits > size {
		w.Resize(min(fits, size+f.bytes))
	}
	if len(w.flights) == 0 && latency < timeouts.Silence {
		w.opened = max(w.opened, 0) // Whatever closed it is over.
	}
}

// Len is how many messages are in flight, and Bytes their size.
func (w *Window) Len() int   { return len(w.flights) }
func (w *Window) Bytes() int { return w.bytes }

// Allowance is how much longer than usual to wait for the oldest message, if it has the largest entries. On a
// slow link it would otherwise be given up and sent again, behind itself, for ever.
func (w *Window) Allowance() time.Duration {
	if len(w.flights) == 0 {
		return 0
	}
	excess := min(max(w.flights[0].bytes-api.CoalesceBytes, 0), 2*api.CoalesceBytes)
	return timeouts.Stall * time.Duration(excess) / api.CoalesceBytes
}

// Age is how long the oldest message has been in flight, or zero if none is.
func (w *Window) Age(now time.Time) time.Duration {
	if len(w.flights) == 0 {
		return 0
	}
	return now.Sub(w.flights[0].sent)
}

// Reset begins a new stream, with nothing in flight, in place of one that has failed. A window that has closed stays so.
func (w *Window) Reset() { w.flights, w.bytes, w.opened = w.flights[:0], 0, min(w.opened, 0) }

// Redirect begins a new stream to another node, as in a handover. If the last stream was being answered promptly,
// little of it is queued, and the window stays open. With slow fsyncs, opening it again would take longer than the handover.
func (w *Window) Redirect(now time.Time) {
	opened, prompt := w.opened, w.Age(now) < timeouts.Silence
	w.Reset()
	if prompt {
		w.opened = opened
	}
}
