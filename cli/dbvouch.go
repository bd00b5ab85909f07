package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/replica"
)

func newDBVouchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "vouch LOG REPLICA",
		Short: "After an accepted loss, choose the replica whose state the database goes on from",
		Long: `After an accepted loss, choose the replica whose state the database goes on from. It works
for any database that is built on package replica.

The replicas wait for this unless they can get past the lost entries with nothing given up.
They cannot know of every replica that holds lost commands, so first start all that you can.
'switchyard db status' then lists them. Choose the furthest, unless you doubt it: all take
its state, and the lost commands that it lacks are given up.`,
		Example: `  switchyard db vouch config db1/10.0.0.9:2379`,
		Args:    takes("LOG", "REPLICA"),
	}
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			if err := replica.Vouch(ctx, c.Log(args[0]), args[1]); err != nil {
				return err
			}
			return flags.print(cmd, map[string]any{"vouched": args[1]}, func(w io.Writer) {
				fmt.Fprintf(w, "%s saves its state, and the other replicas then take it\n", args[1])
			})
		})
	}
	return cmd
}
