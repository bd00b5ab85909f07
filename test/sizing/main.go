// Command sizing measures one log on separate machines: servers, writers and readers.
//
// Whoever owns the machines starts one command on each, all with the same [Plan]. The
// commands meet at the first writer, which gives them its clock and a moment to start, and
// nothing else: no machine starts anything on another. Each writes a [Report], and [Merge]
// makes one result of them. The load is that of `switchyard bench`.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"maps"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/spf13/pflag"

	"github.com/switchyard-log/switchyard/api"
)

const usage = `usage: sizing server|writer|reader FLAGS > REPORT
       sizing merge [--json] REPORT...

Start one command on each machine, in any order and all with the same flags. They wait for each
other at the first writer, run once, and each print a report. Collect the reports, and merge them.

The servers make a cluster of their own, without TLS, so use a network that you trust. Each
machine uses eight ports, from 7400 unless it is listed as host:port.
`

func main() {
	log.SetFlags(0)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()

	plan := &Plan{Layout: new(api.Layout)}
	run := &Run{Plan: plan, Logger: slog.New(slog.NewTextHandler(os.Stderr, nil))}
	node := Node{Output: os.Stderr}
	f := pflag.CommandLine
	f.Usage = func() { fmt.Fprint(os.Stderr, usage, "\n", f.FlagUsages()) }
	plan.addFlags(f)
	f.DurationVar(&run.Timeout, "timeout", time.Minute, "how long to wait without progress, and for the other machines to be started")
	f.StringVar(&node.Binary, "binary", "switchyard", "a server's build of Switchyard")
	f.StringVar(&node.Dir, "dir", ".", "a `directory` on a server's disk; the node's data goes below it, and is deleted afterwards")
	f.StringArrayVar(&node.Flags, "node-flag", nil, "a `flag` for this server's node, such as --node-flag=--zone=a")
	me := f.String("me", "", "this machine's `host`, as it is listed, if that cannot be told from its addresses")
	endpoints := f.StringSlice("endpoints", nil, "`host:port` of the nodes that this reader reads through (default all the servers)")
	asJSON := f.Bool("json", false, "print the merged result as JSON")
	pflag.Parse()

	parts := map[Role]func() (*Report, error){
		Server: func() (*Report, error) { return run.Serve(ctx, node) },
		Writer: func() (*Report, error) { return run.Write(ctx) },
		Reader: func() (*Report, error) { return run.Read(ctx, *endpoints) },
	}
	var err error
	switch role := Role(f.Arg(0)); {
	case role == "merge":
		err = mergeFiles(f.Args()[1:], *asJSON)
	case parts[role] == nil:
		f.Usage()
		err = errors.New("say which part this machine has, or merge")
	default:
		err = run.takePart(role, *me, parts[role])
	}
	if err != nil {
		log.Fatal(err)
	}
}

func (p *Plan) addFlags(f *pflag.FlagSet) {
	f.StringSliceVar(&p.Servers, "servers", nil, "the `hosts` that run the nodes n1, n2 and so on")
	f.StringSliceVar(&p.Writers, "writers", nil, "the `hosts` that append")
	f.StringSliceVar(&p.Readers, "readers", nil, "the `hosts` that follow the log; without any, the writers read it back afterwards")
	f.IntVar(&p.ReadersEach, "readers-each", 1, "how many readers each of those hosts runs")
	f.Float64Var(&p.Rate, "rate", 150_000, "appends a second, in all; 0 is as fast as they are answered")
	f.IntVar(&p.Size, "size", 1024, "the size of an entry, in bytes")
	f.IntVar(&p.Clients, "clients", 12, "how many writing connections, in all")
	f.Float64Var(&p.Skew, "skew", 0, "give a writer's nth client a share of its rate in proportion to 1/n^skew")
	f.DurationVar(&p.Warmup, "warmup", 3*time.Second, "how long to run before measuring")
	f.DurationVar(&p.Duration, "duration", 20*time.Second, "how long to measure")
	f.StringVar(&p.Layout.Protocol, "protocol", "", "the log's replication protocol")
	f.Uint32Var(&p.Layout.Stripes, "stripes", 0, "how many stripes the striped protocol deals batches over")
	f.StringSliceVar(&p.Layout.Nodes, "nodes", nil, "the `names` of the nodes to prefer; the first is the sequencer")
	f.Uint64Var(&p.Layout.SegmentBytes, "segment-bytes", 0, "the size at which a segment rolls")
	p.Layout.Pin = f.Bool("pin", false, "keep the log on --nodes whenever they are well")
	f.DurationVar(&p.SwapEvery, "swap-every", 0, "move the sequencer to the next server this often")
	f.DurationVar(&p.DeployAt, "deploy-at", 0, "restart the nodes in turn, 5 s apart, from this long into the run")
	f.StringVar(&p.Kill, "kill", "", "the `name` of a node to kill")
	f.DurationVar(&p.KillAt, "kill-at", 0, "how long into the run to kill it, counting the warm-up")
	f.DurationVar(&p.KillEvery, "kill-every", 0, "start it again after a second, and kill it this often; by default it stays dead")
	f.BoolVar(&p.Freeze, "freeze", false, "stop it for a second before each kill, as a machine that falls silent")
}

