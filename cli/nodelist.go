package cli

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/serve/apijson"
)

func newNodeListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the nodes, as one of them sees them",
		Example: `  switchyard node list
  switchyard node list --json | jq -r '.nodes[] | select(.state != "up") | .name'`,
		Args:              takes(),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			status, err := c.Status(ctx)
			if err != nil {
				return err
			}
			result := map[string]any{"nodes": apijson.List(status.Nodes), "metadata_leader": status.MetadataLeader}
			return flags.print(cmd, result, func(w io.Writer) { printNodes(w, status) })
		})
	}
	return cmd
}
