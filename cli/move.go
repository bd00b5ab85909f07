package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/client"
)

func newMigrateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "migrate LOG --to PROTOCOL",
		Short: "Move a whole log to a protocol, its history too",
		Long: `Swap a log to a protocol, and move its older segments there too, so that the
protocol it leaves can be switched off. Archived segments stay where they are.
Readers and writers do not notice.

A log has one move at a time. This takes the place of any earlier migration or
archiving, and fails if a later one, or a swap, keeps it from finishing.`,
		Example: `  switchyard migrate orders --to quorum`,
		Args:    takes("LOG"),
	}
	to := cmd.Flags().String("to", "", "the `name` of the protocol")
	must(cmd.RegisterFlagCompletionFunc("to", completeProtocol))
	confirm := addConfirmation(cmd, "for a log with one replica, accept that its history is left with one copy")
	runMove(cmd, func(ctx context.Context, log *client.Log) (string, error) {
		return fmt.Sprintf("%s is on %s", log.Name(), *to), explainUnconfirmed(log.Migrate(ctx, *to, confirm.options()...))
	})
	return cmd
}

func newArchiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "archive LOG --before POSITION --to URL",
		Short: "Move sealed segments to S3-compatible storage or a directory",
		Long: `Move the segments that lie wholly before a position to an archive, and free the
disks that held them. Readers do not notice. To archive by age, see 'log policy'.

Every node must be able to reach the URL: a directory has to be shared, and nodes take
credentials for S3 from where the AWS SDK looks for them.

Without --mirror the archive holds the only copy, which for a directory needs --yes. With it, a read
takes either copy, and damage to one is repaired from the other. Segments that are
archived already are copied again, so this also adds a mirror to them, or replaces one.

A log has one move at a time. This takes the place of any earlier migration or
archiving, and fails if a later one keeps it from finishing.`,
		Example: `  switchyard archive orders --before 1000000 --to s3://bucket/orders
  switchyard archive orders --to 's3://bucket/orders?endpoint=http://minio:9000'
  switchyard archive orders --to file:///mnt/shared/archive --mirror s3://bucket/orders`,
		Args: takes("LOG"),
	}
	to := cmd.Flags().String("to", "", "the s3:// or file:// `URL` of the archive")
	mirror := cmd.Flags().String("mirror", "", "a second `URL`, for another copy")
	before := cmd.Flags().Uint64("before", 0, "the first `position` that must stay (default the tail)")
	confirm := addConfirmation(cmd, "without --mirror, accept that a directory holds the only copy, or that segments which have a mirror lose it")
	runMove(cmd, func(ctx context.Context, log *client.Log) (_ string, err error) {
		if !cmd.Flags().Changed("before") {
			if *before, err = log.Tail(ctx); err != nil {
				return "", err
			}
		}
		end, err := log.ArchiveMirrored(ctx, *before, *to, *mirror, confirm.options()...)
		done := fmt.Sprintf("%s is archived before %d", log.Name(), end)
		if end < *before {
			done += ", where the last whole segment ends"
		}
		if *mirror == "" {
			done += "; the archive holds the only copy, and --mirror would keep a second"
		}
		return done, explainUnconfirmed(err)
	})
	return cmd
}

// runMove has cmd start a move, which says what to print when it is done, and wait for it.
func runMove(cmd *cobra.Command, start func(context.Context, *client.Log) (done string, err error)) {
	cancel := cmd.Flags().Bool("cancel", false, "stop the log's migration or archiving; what has moved stays where it is")
	cmd.MarkFlagsOneRequired("to", "cancel")
	cmd.MarkFlagsMutuallyExclusive("to", "cancel")
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := flags.dial()
		if err != nil {
			return err
		}
		defer c.Close()
		log := c.Log(args[0]) // It remembers which move is this command's.
		var done string
		err = flags.bounded(cmd, func(ctx context.Context) (err error) {
			if *cancel {
				return log.CancelMove(ctx)
			}
			done, err = start(ctx, log)
			return err
		})
		if err != nil {
			return err
		}
		if *cancel {
			return flags.print(cmd, map[string]any{"cancelled": args[0]}, func(w io.Writer) { fmt.Fprintln(w, "cancelled") })
		}
		return flags.await(cmd, done, log.Moving)
	}
}
