package main

import (
	"context"
	"os"
	"strconv"
	"strings"
	"time"
)

// Usage is what a whole machine did in one second. Only Linux tells.
type Usage struct {
	// In and Out are the bytes over the interface that has the machine's address.
	In    uint64  `json:"in"`
	Out   uint64  `json:"out"`
	Cores float64 `json:"cores"`
}

// watchUsage fills in the report's usage for each second after the warm-up.
func (r *Run) watchUsage(ctx context.Context) {
	link := r.Me.link()
	var last Usage
	for at := r.Plan.Warmup; at <= r.Plan.end() && r.until(ctx, at); at += time.Second {
		now := readUsage(link)
		if at > r.Plan.Warmup {
			r.report.Usage = append(r.report.Usage, Usage{now.In - last.In, now.Out - last.Out, now.Cores - last.Cores})
		}
		last = now
	}
}

// readUsage returns the machine's counters, with its busy time in seconds.
func readUsage(link string) (u Usage) {
	if counts := numbersAfter("/proc/net/dev", link+":"); len(counts) > 8 {
		u.In, u.Out = counts[0], counts[8]
	}
	if ticks := numbersAfter("/proc/stat", "cpu "); len(ticks) > 6 {
		// All but idle and iowait, in hundredths of a second.
		u.Cores = float64(ticks[0]+ticks[1]+ticks[2]+ticks[5]+ticks[6]) / 100
	}
	return u
}

func numbersAfter(path, label string) (numbers []uint64) {
	text, _ := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		if rest, ok := strings.CutPrefix(strings.TrimSpace(line), label); ok {
			for field := range strings.FieldsSeq(rest) {
				n, _ := strconv.ParseUint(field, 10, 64)
				numbers = append(numbers, n)
			}
			break
		}
	}
	return numbers
}
