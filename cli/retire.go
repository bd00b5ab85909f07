package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/api"
)

func newRetireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retire NAME",
		Short: "Move everything off a node, live or dead, and remove it",
		Long: `Move everything off a node, live or dead, and remove it from the cluster. The
cluster does the work, so this command may be interrupted and repeated. With --wait
it shows what is left and why any of it is stuck, and succeeds once the machine is
safe to remove and the cluster could lose any one of the others. If too few nodes
remain for that, it fails at once. Nothing moves the files that 'log accept-loss' has
saved under given-up/ in its data directory: copy those yourself.`,
		Example: `  switchyard node retire n4 --wait
  switchyard node retire n4 --cancel`,
		Args:              takes("NAME"),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	wait := cmd.Flags().Bool("wait", false, "show progress until the machine is safe to remove")
	cancel := cmd.Flags().Bool("cancel", false, "put a node that is still retiring back into service")
	cmd.MarkFlagsMutuallyExclusive("wait", "cancel")
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := flags.dial()
		if err != nil {
			return err
		}
		defer c.Close()
		name := args[0]
		err = flags.bounded(cmd, func(ctx context.Context) error {
			if *cancel {
				return c.CancelRetirement(ctx, name)
			}
			return c.RetireNode(ctx, name)
		})
		switch {
		case err != nil:
			return err
		case *cancel:
			return flags.print(cmd, map[string]any{"serving": name}, func(w io.Writer) { fmt.Fprintln(w, name, "is in service") })
		case !*wait:
			return flags.print(cmd, map[string]any{"retiring": name}, func(w io.Writer) {
				fmt.Fprintln(w, name, "is retiring; repeat this with --wait to learn when the machine is safe to remove")
			})
		}
		return flags.await(cmd, name+" has retired: the machine is safe to remove", func(ctx context.Context) (*api.Progress, error) {
			return c.Retirement(ctx, name)
		})
	}
	return cmd
}
