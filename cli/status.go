package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// statusLogs is the most logs that status shows to a person who has not asked for all.
const statusLogs = 30

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes, the logs, and what is stuck and why",
		Long: `Show the cluster as one node sees it: nodes, logs, redundancy, and what is stuck
and why. The command succeeds whenever a node answers, healthy or not. With
--wait it first waits until the cluster is healthy and could lose any one machine.
It fails if --timeout comes sooner, or at once if waiting cannot help.

Of many logs it shows 30: those that have stopped, and then the busiest. With
--all or --json it lists them all.`,
		Example: `  switchyard status
  switchyard status --json | jq -e .healthy
  switchyard status --wait --timeout 10m   # between the steps of a rolling restart`,
		Args:              takes(),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags := addClientFlags(cmd)
	wait := cmd.Flags().Bool("wait", false, "wait until the cluster is healthy, and could lose any one machine")
	all := cmd.Flags().Bool("all", false, "list every log, the problems' consequences, and all that a finding is about")
	prefix := cmd.Flags().String("prefix", "", "list only the logs whose names start with this")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			request := &api.StatusRequest{Prefix: *prefix}
			if !*all && !flags.json {
				request.Limit, request.Busiest = statusLogs, true
			}
			status, err := c.StatusPage(ctx, request)
			if err != nil {
				return err
			}
			if *wait {
				if status, err = awaitHealth(ctx, c, request, status); err != nil {
					// Any other error would be explained as a cluster that does not answer.
					return api.Errorf(api.Error_CODE_UNSPECIFIED, "%v", err)
				}
			}
			return flags.print(cmd, status, func(w io.Writer) { printStatus(w, status, *all) })
		})
	}
	return cmd
}

// awaitHealth returns the first healthy status of a cluster that could lose any one machine.
func awaitHealth(ctx context.Context, c *client.Client, request *api.StatusRequest, status *api.StatusResponse) (*api.StatusResponse, error) {
	redundancy := new(api.Progress)
	for {
		// The redundancy is asked for last, so that it counts the damage which a node has found before it called itself well.
		next, err := c.StatusPage(ctx, request)
		if err == nil {
			status = next
		}
		if next, err := c.Redundancy(ctx); err == nil {
			redundancy = next
		}
		if redundancy.Impossible != "" {
			return nil, errors.New("the cluster cannot lose a machine: " + redundancy.Impossible)
		}
		if err == nil && status.Healthy && redundancy.Done {
			return status, nil
		}
		if !sleep.For(ctx, pollEvery) {
			problems := slices.Concat(status.Problems, status.Consequences)
			if status.Healthy {
				problems = redundancy.Stuck
			}
			return nil, errors.New("the cluster is still not healthy: " + strings.Join(problems, "; "))
		}
		redundancy.Done = false
	}
}

func printStatus(w io.Writer, status *api.StatusResponse, all bool) {
	if status.Healthy {
		fmt.Fprintln(w, "The cluster is healthy.")
	} else {
		fmt.Fprintln(w, "The cluster is NOT healthy:")
	}
	printFindings(w, status, all)
	for _, line := range status.Balancing {
		fmt.Fprintln(w, "Balancing:", line)
	}

	if len(status.Nodes) > 0 {
		fmt.Fprintln(w)
		printNodes(w, status)
	}
	if len(status.Nodes) == 3 && !slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool { return !n.MetadataMember || n.Witness }) {
		fmt.Fprintln(w, "Three nodes need an operator if one reboots while another is gone. A small fourth, started with --witness, ends that.")
	}
	if len(status.Logs) > 0 {
		fmt.Fprintln(w)
		printLogStatuses(w, status.Logs)
	}
	if status.MoreLogs {
		fmt.Fprintf(w, "These are %d of the %s logs, chosen from those that have stopped and then the busiest. See --prefix and --all.\n", len(status.Logs), humanize.Comma(int64(status.LogCount)))
	}
}

func printFindings(w io.Writer, status *api.StatusResponse, all bool) {
	// The findings are in the order of these lines.
	lines := slices.Concat(status.Problems, status.Consequences, status.Warnings)
	coded := len(lines) > 0 && len(lines) == len(status.Findings)
	if coded {
		for i, f := range status.Findings {
			lines[i] += " [" + f.Code + "]"
			if all && len(f.Subjects) > 1 { // The line stands for a group, and names only a few.
				lines[i] += "\n    All of them: " + strings.Join(f.Subjects, ", ")
			}
		}
	}
	problems, rest := lines[:len(status.Problems)], lines[len(status.Problems):]
	consequences, warnings := rest[:len(status.Consequences)], rest[len(status.Consequences):]
	for _, problem := range problems {
		fmt.Fprintln(w, "  -", problem)
	}
	if all && len(consequences) > 0 {
		fmt.Fprintln(w, "As a consequence:\n  -", strings.Join(consequences, "\n  - "))
	} else if len(consequences) > 0 {
		fmt.Fprintf(w, "That has %d consequences, which --all lists.\n", len(consequences))
	}
	for _, warning := range warnings {
		fmt.Fprintln(w, "Warning:", warning)
	}
	if coded {
		fmt.Fprintln(w, "docs/runbooks.md explains each code.")
	}
}

func printNodes(w io.Writer, status *api.StatusResponse) {
	row(w, "NODE", "STATE", "ENDPOINT", "ZONE", "METADATA", "ETCD", "USED", "FREE", "FSYNC", "VERSION")
	for _, node := range status.Nodes {
		var role string
		switch {
		case node.Name == status.MetadataLeader:
			role = "leader"
		case node.MetadataMember:
			role = "member"
		}
		var etcd string
		if node.EtcdMember {
			etcd = "member"
		}
		var used, free string // if they are known, and the caller may see them
		if node.UsedBytes+node.FreeBytes > 0 {
			used, free = humanize.IBytes(node.UsedBytes), humanize.IBytes(node.FreeBytes)
		}
		if node.Witness {
			used = "witness"
		}
		row(w, node.Name, node.State, node.Endpoint, node.Zone, role, etcd, used, free, latency(node.Fsync), node.Version)
	}
}

func printLogStatuses(w io.Writer, logs []*api.LogSummary) {
	row(w, "LOG", "PROTOCOL", "SEQUENCER", "TAIL", "ENTRIES/S", "P50", "P99", "BACKLOG", "COPIES", "SEALED")
	for _, log := range logs {
		var tail, copies any = "", ""
		s := cmp.Or(log.Status, new(api.LogStatus))
		if s.Tail != nil {
			tail = *s.Tail
		}
		if s.Copies != nil {
			copies = *s.Copies
		}
		row(w, log.Name, protocolOf(log), log.Sequencer, tail, fmt.Sprintf("%.0f", s.EntriesPerSecond),
			latency(s.LatencyP50), latency(s.LatencyP99), s.Backlog, copies, humanize.IBytes(log.SealedBytes))
	}
	for _, log := range logs {
		if len(log.Pinned) > 0 {
			fmt.Fprintf(w, "%s is pinned to %s.\n", log.Name, strings.Join(log.Pinned, ","))
		}
		if heir := log.Stop.GetHeir(); heir != nil {
			fmt.Fprintf(w, "%s is stopped, and its heir is %s.\n", log.Name, describeHeir(heir))
		} else if log.Stop != nil {
			fmt.Fprintf(w, "%s is stopped.\n", log.Name)
		}
	}
}

func latency(d *durationpb.Duration) string {
	if d == nil {
		return ""
	}
	return fmt.Sprintf("%.1fms", d.AsDuration().Seconds()*1000)
}
