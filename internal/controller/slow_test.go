package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTermsGrowWithEachOffenceAndAreForgivenSlowly(t *testing.T) {
	var record offences
	now := time.Unix(0, 0)
	offend := func(after time.Duration) time.Duration {
		now = now.Add(after)
		record = record.add(now)
		require.Equal(t, record, record.add(now.Add(time.Second)), "one bad moment counts once")
		term := record.until.Sub(now)
		now = record.until
		return term
	}
	for _, want := range []time.Duration{8, 32, 128, 512, 512} {
		require.Equal(t, want*time.Second, offend(time.Minute))
	}
	require.Equal(t, 128*time.Second, offend(2*forgiveAfter))
	require.Equal(t, 8*time.Second, offend(time.Hour))
}
