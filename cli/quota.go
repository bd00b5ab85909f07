package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

func newQuotaCommand() *cobra.Command {
	return newGroup("quota", "Limit what a log or a tenant appends and stores", newQuotaSetCommand(), newQuotaListCommand(), newQuotaDeleteCommand())
}

func newQuotaSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set LOGS",
		Short: "Create or change a quota",
		Long: `Create or change a quota. LOGS is a log's name, or PREFIX* for all the logs with
that prefix together. A limit that no flag names stays as it is, and 0 removes one.

Stored bytes are those of one copy on a disk, and not only the entries' own. Each
batch takes at least 4 KiB, so small appends made one at a time count that much.

Beyond a quota, appends to its logs are refused, and clients retry them. Nothing
is trimmed. This takes an access token that grants cluster.`,
		Example: `  switchyard quota set 'acme-*' --bytes-per-second 10MiB --stored-bytes 500GiB
  switchyard quota set acme-audit --stored-bytes 20GiB`,
		Args: takes("LOGS"),
	}
	var rate, stored byteSize
	cmd.Flags().Var(&rate, "bytes-per-second", "how much may be appended each second")
	cmd.Flags().Var(&stored, "stored-bytes", "how much space one copy of the logs may take")
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var limits []client.QuotaLimit
		if cmd.Flags().Changed("bytes-per-second") {
			limits = append(limits, client.BytesPerSecond(uint64(rate)))
		}
		if cmd.Flags().Changed("stored-bytes") {
			limits = append(limits, client.StoredBytes(uint64(stored)))
		}
		if len(limits) == 0 {
			return withHelpHint(cmd, errors.New("give --bytes-per-second, --stored-bytes or both"))
		}
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			quota, err := c.SetQuota(ctx, args[0], limits...)
			if err != nil {
				return err
			}
			return flags.print(cmd, quota, func(w io.Writer) { printQuotas(w, quota) })
		})
	}
	return cmd
}

func newQuotaListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list",
		Short:   "List the quotas, and what their logs use",
		Example: `  switchyard quota list --json`,
		Args:    takes(),
	}
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			quotas, err := c.Quotas(ctx)
			if err != nil {
				return err
			}
			return flags.print(cmd, &api.ListQuotasResponse{Quotas: quotas}, func(w io.Writer) { printQuotas(w, quotas...) })
		})
	}
	return cmd
}

func printQuotas(w io.Writer, quotas ...*api.Quota) {
	limit := func(bytes uint64, unit string) string {
		if bytes == 0 {
			return ""
		}
		return humanize.IBytes(bytes) + unit
	}
	row(w, "QUOTA", "LOGS", "RATE", "RATE LIMIT", "STORED", "STORED LIMIT")
	for _, q := range quotas {
		row(w, q.Logs, q.LogCount, humanize.IBytes(q.UsedBytesPerSecond)+"/s", limit(q.BytesPerSecond, "/s"), humanize.IBytes(q.UsedStoredBytes), limit(q.StoredBytes, ""))
	}
}

func newQuotaDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "delete LOGS",
		Short:   "Delete a quota, if it exists",
		Example: `  switchyard quota delete 'acme-*'`,
		Args:    takes("LOGS"),
	}
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			if err := c.DeleteQuota(ctx, args[0]); err != nil {
				return err
			}
			return flags.print(cmd, map[string]any{"deleted": args[0]}, func(w io.Writer) { fmt.Fprintln(w, "deleted quota", args[0]) })
		})
	}
	return cmd
}
