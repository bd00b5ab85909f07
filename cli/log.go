package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/serve/apijson"
)

func newLogCommand() *cobra.Command {
	return newGroup("log", "Create, list, describe, configure, copy and delete logs",
		newLogCreateCommand(), newLogListCommand(), newLogDescribeCommand(), newLogPolicyCommand(), newLogResetFenceCommand(), newLogStopCommand(),
		newLogCopyCommand(), newLogPromoteCommand(), newLogBackupCommand(), newLogRestoreCommand(),
		newLogDeleteCommand(), newAcceptLossCommand(), newConfirmLogCommand())
}

func newLogCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create LOG",
		Short: "Create a log",
		Long: `Create a log, and return once it takes appends. By default it uses the quorum
protocol with three replicas, and its segments roll at 512 MiB.`,
		Example: `  switchyard log create orders
  switchyard log create config --protocol etcd
  switchyard log create ledger --replicas 5 --segment-bytes 64MiB`,
		Args:              takes("LOG"),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	layout := addLayoutFlags(cmd, "protocol")
	confirm := addConfirmation(cmd, "accept the risk of --replicas 1")
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			if err := c.CreateLog(ctx, args[0], layout, confirm.options()...); err != nil {
				return explainUnconfirmed(err)
			}
			return flags.print(cmd, map[string]any{"created": args[0]}, func(w io.Writer) {
				fmt.Fprintln(w, "created", args[0])
			})
		})
	}
	return cmd
}

func newLogListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the logs",
		Example: `  switchyard log list
  switchyard log list --json | jq -r '.logs[].name'`,
		Args:              takes(),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags := addClientFlags(cmd)
	request := new(api.ListLogsRequest)
	cmd.Flags().StringVar(&request.Prefix, "prefix", "", "list only the logs whose names start with this")
	cmd.Flags().StringVar(&request.After, "after", "", "list only the logs whose names sort after this")
	cmd.Flags().Uint32Var(&request.Limit, "limit", 0, "list at most this many logs (default: all)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			page, err := c.ListLogsPage(ctx, request)
			if err != nil {
				return err
			}
			result := map[string]any{"logs": apijson.List(page.Logs)}
			if request.Limit > 0 {
				result["more_logs"] = page.MoreLogs
			}
			return flags.print(cmd, result, func(w io.Writer) {
				if printLogs(w, page.Logs); page.MoreLogs {
					fmt.Fprintf(w, "There are more: go on with --after %s\n", page.Logs[len(page.Logs)-1].Name)
				}
			})
		})
	}
	return cmd
}

func protocolOf(log *api.LogSummary) string {
	if log.SwappingTo != "" {
		return log.Protocol + " -> " + log.SwappingTo
	}
	return log.Protocol
}

func printLogs(w io.Writer, logs []*api.LogSummary) {
	row(w, "LOG", "PROTOCOL", "SEQUENCER", "TRIM POINT", "SEGMENTS", "SEALED")
	for _, log := range logs {
		row(w, log.Name, protocolOf(log), log.Sequencer, log.TrimPoint, log.Segments, humanize.IBytes(log.SealedBytes))
	}
}

func newLogDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "delete LOG",
		Short: "Delete a log and all its entries, for good",
		Long: `Delete a log and all its entries, archived ones too. Without --yes it only says
what would be lost, and fails.

The nodes remove the log's files within seconds. An archive keeps its segments for a
day more, and the etcd protocol may keep their bytes in etcd's own files.`,
		Example: `  switchyard log delete orders
  switchyard log delete orders --yes`,
		Args: takes("LOG"),
	}
	confirm := addConfirmation(cmd, "do it")
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			if !confirm.yes {
				return explainUnconfirmed(c.Do(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
					_, err := api.NewAdminClient(conn).DeleteLog(ctx, &api.DeleteLogRequest{Log: args[0]})
					return err
				}))
			}
			if err := c.DeleteLog(ctx, args[0]); err != nil {
				return err
			}
			return flags.print(cmd, map[string]any{"deleted": args[0]}, func(w io.Writer) {
				fmt.Fprintln(w, "deleted", args[0])
			})
		})
	}
	return cmd
}
