package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
)

var errOlderBuildAnswered = errors.New("the node that answered runs an older build: upgrade every node first")

func newUpgradeCommand() *cobra.Command {
	return newGroup("upgrade", "Finish an upgrade of the nodes", newConfirmUpgradeCommand())
}

func newConfirmUpgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "confirm",
		Short: "Raise the cluster version, after which no node can go back",
		Long: `Raise the cluster version once every node runs the new build.

Until then the nodes use only formats and messages that the older build understands, so
any of them can go back to it, and the fixes that need a new format are not in effect.
Afterwards older builds are refused, as peers and on the nodes' disks.

Every log then gets the default commit rule, fast. To keep a log on witnessed, first run
'switchyard swap LOG --commit witnessed', once every node has the new build.

Every node must be up or retired. Without --yes this only says what would happen.`,
		Example: `  switchyard upgrade confirm --yes`,
		Args:    cobra.NoArgs,
	}
	confirm := addConfirmation(cmd, "no node will have to go back to an older build")
	keepFast := cmd.Flags().StringSlice("keep-fast", nil, "`logs` that are to keep the fast commit rule, which only nodes of 94f429be would take from them")
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			// A node of an older build would only say that it lacks the call.
			if status, err := c.Status(ctx); err != nil {
				return err
			} else if status.ClusterVersion == 0 && len(status.Nodes) > 0 {
				return errOlderBuildAnswered
			}
			reached, err := c.ConfirmUpgradeKeepingFast(ctx, *keepFast, confirm.options()...)
			if err != nil {
				return explainUnconfirmed(err)
			} else if version.Version(reached) < version.Newest { // The newest version that it knows has been reached already.
				return errOlderBuildAnswered
			}
			return flags.print(cmd, map[string]any{"cluster_version": reached}, func(w io.Writer) { fmt.Fprintln(w, "the cluster version is", reached) })
		})
	}
	return cmd
}
