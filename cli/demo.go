package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/bench"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

const demoLog = "orders"

func newDemoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch a log swap its protocol and lose its sequencer, under load",
		Long: `Start a cluster of separate processes, put a log on the etcd protocol under load,
swap it to quorum, raise the load, kill the sequencer's node, and then read every
entry back and check it. It takes under a minute, and cleans up after itself.

The default rates follow the number of cores. At the highest, the demo needs about
5 GB of disk for a moment.`,
		Example: `  switchyard demo
  switchyard demo --peak 50000 --seconds 10`,
		Args: takes(),
	}
	var d demo
	cores := runtime.GOMAXPROCS(0)
	// Not the system's temporary directory, which is often in memory: syncs would be free.
	parent := cmd.Flags().String("dir", ".", "the `directory` in which to make the cluster's own")
	cmd.Flags().IntVar(&d.rate, "rate", min(400*cores, 10_000), "appends a second at first")
	cmd.Flags().IntVar(&d.peak, "peak", min(5_000*cores, 150_000), "appends a second once the log is on quorum")
	cmd.Flags().IntVar(&d.seconds, "seconds", 4, "how long to watch each step")
	must(cmd.MarkFlagDirname("dir"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if d.rate <= 0 || d.peak <= d.rate || d.seconds < 2 {
			return withHelpHint(cmd, errors.New("want 0 < --rate < --peak, and --seconds of 2 or more"))
		}
		dir, err := os.MkdirTemp(*parent, "switchyard-demo-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		d.out = cmd.OutOrStdout()
		if err = d.run(cmd.Context(), dir); cmd.Context().Err() != nil {
			return errInterrupted
		}
		return err
	}
	return cmd
}

type demo struct {
	rate, peak, seconds int
	out                 io.Writer

	cluster *localcluster.Cluster
	log     *client.Log
	loads   []*bench.Load
	summary []demoRow
}

type demoRow struct {
	when string
	bench.Figures
}

func (d *demo) run(ctx context.Context, dir string) (err error) {
	fmt.Fprintln(d.out, "Starting five nodes as separate processes.")
	if d.cluster, err = startLocal(ctx, localcluster.Config{Dir: dir}); err != nil {
		return err
	}
	defer d.cluster.Stop()
	defer d.cluster.Kill() // the data is about to go, so there is nothing to stop gently for
	c, err := client.Dial(d.cluster.Endpoints())
	if err != nil {
		return err
	}
	defer c.Close()
	d.log = c.Log(demoLog)

	ctx, cancel := context.WithTimeout(ctx, startTimeout+4*time.Duration(d.seconds)*time.Second)
	defer cancel()
	for i, step := range []func(context.Context) error{d.loadEtcd, d.swap, d.raiseLoad, d.killSequencer, d.check} {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		fmt.Fprintf(d.out, "\n%d. ", i+1)
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (d *demo) loadEtcd(ctx context.Context) error {
	fmt.Fprintf(d.out, "A log starts out on etcd, a simple protocol, and takes %s appends of 1 KB a second.\n", count(d.rate))
	if err := d.addLoad(ctx, d.rate); err != nil {
		return err
	}
	d.watch(time.Now(), "", "on etcd")
	return nil
}

func (d *demo) swap(ctx context.Context) error {
	fmt.Fprintln(d.out, "It swaps to quorum, a fast one. The writers carry on, and are not told.")
	began := time.Now()
	segment, err := d.log.Swap(ctx, &api.Layout{Protocol: "quorum"})
	if err != nil {
		return err
	}
	fmt.Fprintf(d.out, "   From position %s on, entries go to quorum.\n", count(segment.GetStart()))
	d.watch(began, "across the swap", "on quorum")
	return nil
}

func (d *demo) raiseLoad(ctx context.Context) error {
	fmt.Fprintf(d.out, "The load rises to %s a second.\n", count(d.peak))
	if err := d.addLoad(ctx, d.peak-d.rate); err != nil {
		return err
	}
	d.watch(time.Now(), "", "at the peak")
	return nil
}

func (d *demo) killSequencer(ctx context.Context) error {
	chain, err := d.log.Chain(ctx)
	if err != nil {
		return err
	}
	node := d.cluster.Node(chain.Segments[len(chain.Segments)-1].Sequencer)
	fmt.Fprintf(d.out, "Every append goes through the sequencer, on %s. It gets kill -9.\n", node.Name)
	began := time.Now()
	node.Kill()
	d.watch(began, "across the kill", "without "+node.Name)
	return nil
}

func (d *demo) check(ctx context.Context) error {
	fmt.Fprintln(d.out, "Every entry is read back and checked.")
	for _, load := range d.loads {
		load.Stop()
	}
	var checked uint64
	for _, load := range d.loads {
		result, err := load.Wait()
		switch {
		case err != nil:
			return fmt.Errorf("the check is incomplete: %w", err)
		case result.Violations > 0:
			return fmt.Errorf("%d violations, such as: %s", result.Violations, result.Examples[0])
		case result.Unacknowledged > 0:
			return fmt.Errorf("%d appends were never acknowledged: %s", result.Unacknowledged, result.Failure)
		}
		checked += result.Checked
	}
	fmt.Fprintf(d.out, "   All %s are intact, where they were acknowledged, once each and in their writers' order.\n\n", count(checked))

	chain, err := d.log.Chain(ctx)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(d.out, 0, 0, 2, ' ', 0)
	printChain(table, chain)
	fmt.Fprintln(table)
	row(table, "", "APPENDS/S", "LATENCY P50", "P99", "WORST", "LONGEST PAUSE")
	for _, r := range d.summary {
		row(table, r.when, count(r.AppendsPerSecond), millis(r.Latency.P50), millis(r.Latency.P99), millis(r.Latency.Max), millis(r.LongestPause))
	}
	fmt.Fprintln(table, "\nLatency runs from when an append was due until a majority had it on disk and said so.")
	return table.Flush()
}

// addLoad starts writers beside any that run already. They all run to the end,
// so that the check of each comes after the kill.
func (d *demo) addLoad(ctx context.Context, rate int) error {
	load, err := bench.Start(ctx, bench.Config{
		Endpoints: d.cluster.Endpoints(), Log: demoLog, Layout: &api.Layout{Protocol: "etcd"},
		Rate: float64(rate), Clients: 4,
	})
	if err == nil {
		d.loads = append(d.loads, load)
	}
	return err
}

// watch prints each second's figures from an event on, and adds two rows to the
// summary: the event, which lasts until a second ends with appends being answered,
// and the calm after it.
func (d *demo) watch(began time.Time, event, calm string) {
	at, calmSeconds := began, 0
	var settled time.Time
	for calmSeconds < d.seconds-1 {
		f := d.figures(at, at.Add(time.Second))
		if f.Seconds == 0 {
			return // the load was abandoned
		}
		fmt.Fprintf(d.out, "   %9s/s   latency p50 %9s   p99 %9s   worst %9s", count(f.AppendsPerSecond), millis(f.Latency.P50), millis(f.Latency.P99), millis(f.Latency.Max))
		if f.Refused > 0 {
			fmt.Fprintf(d.out, "   %s refused", count(f.Refused))
		}
		fmt.Fprintln(d.out)

		at = at.Add(time.Second)
		if !settled.IsZero() {
			calmSeconds++
		} else if d.figures(at.Add(-time.Second/4), at).Appends > 0 {
			settled = at
		}
	}
	if event != "" {
		d.summary = append(d.summary, demoRow{event, d.figures(began, settled)})
	}
	d.summary = append(d.summary, demoRow{calm, d.figures(settled, at)})
}

// figures adds up the loads' counts, and takes the worst of their times.
func (d *demo) figures(from, to time.Time) (all bench.Figures) {
	for _, load := range d.loads {
		f := load.Window(from, to)
		all.Seconds = max(all.Seconds, f.Seconds)
		all.Appends += f.Appends
		all.AppendsPerSecond += f.AppendsPerSecond
		all.Refused += f.Refused
		all.Latency = all.Latency.Worse(f.Latency)
		all.LongestPause = max(all.LongestPause, f.LongestPause)
	}
	return all
}

func count[N int | uint64 | float64](n N) string { return humanize.Comma(int64(n)) }

func millis(ms float64) string { return fmt.Sprintf("%.1f ms", ms) }
