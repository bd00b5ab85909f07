package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/internal/harness/bench"
	"github.com/switchyard-log/switchyard/internal/harness/sizing"
	"github.com/switchyard-log/switchyard/internal/process/heap"
)

func newSizingCommand() *cobra.Command {
	var (
		node      sizing.Node
		endpoints []string
	)
	server := newSizingPart("server", "Run a node for the length of a run", func(cmd *cobra.Command, run *sizing.Run) (_ *sizing.Report, err error) {
		if node.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
		node.Output = cmd.ErrOrStderr()
		return run.Serve(cmd.Context(), node)
	}, sizing.Server)
	server.Flags().StringVar(&node.Dir, "dir", "", "a `directory` on the disk to measure; the node's data goes below it, and is deleted afterwards")
	server.Flags().StringArrayVar(&node.Flags, "node-flag", nil, "a `flag` for this machine's node, such as --node-flag=--zone=a")
	must(server.MarkFlagRequired("dir"))

	writer := newSizingPart("writer", "Send a share of the load", func(cmd *cobra.Command, run *sizing.Run) (*sizing.Report, error) {
		if heap.Keep(cmd.Context(), heap.Bounds{Floor: 160 << 20, Percent: 400}) && (run.Plan.Rate == 0 || run.Plan.Rate > 20_000) {
			heap.Warm(cmd.Context())
		}
		return run.Write(cmd.Context(), func(f bench.Figures) { printProgress(cmd.ErrOrStderr(), f) })
	}, sizing.Writer)

	reader := newSizingPart("reader", "Follow the log, and check every entry", func(cmd *cobra.Command, run *sizing.Run) (*sizing.Report, error) {
		return run.Read(cmd.Context(), endpoints)
	}, sizing.Reader)
	reader.Flags().StringSliceVar(&endpoints, "endpoints", nil, "`host:port` of the nodes that this machine reads through (default all the servers)")

	group := newGroup("sizing", "Measure a log on separate machines, to size a cluster", server, writer, reader,
		newSizingPart("relay", "On every machine: move the same load through a bare TCP relay", func(cmd *cobra.Command, run *sizing.Run) (*sizing.Report, error) {
			return run.Relay(cmd.Context())
		}),
		newSizingPart("probe", "On every machine: measure its link", func(cmd *cobra.Command, run *sizing.Run) (*sizing.Report, error) {
			return run.Probe(cmd.Context())
		}),
		newMergeCommand())
	group.Long = `Start one of these commands on each machine, in any order and all with the same
flags. They wait for each other at the first writer, run once, and each print a
report. Collect the reports, and merge them. Nothing is started remotely.

The servers make a cluster of their own, without TLS, so use a network that you
trust. Each machine uses nine ports, from 7400 unless it is listed as host:port.`
	group.Example = `  plan="--servers a,b,c,d,e --writers w1,w2 --readers r1,r2,r3 --rate 150000 --duration 1m"
  switchyard sizing server $plan --dir /data > a.json    # and likewise on b to e
  switchyard sizing writer $plan > w1.json
  switchyard sizing reader $plan > r1.json
  switchyard sizing merge *.json`
	return group
}

