package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/flow/window"
)

// The backlog is queued before the node has said that it is crowded.
func TestAWriterSendsACrowdedNodeOneTurnAtATime(t *testing.T) {
	q := queue{join: true, quiet: true, window: window.Window{MaxBytes: maxSentBytes}}
	push := func(sends int) {
		for range sends {
			q.push(Batch{Entries: [][]byte{make([]byte, 1000)}}, nil)
		}
	}
	take := func() (sends int) {
		require.True(t, q.ready(time.Now()))
		batches, _ := q.take(time.Now(), len(q.batches))
		for _, b := range batches {
			sends += len(b.sends)
		}
		return sends
	}
	push(1)
	take()
	q.batches[0].firstSent = q.batches[0].firstSent.Add(-slowAnswer)
	push(40)

	q.crowded = true
	for range 2 {
		q.pop(time.Now())
		require.Equal(t, 8, take())
		require.False(t, q.ready(time.Now()))
	}
	q.pop(time.Now())
	q.crowded = false
	require.Equal(t, 24, take())
}
