package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/replica"
)

func newDBSnapshotsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "snapshots LOG --snapshots URL",
		Short: "After a restore, say whether a database goes on from another cluster's snapshots",
		Long: `After a restore, say whether a database goes on from another cluster's snapshots. It works
for any database that is built on package replica.

Replicas stop if they find snapshots of a cluster that the restored one knows nothing of.
That cluster may have been a rehearsal. Or it was the live one, restored after the backup
was made and then lost with all its disks. Only you can tell, by when the snapshots were
written.

Without --use or --ignore this lists the other clusters' snapshots. Either flag takes the
position of one snapshot, and holds for all that its cluster has written. Nothing is
deleted. Once the database has written a snapshot of its own, it is too late for --use.`,
		Example: `  switchyard db snapshots config --snapshots s3://bucket/config
  switchyard db snapshots config --snapshots s3://bucket/config --use 5200`,
		Args: takes("LOG"),
	}
	location := cmd.Flags().String("snapshots", "", "the s3:// or file:// `URL` of the replicas' snapshots; for a replica with --dir, that directory")
	use := cmd.Flags().Uint64("use", 0, "go on from the cluster that wrote the snapshot at this `position`")
	ignore := cmd.Flags().Uint64("ignore", 0, "go on without the cluster that wrote the snapshot at this `position`")
	must(cmd.MarkFlagRequired("snapshots"))
	cmd.MarkFlagsMutuallyExclusive("use", "ignore")
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		store, err := blob.Open(cmd.Context(), *location)
		if err != nil {
			return err
		}
		return flags.call(cmd, func(ctx context.Context, c *client.Client) (err error) {
			log := c.Log(args[0])
			if cmd.Flags().Changed("use") {
				err = replica.PlaceOrigin(ctx, log, store, *use, replica.Chosen)
			} else if cmd.Flags().Changed("ignore") {
				err = replica.PlaceOrigin(ctx, log, store, *ignore, replica.Ignored)
			}
			if err != nil {
				return err
			}
			origins, err := replica.Origins(ctx, log, store)
			if err != nil {
				return err
			}
			return flags.print(cmd, map[string]any{"origins": append([]replica.Origin{}, origins...)}, func(w io.Writer) {
				if len(origins) == 0 {
					fmt.Fprintln(w, "the store has no snapshots of another cluster")
				}
				for _, origin := range origins {
					fmt.Fprintf(w, "%s: another cluster's snapshots at positions %v\n", origin.Standing, origin.Snapshots)
				}
			})
		})
	}
	return cmd
}
