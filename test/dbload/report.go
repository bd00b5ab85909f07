package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"text/tabwriter"
)

// table lays out rows, whose cells are separated by tabs, as Markdown that reads
// well as plain text too. The first is the heading.
func table(rows ...string) string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 1, ' ', 0)
	for _, row := range slices.Insert(rows, 1, "-"+strings.Repeat("\t-", strings.Count(rows[0], "\t"))) {
		fmt.Fprintf(w, "| %s\t|\n", strings.ReplaceAll(row, "\t", "\t| "))
	}
	w.Flush()
	return text.String()
}

// broken reports the promises that were broken.
func (s Sample) broken() error {
	if len(s.Violations) == 0 {
		return nil
	}
	return errors.New(strings.Join(s.Violations, "\n"))
}

func (s Sample) findings() string {
	return fmt.Sprintf("- Reads: %d stale of %d\n- Events: %d missed of %d; %d watches moved, and %d were told that history was compacted",
		s.StaleReads, s.Reads.count(), s.MissedEvents, s.Events, s.Moves, s.Compacted)
}

// report writes and prints what happened. It fails if the scenario did, or if a promise was broken.
func (s *scenario) report(failure error) error {
	var (
		whole, peak stretch
		rows        = []string{"Chapter\tSeconds\tPuts/s\tPut latency\tVisible on all\tReads/s\tRead latency\tEvents/s\tEvent lag\tCores: nodes, replicas, load"}
	)
	for _, c := range s.timeline.chapters {
		if whole.extend(c); c.title == "" {
			continue
		}
		if c.title == "peak" {
			peak = c
		}
		seconds := c.to - c.from
		rows = append(rows, fmt.Sprintf("%s\t%.1f\t%.0f\t%s\t%s\t%.0f\t%s\t%.0f\t%s\t%.1f, %.1f, %.1f",
			c.title, seconds, c.perSecond(c.Puts.count()), c.Puts, c.Probes, c.perSecond(c.Reads.count()), c.Reads, c.perSecond(c.Events), c.EventLags,
			c.nodeTime/seconds, c.replicaTime/seconds, c.loadTime/seconds))
	}
	checksums := slices.Compact(slices.Sorted(slices.Values(s.checksums)))
	if len(checksums) > 1 {
		failure = errors.Join(failure, errors.New("the replicas' checksums differ"))
	}
	failure = errors.Join(failure, whole.broken())
	verdict := "no promise was broken"
	if failure != nil {
		verdict = "FAILED: " + failure.Error()
	}

	var text strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	line("# Kestrel's scenario\n")
	line("Latencies are p50 / p99 / max in milliseconds, from when a request was due.\n\n%s", table(rows...))
	line("- Size: %.2f of full, on %d cores: %d replicas, %d services, %d keys of %d bytes", s.scale, runtime.NumCPU(), s.replicas, s.connections, s.keys, valueBytes)
	line("- Peak: %.0f puts/s carried of %d offered, %d to a request; %d shed in the whole run", peak.perSecond(peak.Puts.count()), s.peakRate, s.putsPerRequest, whole.Shed)
	line("- Memory: at most %d MB in a replica, for a log of %d MB", whole.memory/1e6, whole.Puts.count()*valueBytes/1e6)
	line("%s", whole.findings())
	line("- Checksums of %d replicas: %s", len(s.checksums), strings.Join(checksums, "; "))
	line("- Verdict: %s", verdict)

	path := filepath.Join(s.out, "scenario.md")
	fmt.Printf("\nThe report, with plots, is %s.\n\n%s", path, &text)
	for _, chart := range charts {
		line("\n![%s](%s)", chart.title, chart.file)
		failure = errors.Join(failure, chart.draw(s.timeline, s.out))
	}
	return errors.Join(failure, os.WriteFile(path, []byte(text.String()), 0o644))
}
