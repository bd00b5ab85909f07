package cli

import (
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func TestDurationsInDays(t *testing.T) {
	for text, want := range map[string]time.Duration{
		"0s": 0, "250ms": 250 * time.Millisecond, "10m": 10 * time.Minute, "1m30s": 90 * time.Second, "12h": 12 * time.Hour, "1h30m": 90 * time.Minute,
		"7d": 7 * day, "1d12h": 36 * time.Hour, "-30d": -30 * day, "-1d10s": -day - 10*time.Second,
	} {
		got, err := parseDuration(text)
		require.NoError(t, err)
		require.Equal(t, want, got)
		require.Equal(t, text, formatDuration(want))
	}
	half, err := parseDuration("0.5d")
	require.NoError(t, err)
	require.Equal(t, 12*time.Hour, half)
	for _, text := range []string{"", "7", "d", "7days", "1h2d", "1d2", "1..2d", "1d-1h", "200000d"} {
		_, err := parseDuration(text)
		require.Error(t, err, text)
	}
}

func TestEveryDurationFlagTakesDays(t *testing.T) {
	flags := 0
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if flag.Value.Type() == "duration" {
				require.NoError(t, flag.Value.Set("2d"), "%s --%s", cmd.CommandPath(), flag.Name)
				require.Equal(t, "48h0m0s", flag.Value.String())
				flags++
			}
		})
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
	}
	visit(newRootCommand("test"))
	require.Greater(t, flags, 20)
}

func TestAMomentIsATimeOrHowLongAgo(t *testing.T) {
	var m moment
	for text, want := range map[string]time.Time{
		"2026-03-01T09:30:00.000007Z": time.Date(2026, 3, 1, 9, 30, 0, 7000, time.UTC),
		"2026-03-01T09:30:00+02:00":   time.Date(2026, 3, 1, 7, 30, 0, 0, time.UTC),
		"2026-03-01 09:30:05":         time.Date(2026, 3, 1, 9, 30, 5, 0, time.Local),
		"2026-03-01 09:30":            time.Date(2026, 3, 1, 9, 30, 0, 0, time.Local),
		"2026-03-01":                  time.Date(2026, 3, 1, 0, 0, 0, 0, time.Local),
	} {
		require.NoError(t, m.Set(text))
		require.True(t, want.Equal(m.Time), text)
	}
	before := time.Now()
	require.NoError(t, m.Set("2d"))
	require.WithinRange(t, m.Add(2*day), before, time.Now())
	for _, text := range []string{"", "yesterday", "-1h", "1700000000"} {
		require.Error(t, m.Set(text), text)
	}
}
