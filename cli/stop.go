package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/client"
)

func newLogStopCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "stop LOG",
		Short: "Make a log refuse every append",
		Long: `Make a log refuse every append with FENCED, until 'switchyard log reset-fence'. The
log can still be read, copied and trimmed.

'switchyard log promote' does this to a standby's source. Use this command on a source
that was taken for lost, and has returned.`,
		Example: "  switchyard log stop orders --yes",
		Args:    takes("LOG"),
	}
	confirm := addConfirmation(cmd, "shut every writer out")
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !confirm.yes {
			return fmt.Errorf("this shuts out every writer of log %q; to do it, add --yes", args[0])
		}
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			tail, err := c.Log(args[0]).Stop(ctx)
			if err != nil {
				return err
			}
			return flags.print(cmd, map[string]any{"stopped": args[0], "tail": tail}, func(w io.Writer) {
				fmt.Fprintf(w, "%s is stopped at position %d\n", args[0], tail)
			})
		})
	}
	return cmd
}
