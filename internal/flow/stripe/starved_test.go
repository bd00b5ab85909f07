package stripe

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// On starved machines every server is that late now and then. A reader that gives up throws away all that they have read ahead.
func TestAReaderOfHistoryKeepsItsRequestsWhileAllServersAreLateAlike(t *testing.T) {
	advice := Advice{Batches: 64, Entries: 1024, Committed: 1 << 20, Servers: []string{"a", "b", "c"}}
	s := New[int](0, advice, "a", "", func(string) bool { return true })
	require.Len(t, s.Deal(), 3)
	for range 700 * time.Millisecond / Tick {
		s.Waited(Tick)
	}
	require.False(t, s.Over())
	for range 2 * time.Second / Tick {
		s.Waited(Tick)
	}
	require.True(t, s.Over(), "servers that send nothing must be given up in the end")
}
