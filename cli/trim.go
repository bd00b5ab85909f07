package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

func newTrimCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "trim LOG --before POSITION",
		Short: "Discard the entries before a position",
		Long: `Discard the entries before a position. No read returns them again. If a cursor holds
the trim back, the rest of it follows as the cursor moves, unless --cancel withdraws it
first.

A trim does not erase the entries' bytes at once, since disks give up only whole
segments. A segment goes once all its entries are trimmed. The open segment must end
first, which it does within ten minutes once half of it is trimmed, or at once if you
run 'switchyard swap'. An archive keeps a segment for a day more, and the etcd protocol
may keep its bytes in etcd's own files.`,
		Example: `  switchyard trim orders --before 1000000
  switchyard trim orders --cancel`,
		Args: takes("LOG"),
	}
	before := cmd.Flags().Uint64("before", 0, "the first `position` to keep")
	cancel := cmd.Flags().Bool("cancel", false, "withdraw what cursors still hold back of earlier trims")
	cmd.MarkFlagsOneRequired("before", "cancel")
	cmd.MarkFlagsMutuallyExclusive("before", "cancel")
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) (err error) {
			var trimPoint uint64
			if *cancel {
				trimPoint, err = c.Log(args[0]).CancelTrim(ctx)
			} else {
				trimPoint, err = c.Log(args[0]).Trim(ctx, *before)
			}
			if err != nil {
				return err
			}
			return flags.print(cmd, &api.TrimResponse{TrimPoint: trimPoint}, func(w io.Writer) {
				fmt.Fprintf(w, "%s now starts at %d\n", args[0], trimPoint)
				if trimPoint < *before {
					fmt.Fprintf(w, "a cursor holds back the rest; see 'switchyard chain %s', or withdraw it with 'switchyard trim %[1]s --cancel'\n", args[0])
				}
			})
		})
	}
	return cmd
}
