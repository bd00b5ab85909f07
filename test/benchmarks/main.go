// Command benchmarks measures clusters of real processes on this machine. Each
// case starts a fresh cluster with default settings, loads it open loop through
// the public API, reads back what it wrote, and prints one line of figures.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/process/heap"
)

var (
	binary      = flag.String("binary", "bin/switchyard", "the build to measure")
	out         = flag.String("out", "", "a folder for each case's figures and timeline as JSON, their plots, and a table")
	drawOnly    = flag.Bool("draw", false, "run nothing, and only draw what is already in the -out folder")
	scale       = flag.Float64("scale", 1, "multiplies each case's length, or its number of faults")
	rate        = flag.Float64("peak", 150_000, "appends a second at peak")
	secure      = flag.Bool("secure", false, "use TLS everywhere, and access tokens")
	onlyGRPC    = flag.Bool("grpc", false, "speak only gRPC, as clients in other languages do")
	crowdSize   = flag.Int("crowd", 60_000, "how many clients a crowd has")
	surgeBuffer = flag.String("surge-buffer", "64MiB", "what the writers of each load process may hold unanswered, in the case connections-surge")
	runs        = flag.Int("runs", 1, "how often to run each case")
	readers     = flag.Int("readers", 12, "how many readers follow the log, in the cases that have any")
	warmup      = flag.Duration("warmup", 12*time.Second, "how long a load runs first; by default until trimming has begun, and files are reused")
	diskRig     = flag.String("diskrig", "bin/diskrig", "the build of tools/diskrig, for the cases with slow disks")
	verbose     = flag.Bool("v", false, "print each second, each event and each handover")
)

func main() {
	log.SetFlags(0)
	flag.Usage = func() {
		fmt.Fprintln(os.Stderr, "usage: benchmarks [flags] [case ...]")
		flag.PrintDefaults()
		for _, c := range cases {
			fmt.Fprintf(os.Stderr, "%-24s %s\n", c.name, c.about)
		}
	}
	flag.Parse()
	if args := flag.Args(); len(args) > 3 && args[0] == cursorsRole {
		if err := moveCursors(args[1], args[2], args[3:]); err != nil {
			log.Fatal(err)
		}
		return
	}
	for _, name := range flag.Args() {
		if !slices.ContainsFunc(cases, func(c benchmark) bool { return c.name == name }) {
			log.Fatalf("there is no case %q", name)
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
	if heap.Keep(ctx, heap.Bounds{Floor: 160 << 20, Percent: 400}) { // This process's collections and page faults would count among the waits.
		heap.Warm(ctx)
	}

	var (
		failures error
		summary  strings.Builder
	)
	for run := range *runs {
		for _, c := range chosen {
			failures = errors.Join(failures, measure(ctx, c, run, &summary))
		}
	}
	if *out != "" {
		failures = errors.Join(failures, drawAll(*out))
	}
	if failures != nil {
		log.Print(failures)
	}
	if summary.Len() > 0 {
		fmt.Printf("\nWorst latency of each event in ms, as median/worst of the events:\n%s", &summary)
	}
	if failures != nil {
		os.Exit(1)
	}
}

func measure(ctx context.Context, c benchmark, run int, summary *strings.Builder) error {
	r, err := startRig(ctx, c)
	if err != nil {
		return fmt.Errorf("%s: %w", c.name, err)
	}
	err = c.run(r)
	r.close(err != nil)
	var line []string
	for _, f := range r.report.Figures {
		line = append(line, f.Name+"="+f.rounded())
	}
	fmt.Printf("%s: %s\n", c.name, strings.Join(line, " "))
	if err != nil {
		r.report.summary = append(r.report.summary, "FAILED")
	}
	if len(r.report.summary) > 0 {
		fmt.Fprintf(summary, "%s: %s\n", c.name, strings.Join(r.report.summary, " "))
	}
	if err != nil {
		return fmt.Errorf("%s: %w; the nodes' logs are in %s", c.name, err, r.cluster.Dir())
	}
	if *out == "" {
		return nil
	}
	text, _ := json.Marshal(r.report)
	return errors.Join(os.MkdirAll(*out, 0o755), os.WriteFile(filepath.Join(*out, fmt.Sprintf("%s-%d.json", c.name, run+1)), text, 0o644))
}
