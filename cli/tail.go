package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/client"
)

func newTailCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "tail LOG",
		Short: "Print a log's first unwritten position",
		Long: `Print a log's tail, the first unwritten position. It covers every append that was
acknowledged before the command began. To watch entries arrive, use 'read --follow'.`,
		Example: `  switchyard tail orders
  switchyard tail orders --json   # with the trim point, the fence, and an epoch for a writer`,
		Args: takes("LOG"),
	}
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			bounds, err := c.Log(args[0]).Bounds(ctx)
			if err != nil {
				return err
			}
			return flags.print(cmd, bounds, func(w io.Writer) { fmt.Fprintln(w, bounds.Tail) })
		})
	}
	return cmd
}
