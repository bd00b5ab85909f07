package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"time"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/bench"
)

func newBenchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Load a log, measure the latencies, and check what was written",
		Long: `Append incompressible entries at a set rate, and read them all back to check that
each is intact, at its acknowledged position, once, and in its writer's order.

The load is open loop: an append's latency, and a reader's lag, count from when the
append was due, however late it was sent. An append is refused, and counted apart,
when its writer already holds too much unanswered.

The log is created if it is missing. Several benches may share one; if any trims it,
give each a --cursor of its own. An interrupt ends the load early, and the check
still runs. The exit code is non-zero if the check found a violation or could not
finish.`,
		Example: `  switchyard bench --rate 150000 --duration 1m --readers 12 --retain 10s
  switchyard bench --rate 0 --clients 4 --json
  switchyard bench --rate 40000 --clients 15000 --skew 1 --mixed
  switchyard bench --log events --compress zstd --data events.jsonl
  switchyard bench --rate 150000 --tags 4096 --readers 32
  switchyard bench --log new --rate 150000 --lookup-log bench --lookup-rate 10000`,
		Args: takes(),
	}
	config := bench.Config{Layout: addLayoutFlags(cmd, "protocol")}
	var (
		size, buffer byteSize
		sources      []string
		data         string
		onlyGRPC     bool
		driven       bool
	)
	f := cmd.Flags()
	f.StringVar(&config.Log, "log", "bench", "the `name` of the log")
	f.IntVar(&config.Logs, "logs", 1, "deal the clients over this many logs, named LOG-0, LOG-1 and so on")
	f.Float64Var(&config.Rate, "rate", 10_000, "appends a second, in all; 0 is as fast as they are answered")
	f.DurationVar(&config.Burst, "burst", 0, "send each such period's appends all at its start")
	f.Var(entrySize{&size}, "size", "the size of an entry (default 1024, or 500 with --mixed)")
	f.BoolVar(&config.Mixed, "mixed", false, "mix sizes, with --size as the median and a tail to 1 MiB")
	f.StringVar(&data, "data", "", "make entries of lines drawn from this `file`, and not of random bytes: one line each, or enough to fill --size")
	f.IntVar(&config.Tags, "tags", 0, "give the entries this many tags, the nth 1/n as often as the first, and deal those among the readers")
	f.Uint64Var(&config.FirstTag, "first-tag", 1, "with --tags, the lowest `tag`; give each bench on one log a range of its own")
	f.DurationVar(&config.Duration, "duration", 10*time.Second, "how long to measure; 0 is until interrupted")
	f.DurationVar(&config.Warmup, "warmup", 0, "how long to run before measuring")
	f.IntVar(&config.Clients, "clients", 0, "how many writers, each with its own connection (default one for each log)")
	f.Float64Var(&config.Skew, "skew", 0, "give the nth client a share of the rate in proportion to 1/n^skew")
	// These two load the deduplication table and the mirror of access tokens as a real fleet may, and gain no speed. They are off
	// so that a run measures the log alone. Turn them on to size for such a fleet. See journal/deduplication.md and
	// journal/cursors.md.
	f.BoolVar(&config.Named, "named", false, "use named writers")
	f.BoolVar(&config.TokenEach, "token-each", false, "make an access token for each client, which expires a day later")
	f.Var(&buffer, "buffer", "what the writers may hold unanswered, all together (default 512MiB, or 32MiB with --rate 0)")
	f.BoolVar(&driven, "commands", false, "report each tenth of a second as JSON, and obey lines of standard input: "+bench.Commands)
	f.StringSliceVar(&sources, "sources", nil, "local `addresses` that the clients connect from, in turn")
	f.IntVar(&config.Readers, "readers", 0, "how many readers follow each log")
	f.DurationVar(&config.Behind, "behind", 0, "have the readers replay what is at least this old, instead of following")
	f.Float64Var(&config.TailRate, "tail-rate", 0, "tail checks a second")
	f.Float64Var(&config.LookupRate, "lookup-rate", 0, "reads a second of one entry each, drawn at random from what an earlier bench wrote")
	f.StringVar(&config.LookupLog, "lookup-log", "", "the `name` of the log to look entries up in (default the one under load)")
	f.DurationVar(&config.Retain, "retain", 0, "trim what was checked this long ago, and all before it; 0 keeps everything")
	f.StringVar(&config.Cursor, "cursor", "", "keep a cursor of this `name` during the run, so that nobody trims what is yet to be checked")
	// This measures what clients in other languages get, and gains no speed. It is off because 60,000 connections at 150,000
	// appends a second collapsed by gRPC, and not by the direct transport. Turn it on to size for such clients. See
	// journal/direct-transport.md.
	f.BoolVar(&onlyGRPC, "grpc", false, "speak only gRPC, as clients in other languages do")
	flags := addClientFlags(cmd)

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		options, err := flags.credentials.options()
		if err != nil {
			return err
		}
		if onlyGRPC {
			options = append(options, client.WithDialOptions())
		}
		config.Options = options
		config.Endpoints, config.Timeout, config.Size = flags.endpoints, flags.timeout, int(size)
		config.Buffer = int(buffer)
		if data != "" {
			if config.Data, err = bench.ReadLines(data); err != nil {
				return fmt.Errorf("--data: %w", err)
			}
		}
		for _, text := range sources {
			source, err := netip.ParseAddr(text)
			if err != nil {
				return withHelpHint(cmd, fmt.Errorf("--sources: %w", err))
			}
			config.Sources = append(config.Sources, source)
		}
		if driven {
			slots := json.NewEncoder(cmd.ErrOrStderr())
			config.EachSlot = func(s bench.Slot) { _ = slots.Encode(s) } // There is nowhere to report a failure.
		} else {
			config.Progress = func(f bench.Figures) { printProgress(cmd.ErrOrStderr(), f) }
		}
		bench.TuneRuntime(cmd.Context(), config)

		// An interrupt abandons the setting up, but only stops the load.
		ctx, cancel := context.WithCancel(context.WithoutCancel(cmd.Context()))
		defer cancel()
		settingUp := context.AfterFunc(cmd.Context(), cancel)
		load, err := bench.Start(ctx, config)
		settingUp()
		if err != nil {
			return flags.explain(ctx, err)
		}
		defer context.AfterFunc(cmd.Context(), load.Stop)()
		if driven {
			go load.Obey(ctx, cmd.InOrStdin(), cmd.ErrOrStderr()) // A read of standard input cannot be interrupted, so this ends with the process.
		}

		result, err := load.Wait()
		if err != nil {
			err = fmt.Errorf("the check is incomplete: %w", err)
		} else if result.Violations > 0 {
			err = fmt.Errorf("%d violations, such as: %s", result.Violations, result.Examples[0])
		}
		return errors.Join(err, flags.print(cmd, result, func(w io.Writer) { printBench(w, config, result) }))
	}
	return cmd
}

