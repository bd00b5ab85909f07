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
package window

import (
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
	// FastBytes, if larger, is the most that it opens to for a stream that answers so much within drainTime.
	FastBytes int
	// MaxLatency, if set, is the latency beyond which an answer closes the window again, as far as its first size.
	MaxLatency time.Duration

	flights []flight // oldest first
	bytes   int      // of the flights
	opened  int
	// recent is the bytes answered, each counting less with its age as of lastAnswer.
	recent     float64
	lastAnswer time.Time
}

type flight struct {
	sent  time.Time
	bytes int
}

// Delay is how long a queue of so many bytes must wait before its next message is sent. It is zero if that may go now.
func (w *Window) Delay(now time.Time, queued int) time.Duration {
	switch {
	case w.bytes >= min(initialBytes+w.opened, max(w.MaxBytes, min(int(w.recent), w.FastBytes))):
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

// Sent takes note of a message.
func (w *Window) Sent(now time.Time, bytes int) {
	w.flights, w.bytes = append(w.flights, flight{now, bytes}), w.bytes+bytes
}

// Answered takes note of the answer to the oldest message, and returns its latency.
func (w *Window) Answered(now time.Time) time.Duration {
	f := w.flights[0]
	w.flights, w.bytes = w.flights[:copy(w.flights, w.flights[1:])], w.bytes-f.bytes
	latency := now.Sub(f.sent)
	if w.MaxLatency > 0 && latency > w.MaxLatency {
		w.opened = max(min(w.opened, w.MaxBytes-initialBytes)-f.bytes, 0)
	} else if latency < slowAnswer {
		w.Open(f.bytes)
	}
	w.recent = w.recent*math.Exp(-float64(max(now.Sub(w.lastAnswer), 0))/float64(drainTime)) + float64(f.bytes)
	w.lastAnswer = now
	return latency
}

// Len is how many messages are in flight, and Bytes their size.
func (w *Window) Len() int   { return len(w.flights) }
func (w *Window) Bytes() int { return w.bytes }

// Age is how long the oldest message has been in flight, or zero if none is.
func (w *Window) Age(now time.Time) time.Duration {
	if len(w.flights) == 0 {
		return 0
	}
	return now.Sub(w.flights[0].sent)
}

// Reset begins a new stream, with nothing in flight, in place of one that has failed.
func (w *Window) Reset() { w.flights, w.bytes, w.opened = w.flights[:0], 0, 0 }

// Redirect begins a new stream to another node, as in a handover. If the last stream was being answered promptly,
// little of it is queued, and the window stays open. With slow fsyncs, opening it again would take longer than the handover.
func (w *Window) Redirect(now time.Time) {
	opened, prompt := w.opened, w.Age(now) < timeouts.Silence
	w.Reset()
	if prompt {
		w.opened = opened
	}
}

// Open opens the window as an answer to so many bytes would.
func (w *Window) Open(bytes int) { w.opened += bytes }