// takePart does this machine's part, and prints its report even if that fails.
func (r *Run) takePart(role Role, address string, do func() (*Report, error)) (err error) {
	if err := r.Plan.Check(); err != nil {
		return err
	}
	if r.Me, err = r.Plan.Find(address, role); err != nil {
		return err
	}
	report, err := do()
	return errors.Join(err, json.NewEncoder(os.Stdout).Encode(report))
}

// mergeFiles fails unless every acknowledged entry was read back.
func mergeFiles(paths []string, asJSON bool) error {
	reports := make([]*Report, len(paths))
	for i, path := range paths {
		text, err := os.ReadFile(path)
		if reports[i] = new(Report); err == nil {
			err = json.Unmarshal(text, reports[i])
		}
		if err != nil {
			return fmt.Errorf("read the report %s: %w", path, err)
		}
	}
	result, err := Merge(reports)
	if err != nil {
		return err
	}
	if len(result.Problems) > 0 {
		err = fmt.Errorf("the run is not valid: %s", result.Problems[0])
	}
	if asJSON {
		return errors.Join(err, json.NewEncoder(os.Stdout).Encode(result))
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	printResult(table, result)
	return errors.Join(err, table.Flush())
}

func row(w io.Writer, name string, value any) { fmt.Fprintf(w, "%s\t%v\n", name, value) }

func printResult(w io.Writer, r *Result) {
	for _, problem := range r.Problems {
		row(w, "problem", problem)
	}
	fmt.Fprintf(w, "appends\t%.0f/s, %d refused, %d unacknowledged\n", r.AppendsPerSecond, r.Refused, r.Unacknowledged)
	row(w, "latency", r.Latency)
	if r.CalmP99 > 0 {
		fmt.Fprintf(w, "calm p99\t%.2f ms\n", r.CalmP99)
	}
	if len(r.Plan.Readers) > 0 {
		row(w, "reader lag", r.ReaderLag)
	}
	if r.LongestBacklog > 0 {
		fmt.Fprintf(w, "longest backlog\t%.1f s\n", r.LongestBacklog)
	}
	for _, e := range r.Events {
		fmt.Fprintf(w, "%s\t%d times, worst latency %.1f ms at the median and %.1f at most\n", e.Kind, e.Count, e.Median, e.Worst)
	}
	for _, reason := range slices.Sorted(maps.Keys(r.Handovers)) {
		fmt.Fprintf(w, "handovers\t%d: %s\n", r.Handovers[reason], reason)
	}
	fmt.Fprintf(w, "busiest link\t%.2f crossings for each byte\n", r.BusiestCrossings)
	if r.Checked > 0 {
		fmt.Fprintf(w, "read back\t%d entries, each as acknowledged\n", r.Checked)
	}
	fmt.Fprintln(w, "\nMACHINE\tIN\tOUT\tCROSSINGS\tCORES\tLAG P99")
	for _, m := range r.Machines {
		lag := "-"
		if m.LagP99 > 0 {
			lag = fmt.Sprintf("%.1f ms", m.LagP99)
		}
		fmt.Fprintf(w, "%s\t%.0f MB/s\t%.0f MB/s\t%.2f\t%.1f\t%s\n", m.Machine, m.In, m.Out, m.Crossings, m.Cores, lag)
	}
}