func printProgress(w io.Writer, f bench.Figures) {
	line := fmt.Sprintf("%4.0fs %8.0f/s  latency %s", f.From+f.Seconds, f.AppendsPerSecond, f.Latency)
	if f.ReaderLag.Max > 0 {
		line += fmt.Sprintf("  lag p99 %.2f ms", f.ReaderLag.P99)
	}
	if f.Refused > 0 {
		line += fmt.Sprintf("  refused %d", f.Refused)
	}
	fmt.Fprintln(w, line)
}

func printBench(w io.Writer, config bench.Config, r *bench.Result) {
	fmt.Fprintf(w, "appends\t%.0f/s, %.1f MB/s: %d in %.1f s\n", r.AppendsPerSecond, r.MegabytesPerSecond, r.Appends, r.Seconds)
	row(w, "latency", r.Latency)
	if config.Rate > 0 {
		row(w, "of which send delay", r.SendDelay)
	}
	fmt.Fprintf(w, "longest pause\t%.2f ms\n", r.LongestPause)
	if config.Readers > 0 {
		row(w, "reader lag", r.ReaderLag)
	}
	if config.TailRate > 0 {
		fmt.Fprintf(w, "tail checks\t%.0f/s  %s\n", r.TailChecksPerSecond, r.TailLatency)
	}
	if config.LookupRate > 0 {
		fmt.Fprintf(w, "lookups\t%.0f/s, %d failed  %s\n", r.LookupsPerSecond, r.LookupsFailed, r.LookupLatency)
	}
	row(w, "refused", r.Refused)
	row(w, "unacknowledged", r.Unacknowledged)
	if r.Failure != "" {
		row(w, "first failure", r.Failure)
	}
	row(w, "read back", r.Checked)
	row(w, "violations", r.Violations)
	for _, example := range r.Examples {
		fmt.Fprintf(w, "\t%s\n", example)
	}
}
