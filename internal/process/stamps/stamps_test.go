//go:build unix

package stamps

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASampledAppendIsFollowedThroughAnyFraming(t *testing.T) {
	path := filepath.Join(t.TempDir(), "board")
	shared, err := Create(path)
	require.NoError(t, err)
	t.Setenv(Variable, path)
	require.NoError(t, Join())
	defer func() { board = nil }()

	began := time.Now()
	var message []byte
	var samples []Sample
	for range 2 * sampleEvery {
		entry := make([]byte, 40)
		samples = append(samples, Begin(entry, began))
		message = append(append(message, "framing"...), entry...)
	}
	for stage := Sent; stage <= Committed; stage++ {
		In(stage, message)
	}
	Answer(100) // The client has joined them all.
	for i, s := range samples {
		s.End(100 + uint64(i))
	}
	In(Sent, message)
	In(Sent, []byte(magic))

	trips := shared.Trips(began, time.Now().Add(time.Second))
	require.Len(t, trips, 2)
	for _, trip := range trips {
		require.Equal(t, began.UnixNano(), trip[Due])
		require.True(t, slices.IsSorted(trip[:]), "every stage has a time, and a late resend changes none: %v", trip)
	}
}

func TestAnotherFileIsNotWrittenTo(t *testing.T) {
	path := filepath.Join(t.TempDir(), "precious")
	require.NoError(t, os.WriteFile(path, []byte("data"), 0o600))
	t.Setenv(Variable, path)
	require.ErrorContains(t, Join(), "not a board")
	require.Nil(t, board)
}
