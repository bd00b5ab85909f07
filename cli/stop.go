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

func newLogStopCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "stop LOG",
		Short: "Make a log refuse every append",
		Long: `Make a log refuse every append with FENCED, until 'switchyard log reset-fence'. The
log can still be read, copied and trimmed.

'switchyard log promote' does this to a standby's source. Use this command on a source
that was taken for lost, and has returned. Name the log that has taken its place as its
--heir, so that its other standbys are refused.`,
		Example: `  switchyard log stop orders --yes
  switchyard log stop orders --heir 5f0c3a9e1b7d4c28/orders --yes`,
		Args: takes("LOG"),
	}
	confirm := addConfirmation(cmd, "shut every writer out")
	named := cmd.Flags().String("heir", "", "the log that has taken this one's place, as `CLUSTER/LOG` with its cluster's ID")
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var heir *api.Heir
		if cluster, log, ok := strings.Cut(*named, "/"); ok {
			heir = &api.Heir{ClusterId: cluster, Log: log}
		} else if cmd.Flags().Changed("heir") {
			return fmt.Errorf("--heir takes CLUSTER/LOG, as 'switchyard log promote --source-lost' prints it, and not %q", *named)
		}
		if !confirm.yes {
			return fmt.Errorf("this shuts out every writer of log %q; to do it, add --yes", args[0])
		}
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			tail, err := c.Log(args[0]).StopFor(ctx, heir)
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

// describeHeir names the log that takes a stopped log's place.
func describeHeir(h *api.Heir) string { return fmt.Sprintf("%s in cluster %s", h.Log, h.ClusterId) }
