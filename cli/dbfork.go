package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/replica"
)

func newDBForkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fork LOG",
		Short: "Prepare the config database in a forked, restored or promoted log",
		Long: `Prepare the config database in a log that 'switchyard log copy', 'log restore' or 'log
promote' has made. No replica starts on that log until then.

It copies the two newest snapshots from at or below the fork into the new database's
store. It then raises the revision beyond all that the old database can have given out,
so that every watcher lists again, takes the old replicas off the list of members, and
does 'switchyard db upgrade'. A log that begins at position 0, and has lost no entries,
needs no snapshot.

If the database has already run in this log, give only --snapshots, with the store that
it has used here. Every key is kept, and its replicas may be running.

With --custom the database is another state machine on package replica. The command
copies its snapshots in the same way, appends nothing, and lets its replicas start.`,
		Example: "  switchyard db fork config --from-snapshots s3://east/config --snapshots s3://west/config",
		Args:    takes("LOG"),
	}
	oldURL := cmd.Flags().String("from-snapshots", "", "the s3:// or file:// `URL` of the old database's snapshots, which are only read")
	newURL := cmd.Flags().String("snapshots", "", "an s3:// or file:// `URL` for the new database's snapshots, which is empty unless it has already run")
	without := cmd.Flags().Bool("without-snapshot", false, "go on though the log has lost entries, and give up whatever only the old database's snapshots hold")
	custom := cmd.Flags().Bool("custom", false, "fork a state machine of your own, and not the config database")
	cmd.MarkFlagsMutuallyExclusive("snapshots", "without-snapshot")
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *oldURL != "" && *newURL == "" {
			return errors.New("--from-snapshots needs --snapshots, the store that they are copied to")
		}
		c, err := flags.dial()
		if err != nil {
			return err
		}
		defer c.Close()
		log := c.Log(args[0])
		err = flags.bounded(cmd, func(ctx context.Context) error {
			bounds, err := log.Bounds(ctx)
			switch {
			case err != nil || *newURL != "":
				return err
			case bounds.TrimPoint > 0:
				return fmt.Errorf("log %q begins at position %d, so it needs a snapshot: give --from-snapshots and --snapshots, or only --snapshots if the database has already run in this log", args[0], bounds.TrimPoint)
			case bounds.LostTo > 0 && !*without:
				return fmt.Errorf("log %q has lost entries before position %d, whose writes a snapshot may hold: give --from-snapshots and --snapshots, or --without-snapshot if there is none", args[0], bounds.LostTo)
			}
			return nil
		})
		fork, done := configdb.Fork, "the revision is raised"
		if *custom {
			fork, done = replica.Fork, "the database is forked"
		} else if err == nil {
			err = configdb.CheckLog(cmd.Context(), log)
		}
		var position uint64
		if err == nil && *newURL != "" {
			from, errFrom := blob.Open(cmd.Context(), cmp.Or(*oldURL, *newURL))
			to, errTo := blob.Open(cmd.Context(), *newURL)
			if err = cmp.Or(errFrom, errTo); err == nil { // A large snapshot takes longer than --timeout.
				position, err = replica.Inherit(cmd.Context(), log, from, to)
			}
		}
		if err == nil {
			err = flags.bounded(cmd, func(ctx context.Context) error { return fork(ctx, log) })
		}
		if err != nil {
			return err
		}
		return flags.print(cmd, map[string]any{"forked": args[0], "snapshot": position}, func(w io.Writer) {
			fmt.Fprintf(w, "%s; start the replicas, which replay the log from position %d\n", done, position)
		})
	}
	return cmd
}
