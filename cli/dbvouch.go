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
		Short: "After an accepted loss, go on from a replica whose state no other can confirm",
		Long: `After an accepted loss, go on from a replica whose state no other can confirm. It works
for any database that is built on package replica.

Replicas wait for this if one holds commands that the log has lost, but is alone, is too
far ahead of the others to compare states, or is in a tie. They also wait for a replica
that is not heard: start that one if you can. Those that wait log the names and positions.
Choose the furthest, unless you doubt it: all take its state, and what only replicas
further on hold is lost.`,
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
