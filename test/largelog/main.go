// Command largelog holds a very large log on one machine, and takes it through the life of a cluster.
//
// It starts seven real nodes, each with its segments on tools/squeezefs, and fills one log with entries of 1 KB. While appends
// go on it destroys a machine, retires another, replays and trims the oldest part, adds a machine, and restarts each in turn.
// It reads every entry back and compares it with its acknowledgement. It ends with each criterion and its figure.
//
// It exits with 1 if an append failed or an answer was wrong, with 2 if the run could not finish, and with 3 if only a bound was missed.
//
//	make large-log ARGS='-size 20GB'
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
)

// A config describes a run. The flags say what each field means.
type config struct {
	binary, squeezefs, dir, keep, nodeFlags string
	size, repairRate                        uint64
	rate, busyLogs, readers                 int
	calm, patience                          time.Duration
	awaitBalance                            bool
}

func main() {
	c := config{size: 2e12, repairRate: 384 << 20}
	bytesFlag := func(to *uint64, name, usage string) {
		flag.Func(name, usage, func(text string) (err error) { *to, err = humanize.ParseBytes(text); return err })
	}
	bytesFlag(&c.size, "size", "how much the log holds (default 2TB)")
	bytesFlag(&c.repairRate, "repair-rate", "the nodes' --repair-rate (default 384MiB, three times their own, to shorten the run)")
	flag.StringVar(&c.binary, "binary", "bin/switchyard", "the switchyard binary")
	flag.StringVar(&c.squeezefs, "squeezefs", "bin/squeezefs", "the file system's binary; if empty, the segments are in plain directories")
	flag.StringVar(&c.dir, "dir", os.TempDir(), "where to make the cluster's directory, which is removed afterwards")
	flag.StringVar(&c.keep, "keep", "", "a directory in which to keep the nodes' output")
	flag.StringVar(&c.nodeFlags, "node-flags", "", "more flags for each node")
	flag.IntVar(&c.rate, "rate", 500, fmt.Sprintf("appends a second, of %d entries each, once the log is full", steadyEntries))
	flag.IntVar(&c.busyLogs, "busy-logs", 42, "how many other logs take appends around the join and the restarts")
	flag.IntVar(&c.readers, "readers", max(2, runtime.GOMAXPROCS(0)/3), "how many readers share the last reading of the whole log")
	flag.DurationVar(&c.calm, "calm", 20*time.Second, "for how long the appends' latency is measured before each step")
	flag.DurationVar(&c.patience, "patience", 5*time.Minute, "how long anything may go without progress")
	flag.BoolVar(&c.awaitBalance, "await-balance", true, "wait for the balancer, which takes minutes at any size")
	if flag.Parse(); flag.NArg() > 0 || c.size < 1e7 || c.repairRate == 0 || min(c.rate, c.busyLogs, c.readers) < 1 {
		fmt.Fprintln(os.Stderr, "largelog takes only flags. The size is at least 10MB, and the rates and counts at least 1.")
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	criteria, err := execute(ctx, c, os.Stdout)
	stop()
	fmt.Println()
	code := 0
	for _, c := range criteria {
		if fmt.Println(c); !c.met {
			code = 3
		}
	}
	if err != nil {
		fmt.Println("The run did not finish:", err)
		if code = 2; errors.Is(err, errWrong) {
			code = 1
		}
	}
	os.Exit(code)
}
