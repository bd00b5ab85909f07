package verify

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
)

func TestTheTimelineShowsWaitsFaultsAndViolations(t *testing.T) {
	h := new(checker.History)
	log := h.Log("orders")
	log.EndAppend(log.BeginAppend(time.Second, checker.Batch{Entries: 1}), 1100*time.Millisecond, 0, nil)
	h.Note(checker.Event{Kind: "kill", Text: "<n1>", Began: time.Second, Ended: 2 * time.Second})
	h.Note(checker.Event{Kind: swapEvent, Began: time.Second, Ended: time.Second})

	result := Judge(h)
	require.Equal(t, Result{Report: result.Report, Faults: 1, Swaps: 1, LongestWaitMillis: 100}, result)
	var page strings.Builder
	require.NoError(t, WriteTimeline(&page, h, result))
	require.Contains(t, page.String(), "M499.5 200V100.0", "a wait of 100 ms is half way up, and half way along")
	require.Contains(t, page.String(), "1.00 to 2.00 s: &lt;n1&gt;")
	require.Contains(t, page.String(), "✗ stays readable (1)")
	require.Contains(t, page.String(), "✓ order")
}
