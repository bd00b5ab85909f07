package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/client"
)

func newPurgeArchivesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "purge-archives",
		Short: "Free the space of trimmed and deleted segments in archives at once",
		Long: `Delete now the archived segments that have been trimmed, deleted or moved elsewhere.

They otherwise stay for the nodes' --archive-delete-after, which is a day by default. If
two clusters run on copies of the same disks, that gives the one that still needs a
segment the time to object. Without --yes this only says how many segments are waiting.`,
		Example: `  switchyard metadata purge-archives --yes`,
		Args:    cobra.NoArgs,
	}
	confirm := addConfirmation(cmd, "no other cluster needs those segments")
	flags := addLengthyFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			if err := c.PurgeArchives(ctx, confirm.options()...); err != nil {
				return explainUnconfirmed(err)
			}
			return flags.print(cmd, map[string]any{"purged": true}, func(w io.Writer) { fmt.Fprintln(w, "no segment waits to be deleted from an archive") })
		})
	}
	return cmd
}
