package cli

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const day = 24 * time.Hour

var daysFirst = regexp.MustCompile(`^([-+]?)([0-9.]+)d([0-9].*)?$`)

// parseDuration is [time.ParseDuration] with days of 24 hours, as in 7d or 1d12h.
func parseDuration(text string) (time.Duration, error) {
	invalid := errors.New("a duration is like 500ms, 90m, 12h, 7d or 1d12h, and under 290 years")
	if parts := daysFirst.FindStringSubmatch(text); parts != nil {
		text = parts[1] + strings.Repeat(parts[2]+"h", 24) + parts[3] // which leaves fractions and overflow to package time
	}
	d, err := time.ParseDuration(text)
	if err != nil {
		return 0, invalid
	}
	return d, nil
}

// formatDuration undoes parseDuration, and leaves out the units that are zero.
func formatDuration(d time.Duration) string {
	text := (d % day).String()
	if d.Abs() >= day {
		text = fmt.Sprintf("%dd%v", d/day, (d % day).Abs())
	}
	for _, zero := range []string{"d0s", "m0s", "h0m"} {
		if strings.HasSuffix(text, zero) {
			text = text[:len(text)-2]
		}
	}
	return text
}

// acceptDays lets every duration of a command and its subcommands be given in days, in a flag, the environment or a file.
func acceptDays(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if flag.Value.Type() != "duration" {
			return
		}
		flag.Value = inDays{Value: flag.Value, signed: flag.Name == "clock-error"}
		if d, err := time.ParseDuration(flag.DefValue); err == nil && d == 0 {
			flag.DefValue = "0" // which help leaves out
		} else if err == nil {
			flag.DefValue = formatDuration(d)
		}
	})
	for _, sub := range cmd.Commands() {
		acceptDays(sub)
	}
}

type inDays struct {
	pflag.Value
	signed bool
}

func (v inDays) Set(text string) error {
	d, err := parseDuration(text)
	if err != nil {
		return err
	}
	if d < 0 && !v.signed { // Whoever means "never" by it would get "at once".
		return errors.New("it cannot be negative")
	}
	return v.Value.Set(d.String())
}

// A moment is a flag that takes a time, or how long ago.
type moment struct{ time.Time }

func (*moment) Type() string { return "time" }

func (m *moment) String() string {
	if m.IsZero() {
		return ""
	}
	return m.Format(time.RFC3339Nano)
}

func (m *moment) Set(text string) (err error) {
	if ago, err := parseDuration(text); err == nil && ago >= 0 {
		m.Time = time.Now().Add(-ago)
		return nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		if m.Time, err = time.ParseInLocation(layout, strings.Replace(text, " ", "T", 1), time.Local); err == nil {
			return nil
		}
	}
	return errors.New(`a time is like 2026-03-01T09:30:00Z, "2026-03-01 09:30" or 2026-03-01, or how long ago, like 90m or 2d`)
}
