package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

func newSwapCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "swap LOG --to PROTOCOL",
		Short: "Move a log to another protocol or other nodes, while it takes writes",
		Long: `Seal a log's open segment and open the next, and return once that takes appends.
Whatever the flags leave out stays as it is. Appends wait through the swap, and
none is lost. The cluster finishes a swap even if this command is interrupted.

With more --replicas, the older segments get more copies too, in the background. With
fewer they keep theirs, unless --yes is given.`,
		Example: `  switchyard swap orders --to quorum
  switchyard swap orders --to striped --stripes 4
  switchyard swap orders --commit witnessed
  switchyard swap orders --nodes n4,n5,n1   # n4 becomes the sequencer
  switchyard swap orders --nodes n4,n5,n1 --pin   # and the log stays there`,
		Args: takes("LOG"),
	}
	layout := addLayoutFlags(cmd, "to")
	confirm := addConfirmation(cmd, "accept the risk of a protocol that cannot carry the load; with --replicas 3, delete the older segments' other copies")
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			segment, err := c.Log(args[0]).Swap(ctx, layout, confirm.options()...)
			if err != nil {
				return explainUnconfirmed(err)
			}
			return flags.print(cmd, &api.SwapResponse{Segment: segment}, func(w io.Writer) {
				fmt.Fprintf(w, "%s uses %s from position %d, with sequencer %s", args[0], segment.GetProtocol(), segment.GetStart(), segment.GetSequencer())
				if nodes := segment.GetNodes(); len(nodes) > 0 {
					fmt.Fprint(w, " and nodes ", strings.Join(nodes, ","))
				}
				fmt.Fprintln(w)
				if layout.Replicas == 3 && !confirm.yes {
					fmt.Fprintln(cmd.ErrOrStderr(), "Any older segments with five copies keep them. To delete two of each, repeat the command with --yes.")
				}
			})
		})
	}
	return cmd
}
