// Command benchmarks measures clusters of real processes on this machine. Each case starts a
// fresh cluster with default settings, loads it open loop, reads back what it wrote, and prints
// a line of figures for each of its phases. cases.go has the cases, and README.md the figures.
//
// The nodes, the load and the operator's commands all come from the binary under test. So one
// build of this program measures any build of Switchyard, each with its own client.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"strings"
	"time"
)

var (
	binary   = flag.String("binary", "bin/switchyard", "the build to measure")
	out      = flag.String("out", "", "a directory for each run's figures and timeline as JSON, their plots, and a table")
	lean     = flag.String("lean", "", "a build of test/lean, to make a case's load in place of 'switchyard bench' and so measure the nodes alone")
	drawOnly = flag.Bool("draw", false, "run nothing, and only draw what is already in the -out directory")
	runs     = flag.Int("runs", 1, "how often to run each case")
	only     = flag.String("phases", "", "run only the phases whose names begin with one of these, separated by commas")
	scale    = flag.Float64("scale", 1, "multiplies each phase's length, or its number of events")
	size     = flag.Float64("size", 1, "multiplies the rates, the number of clients where there are thousands, and the cores of confined nodes")
	// This measures a cluster as it is deployed. It is off because the recorded figures are mostly in the clear; at 150,000 appends
	// a second TLS took half as much CPU again. Turn it on to size a secure cluster. See journal/security.md.
	secure   = flag.Bool("secure", false, "use TLS everywhere, and an access token for each client")
	profiles = flag.String("profile", "", "a directory for profiles of CPU and allocations, of every node and load process, in the phases that have no events")
	top      = flag.Int("top", 0, "with -profile, print so many of the costliest functions of the sequencer's node, a gateway and a load process")
	stages   = flag.Bool("stages", false, "say at which stages of their way the appends wait")
	nodes    = flag.Int("nodes", 0, "how many nodes to run (default five, or more if the clients need them)")
	readers  = flag.Int("readers", 12, "how many readers follow the log, in the cases that have any")
	tags     = flag.Int("tags", 0, "give each load process's entries so many tags of its own, and have its readers each read a share of them")
	warmup   = flag.Duration("warmup", 10*time.Second, "how long a heavy load runs first; by default until trimming has begun, and files are reused")
	loadArgs = flag.String("load-flags", "", "more flags for 'switchyard bench', such as '--grpc' or '--named --mixed'")
	data     = flag.String("data", "", "a `file` whose lines fill the entries, in the place of random bytes")
	compress = flag.String("compress", "", "the log's `codec`: zstd or none")
	diskRig  = flag.String("diskrig", "bin/diskrig", "the build of tools/diskrig, for the cases with slow disks")
	verbose  = flag.Bool("v", false, "print each second, each event and each handover")
)

func main() {
	log.SetFlags(0)
	if orders := os.Getenv(relayMark); orders != "" {
		if err := serveRelay(orders); err != nil {
			log.Fatal(err)
		}
		return
	}
	flag.Usage = usage
	flag.Parse()
	for _, name := range flag.Args() {
		if !slices.ContainsFunc(cases, func(c benchmark) bool { return c.name == name }) {
			log.Fatalf("there is no case %q; see -help", name)
		}
	}
	chosen := slices.DeleteFunc(slices.Clone(cases), func(c benchmark) bool {
		return *drawOnly || flag.NArg() > 0 && !slices.Contains(flag.Args(), c.name)
	})
	if slices.ContainsFunc(chosen, func(c benchmark) bool { return c.needs == cuttableLinks }) {
		if err := isolate(); err != nil {
			log.Fatal(err)
		}
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()

	var (
		failures  error
		summaries []string
	)
	for run := range *runs {
		for _, c := range chosen {
			report, err := measure(ctx, c)
			if err != nil {
				failures = errors.Join(failures, fmt.Errorf("%s FAILED: %.400s", c.name, err))
			}
			if report != nil {
				summaries = append(summaries, report.summary())
			}
			if *out != "" && report != nil {
				failures = errors.Join(failures, report.save(*out, run+1))
			}
		}
	}
	if *out != "" {
		failures = errors.Join(failures, drawAll(*out))
	}
	for _, summary := range summaries {
		fmt.Println(summary)
	}
	if failures != nil {
		log.Fatal(failures)
	}
}

func usage() {
	fmt.Fprintln(os.Stderr, "usage: benchmarks [flags] [case ...]")
	flag.PrintDefaults()
	for _, c := range cases {
		var names []string
		for _, p := range slices.Concat(c.before, c.phases, c.after) {
			if p.name != "" {
				names = append(names, p.name)
			}
		}
		fmt.Fprintf(os.Stderr, "%-24s %s\n%24s phases: %s\n", c.name, c.about, "", strings.Join(slices.Compact(names), ", "))
	}
}

func scaled[T time.Duration | int](n T) T { return max(1, T(float64(n)**scale)) }

func verbosef(format string, args ...any) {
	if *verbose {
		log.Printf(format, args...)
	}
}
