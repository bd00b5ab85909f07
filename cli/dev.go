package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/process/diagnostics"
)

const (
	devPort = 7400
	// startTimeout bounds the wait for a local cluster to be ready.
	startTimeout = 2 * time.Minute
)

func newDevCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "dev [-- NODE FLAGS]",
		Short: "Run a whole cluster on this machine, until interrupted",
		Long: `Run a cluster of separate processes on loopback, until interrupted. Started again
on the same directory, it resumes that cluster, without the nodes that have retired.

Once all are ready it writes cluster.json in the directory, with each node's pid and
command. Kill or freeze a node to see what happens: dev does not revive it.`,
		Example: `  switchyard dev
  switchyard dev --dir /tmp/other --nodes 3 --port 8400
  kill -9 $(jq '.nodes[0].pid' switchyard-dev/cluster.json)`,
		Args: func(cmd *cobra.Command, args []string) error {
			if dash := cmd.ArgsLenAtDash(); dash >= 0 {
				args = args[:dash]
			}
			return takes()(cmd, args)
		},
	}
	var config localcluster.Config
	cmd.Flags().StringVar(&config.Dir, "dir", "switchyard-dev", "the `directory` for the cluster's data and output")
	cmd.Flags().IntVar(&config.Nodes, "nodes", localcluster.DefaultNodes, "how many nodes to run")
	cmd.Flags().IntVar(&config.Port, "port", devPort, fmt.Sprintf("the first of the %d ports that the cluster may use", localcluster.RangeSize))
	// This gives a local cluster production's TLS and access control. It is off because every client then needs the authority and a
	// token; at 150,000 appends a second TLS took half as much CPU again. Turn it on to try a client's credentials. See
	// journal/security.md.
	cmd.Flags().BoolVar(&config.Secure, "secure", false, "use TLS and access control, with certificates and an access token made in the directory")
	must(cmd.MarkFlagDirname("dir"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		runAsService(cmd)
		config.NodeArgs = args
		if localcluster.Exists(config.Dir) {
			// The directory knows better than a default.
			if !cmd.Flags().Changed("nodes") {
				config.Nodes = 0
			}
			if !cmd.Flags().Changed("port") {
				config.Port = 0
			}
		}
		out := &diagnostics.Queue{To: cmd.OutOrStdout()}
		defer out.Flush()
		return runDev(cmd.Context(), config, out)
	}
	return cmd
}

func runDev(ctx context.Context, config localcluster.Config, out io.Writer) error {
	cluster, err := startLocal(ctx, config)
	if err != nil {
		return err
	}
	printDev(out, cluster)

	var watchers sync.WaitGroup
	for _, p := range cluster.Processes() {
		watchers.Go(func() {
			if how := p.Wait(); ctx.Err() == nil {
				fmt.Fprintf(out, "%s ended (%s); see %s. To start it again:\n  %s\n", p.Name, how, p.Log, strings.Join(p.Command, " "))
			}
		})
	}
	<-ctx.Done()
	cluster.Stop()
	watchers.Wait()
	fmt.Fprintln(out, "Stopped. The data stays in", cluster.Dir())
	return nil
}

// startLocal starts a cluster of this very binary.
func startLocal(ctx context.Context, config localcluster.Config) (_ *localcluster.Cluster, err error) {
	if config.Binary, err = os.Executable(); err != nil {
		return nil, err
	}
	// The nodes share this machine. Idle threads of one would take the cores that another is waiting for.
	nodes := cmp.Or(config.Nodes, localcluster.DefaultNodes)
	memory, cores := max(availableMemory()/uint64(nodes), 1<<30), min(max(runtime.NumCPU()/nodes, maxProcs/2), maxProcs)
	config.NodeArgs = append([]string{"--memory", fmt.Sprint(memory>>20, "MiB"), "--cores", fmt.Sprint(cores)}, config.NodeArgs...)
	config.KeepMemos = true
	bounded, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	cluster, err := localcluster.Start(bounded, config)
	if err != nil && ctx.Err() != nil {
		return nil, errInterrupted
	}
	return cluster, err
}

func printDev(out io.Writer, cluster *localcluster.Cluster) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	row(table, "NODE", "PID", "ENDPOINT", "HTTP")
	for _, p := range cluster.Nodes() {
		row(table, p.Name, p.PID(), p.Endpoint, p.HTTP)
	}
	table.Flush()

	fmt.Fprintf(out, "\nReady, as described in %s. Ctrl-C stops it. In another terminal, try:\n", filepath.Join(cluster.Dir(), localcluster.ManifestFile))
	if endpoints := strings.Join(cluster.Endpoints(), ","); !strings.HasPrefix(devEndpoints, cluster.Endpoints()[0]+",") {
		fmt.Fprintf(out, "  export %s=%s\n", environmentName("endpoints"), endpoints)
	}
	if m := cluster.Manifest(); m.CA != "" {
		fmt.Fprintf(out, "  export %s=%s %s=%s\n", environmentName("ca"), m.CA, environmentName("access-token-file"), m.AccessTokenFile)
	}
	fmt.Fprintln(out, "  switchyard log create orders\n  echo hello | switchyard append orders\n  switchyard read orders")
}