// newSizingPart returns the command of a machine that has one of the roles, or without any of every machine.
func newSizingPart(name, short string, do func(*cobra.Command, *sizing.Run) (*sizing.Report, error), roles ...sizing.Role) *cobra.Command {
	cmd := &cobra.Command{Use: name, Short: short, Args: takes()}
	plan := &sizing.Plan{Layout: addLayoutFlags(cmd, "protocol")}
	run := &sizing.Run{Plan: plan}
	var me string
	f := cmd.Flags()
	f.StringSliceVar(&plan.Servers, "servers", nil, "the `hosts` that run the nodes n1, n2 and so on")
	f.StringSliceVar(&plan.Writers, "writers", nil, "the `hosts` that append")
	f.StringSliceVar(&plan.Readers, "readers", nil, "the `hosts` that follow the log; without any, the writers read it back afterwards")
	f.IntVar(&plan.ReadersEach, "readers-each", 1, "how many readers each of those hosts runs")
	f.Float64Var(&plan.Rate, "rate", 150_000, "appends a second, in all; 0 is as fast as they are answered")
	f.IntVar(&plan.Size, "size", 1024, "the size of an entry, in bytes")
	f.IntVar(&plan.Clients, "clients", 12, "how many writing connections, in all")
	f.DurationVar(&plan.Warmup, "warmup", 3*time.Second, "how long to run before measuring")
	f.DurationVar(&plan.Duration, "duration", 20*time.Second, "how long to measure")
	f.DurationVar(&plan.SwapEvery, "swap-every", 0, "move the sequencer to the next server this often")
	f.DurationVar(&plan.DeployAt, "deploy-at", 0, "restart the nodes in turn, 5 s apart, from this long into the run")
	f.StringVar(&plan.Kill, "kill", "", "the `name` of a node to kill")
	f.DurationVar(&plan.KillAt, "kill-at", 0, "how long into the run to kill it, counting the warm-up")
	f.DurationVar(&plan.KillEvery, "kill-every", 0, "start it again after a second, and kill it this often; by default it stays dead")
	f.BoolVar(&plan.Freeze, "freeze", false, "stop it for a second before each kill, as a machine that falls silent")
	f.StringVar((*string)(&plan.Shape), "shape", string(sizing.Chain), "the bare relay's way to the replicas: star, chain, or dealt over chains of three")
	f.IntVar(&plan.Connections, "connections", 4, "how many connections the bare relay and the probe use between two machines")
	f.StringVar(&me, "me", "", "this machine's `host`, as it is listed, if that cannot be told from its addresses")
	f.DurationVar(&run.Timeout, "timeout", time.Minute, "how long to wait without progress, and for the other machines to be started")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if err = plan.Check(); err == nil {
			run.Me, err = plan.Find(me, roles...)
		}
		if err != nil {
			return withHelpHint(cmd, err)
		}
		run.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
		report, err := do(cmd, run)
		return errors.Join(err, json.NewEncoder(cmd.OutOrStdout()).Encode(report))
	}
	return cmd
}

func newMergeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "merge REPORT...",
		Short: "Make one result of the machines' reports",
		Long: `Make one result of the reports of one run. Latency and lag are those of the worst
machine. The exit code is non-zero unless every acknowledged entry was read back.`,
		Args: cobra.MinimumNArgs(1),
	}
	out := addJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		reports := make([]*sizing.Report, len(paths))
		for i, path := range paths {
			text, err := os.ReadFile(path)
			if reports[i] = new(sizing.Report); err == nil {
				err = json.Unmarshal(text, reports[i])
			}
			if err != nil {
				return fmt.Errorf("read the report %s: %w", path, err)
			}
		}
		result, err := sizing.Merge(reports)
		if err != nil {
			return err
		}
		if len(result.Problems) > 0 {
			err = fmt.Errorf("the run is not valid: %s", result.Problems[0])
		}
		return errors.Join(err, out.print(cmd, result, func(w io.Writer) { printSizing(w, result) }))
	}
	return cmd
}

func printSizing(w io.Writer, r *sizing.Result) {
	row(w, "measured", r.Kind)
	for _, problem := range r.Problems {
		row(w, "problem", problem)
	}
	if slices.ContainsFunc(r.Machines, func(m sizing.MachineSummary) bool { return m.Link != nil }) {
		fmt.Fprintf(w, "\nMACHINE\tTO\tROUND TRIP\t1 CONNECTION\t%d CONNECTIONS\tBOTH WAYS\n", r.Plan.Connections)
		for _, m := range r.Machines {
			if l := m.Link; l != nil {
				fmt.Fprintf(w, "%s\t%s\t%.2f ms\t%.0f MB/s\t%.0f MB/s\t%.0f MB/s\n", m.Machine, l.To, l.RoundTrip, l.One, l.Several, l.BothWays)
			}
		}
		return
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
