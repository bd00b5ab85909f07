package window

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
)

const spacing = 300 * time.Microsecond

var start = time.Unix(1000, 0)

// stall offers a small message every 10 µs while nothing is answered, and returns the longest gap between two that were sent.
func stall(w *Window, d time.Duration) (longest time.Duration) {
	last := start
	for now := start; now.Sub(start) < d; now = now.Add(10 * time.Microsecond) {
		if w.Delay(now, 1) == 0 {
			w.Sent(now, 1)
			longest, last = max(longest, now.Sub(last)), now
		}
	}
	return longest
}

func TestSmallMessagesAreSpacedAndLargeOnesAreNot(t *testing.T) {
	w := &Window{Spacing: spacing, MaxBytes: 8 << 20}
	for range 2 {
		require.Zero(t, w.Delay(start, 1), "a light load waits")
		w.Sent(start, 1)
	}
	require.Positive(t, w.Delay(start.Add(spacing-1), 1))
	require.Zero(t, w.Delay(start.Add(spacing), 1))
	require.Zero(t, w.Delay(start, api.CoalesceBytes))
	require.Zero(t, w.Delay(start.Add(-time.Hour), 1), "a clock that was set back holds the stream")
}

func TestTheLeastSpacingDoesNotSlowAStreamThatIsQueueing(t *testing.T) {
	spaced := func() *Window { return &Window{Spacing: spacing, MinSpacing: 2 * spacing, MaxBytes: 8 << 20} }
	require.Equal(t, 2*spacing, stall(spaced(), 5*time.Millisecond))

	w, later := spaced(), start.Add(32*time.Millisecond)
	w.Sent(start, 1)
	w.Sent(later, 1)
	require.Zero(t, w.Delay(later.Add(spacing+time.Millisecond), 1))
}

func TestASlowFsyncDoesNotStopTheStream(t *testing.T) {
	require.Less(t, stall(&Window{Spacing: spacing, MaxBytes: 8 << 20}, 20*time.Millisecond), time.Millisecond)
}

func TestAStalledStreamHasFewMessagesInFlight(t *testing.T) {
	w := &Window{Spacing: spacing, MaxBytes: 8 << 20}
	stall(w, time.Second)
	require.Less(t, w.Len(), 200)
}

func TestTheWindowOpensByWhatIsAnsweredPromptly(t *testing.T) {
	w := &Window{Spacing: spacing, MaxBytes: 12 << 20}
	fill := func(latency time.Duration) (mebibytes int) {
		for ; w.Delay(start, 1<<20) != UntilAnswered; mebibytes++ {
			w.Sent(start, 1<<20)
		}
		for w.Len() > 0 {
			w.Answered(start.Add(latency))
		}
		return mebibytes
	}
	require.Equal(t, []int{2, 2, 4, 8, 12, 12}, []int{fill(slowAnswer), fill(0), fill(0), fill(0), fill(0), fill(0)})
	w.Redirect(start)
	require.Equal(t, 12, fill(0))
	w.Sent(start, 1)
	w.Redirect(start.Add(time.Second))
	require.Equal(t, []int{2, 4}, []int{fill(0), fill(0)})
	w.Reset()
	require.Equal(t, 2, fill(0))
}

func TestOnlyAFastStreamGoesBeyondTheUsualWindow(t *testing.T) {
	const usual, fast, message = 12 << 20, 32 << 20, 1 << 20
	for gap, want := range map[time.Duration]int{20 * time.Millisecond: usual, 5 * time.Millisecond: 21 << 20, time.Millisecond: fast} {
		w, now := &Window{MaxBytes: usual, FastBytes: fast}, start
		for range 200 {
			w.Sent(now, message)
			now = now.Add(gap)
			w.Answered(now)
		}
		for w.Delay(now, message) == 0 {
			w.Sent(now, message)
		}
		require.Equal(t, want, w.Bytes(), "with a MiB answered every %v", gap)
	}
}

func TestAWindowHoldsWhatItsLinkCarriesInMaxLatency(t *testing.T) {
	const message = 256 << 10
	w, now := &Window{MaxBytes: 12 << 20, MaxLatency: func() time.Duration { return time.Second }}, start
	for _, rate := range []int{100 << 20, 4 << 20, 1 << 20, 8 << 20} {
		for range 200 {
			for w.Delay(now, message) == 0 {
				w.Sent(now, message)
			}
			now = now.Add(time.Second * message / time.Duration(rate))
			w.Answered(now)
		}
		require.InDelta(t, min(rate, w.MaxBytes), w.Size(), message, "at %d bytes a second", rate)
	}
}

func TestAWindowThatHasClosedOpensOnlyWithAnswers(t *testing.T) {
	w := &Window{MaxBytes: 12 << 20, MaxLatency: func() time.Duration { return time.Second }}
	w.Resize(0)
	w.Reset()
	require.Equal(t, leastBytes, w.Size())
	w.Sent(start, 1)
	w.Answered(start.Add(time.Millisecond))
	require.Equal(t, initialBytes, w.Size())
}
