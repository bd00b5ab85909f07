// Command dbload puts the config database under load.
//
//	dbload scenario    a company's worst day, checked and plotted (make kestrel)
//	dbload compare     the database beside a three-member etcd (make compare-etcd)
//	dbload calls       one caller's puts, gets, tail checks and pipelines, beside etcd's
//	dbload kubernetes  an API server on each of the two, through faults (make kubernetes)
//	dbload capacity    one replica with 16 GB (make db-capacity)
//	dbload load        the scenario's clients alone, for replicas on other machines
//
// The load comes from copies of this program, since one process cannot hold enough
// connections. They speak only etcd's API.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

// settings are the flags that the commands share.
type settings struct {
	binary, out string
	// scale is the share of the full size, which is made for 32 cores.
	scale float64
	// phase is how long each steady stretch of load lasts.
	phase time.Duration
	// batch is how many puts the scenario's writers send in one request.
	batch int
}

func (s settings) scaled(full, least int) int { return max(least, int(float64(full)*s.scale)) }

func main() {
	log.SetFlags(log.Ltime)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()

	var s settings
	root := &cobra.Command{Use: "dbload", SilenceUsage: true, SilenceErrors: true}
	root.PersistentFlags().StringVar(&s.binary, "binary", "bin/switchyard", "the switchyard binary")
	root.PersistentFlags().StringVar(&s.out, "out", "out/kestrel", "the directory for the report, the logs and, during the run, the data")
	root.PersistentFlags().Float64Var(&s.scale, "scale", min(1, float64(runtime.NumCPU())/32), "the share of the full size")
	root.PersistentFlags().DurationVar(&s.phase, "phase", 10*time.Second, "how long each steady stretch of load lasts")

	scenario := &cobra.Command{Use: "scenario", Short: "Run Kestrel's scenario", RunE: func(*cobra.Command, []string) error { return runScenario(ctx, s) }}
	compare := &cobra.Command{Use: "compare ETCD", Short: "Compare with the given etcd binary", Args: cobra.ExactArgs(1), RunE: func(_ *cobra.Command, args []string) error {
		return runComparison(ctx, s, args[0])
	}}
	calls := &cobra.Command{Use: "calls ETCD", Short: "Time one caller's calls, beside the given etcd binary", Args: cobra.ExactArgs(1), RunE: func(_ *cobra.Command, args []string) error {
		return runCalls(ctx, s, args[0])
	}}
	kubernetes := &cobra.Command{Use: "kubernetes APISERVER ETCD", Short: "Run the given kube-apiserver on the database and on etcd", Args: cobra.ExactArgs(2), RunE: func(_ *cobra.Command, args []string) error {
		return runKubernetes(ctx, s, args[0], args[1])
	}}
	worker := &cobra.Command{Use: "worker", Hidden: true, RunE: func(*cobra.Command, []string) error { return serveWorker() }}
	load := newLoadCommand(ctx, &s)
	for _, cmd := range []*cobra.Command{scenario, load} {
		// A request costs its replica and its client far more than the put in it does.
		// With one to a request, the full size needs more than one machine.
		cmd.Flags().IntVar(&s.batch, "batch", 10, "how many puts go in one request, up to 128")
	}
	root.AddCommand(scenario, compare, calls, kubernetes, newCapacityCommand(ctx, &s), load, worker)
	if err := root.Execute(); err != nil {
		fmt.Fprintln(os.Stderr, "dbload:", err)
		os.Exit(1)
	}
}
