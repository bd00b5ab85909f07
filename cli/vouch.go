package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/client"
)

func newVouchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "vouch NAME",
		Short: "Give your word that a node's data directory is not an older copy",
		Long: `A node that has restarted votes only once the others have vouched for its data directory.
When the one that could is gone, 'switchyard status' says so, and you can vouch instead.

Do so only if the data directory is as the node left it: not put back from a snapshot or a
backup. If it is older, acknowledged entries may be lost and their positions reused.

If the node has a new address, you also give your word that its old machine is off, and stays off.
If that machine still runs, the two may acknowledge different entries at one position.`,
		Example: `  switchyard node vouch n1`,
		Args:    takes("NAME"),
	}
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			if err := c.VouchNode(ctx, args[0]); err != nil {
				return err
			}
			return flags.print(cmd, map[string]any{"vouched": args[0]}, func(w io.Writer) { fmt.Fprintln(w, "vouched for", args[0]) })
		})
	}
	return cmd
}
