package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

func newLogResetFenceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reset-fence LOG",
		Short: "Begin a new generation of a log's fence",
		Long: `Begin a new generation of a log's fence, for when a mistake has raised it too far.
Every writer of an earlier generation is shut out, however high its fence. A leader
goes on by taking over again, with the generation that a tail check now gives.

Appends that name neither a fence nor a generation land again while the fence is 0.
So this also lets a stopped log go on, and forget its heir. If a standby has been
promoted in its place, the two logs then differ from there on.`,
		Example: "  switchyard log reset-fence ledger --yes",
		Args:    takes("LOG"),
	}
	fence := cmd.Flags().Uint64("fence", 0, "the `value` with which the new generation starts")
	yes := cmd.Flags().Bool("yes", false, "shut the present writers out")
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			log := c.Log(args[0])
			now, err := log.Bounds(ctx)
			if err != nil {
				return err
			} else if !*yes {
				return fmt.Errorf("this ends generation %d, whose fence is %d, and shuts out all its writers; to do it, add --yes", now.Generation, now.Fence)
			}
			generation, err := log.ResetFence(ctx, now.Generation, *fence)
			if err != nil {
				return err
			}
			return flags.print(cmd, &api.ResetFenceResponse{Generation: generation}, func(w io.Writer) {
				fmt.Fprintf(w, "the fence of %s is now in generation %d\n", args[0], generation)
			})
		})
	}
	return cmd
}
