package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/process/files"
	"github.com/switchyard-log/switchyard/node"
)

func newMetadataCommand() *cobra.Command {
	return newGroup("metadata", "Back up and restore the metadata store", newBackupCommand(), newRestoreIDCommand(), newRestoreCommand(), newTakeArchivesCommand(), newPurgeArchivesCommand())
}

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the chains, the nodes and the access tokens",
		Long: `Save the chains, the nodes and the access tokens to a file. It holds no entries.

If a majority of the store's members is gone for good, restart nothing, and run this
with --store-lost. It saves what the running nodes know, and notes which logs still
work. It says how many can be restored with nothing lost: those that work, and whose
older segments the running nodes are sure to hold. With TLS, also give --as-node,
since a minority of the nodes soon refuses every access token.`,
		Example: `  switchyard metadata backup today.json.gz`,
		Args:    takes("FILE"),
	}
	// This saves what the running nodes know, so that logs which still work are restored whole; nothing was measured. It is off
	// because such a backup is wrong if the store comes back. Turn it on only when its majority is gone for good. See
	// journal/restore.md.
	storeLost := cmd.Flags().Bool("store-lost", false, "do without a majority of the metadata store")
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			file, err := c.BackupMetadata(ctx, *storeLost)
			if err != nil {
				return err
			}
			backup, err := metastore.ReadBackup(bytes.NewReader(file))
			if err != nil {
				return err
			}
			if err := files.Replace(args[0], file, 0o600); err != nil {
				return err
			}
			whole := 0
			for _, log := range backup.Logs {
				if log.Whole {
					whole++
				}
			}
			return flags.print(cmd, map[string]any{"logs": len(backup.Logs), "nodes": len(backup.Nodes), "whole": whole}, func(w io.Writer) {
				fmt.Fprintf(w, "saved %d logs and %d nodes in %s\n", len(backup.Logs), len(backup.Nodes), args[0])
				if *storeLost {
					fmt.Fprintf(w, "%d of the logs can be restored with nothing lost\n", whole)
				}
			})
		})
	}
	return cmd
}

func newRestoreIDCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "restore-id",
		Short: "Print a new ID for a restore",
		Long: `Print a random ID, to give to 'switchyard metadata restore' on every node. It needs no cluster.

A disk joins only the restore whose ID it was given, so a live disk stays out of a rehearsal.
Make a new ID for every restore and every rehearsal, and never write one into a script.`,
		Example: `  id=$(switchyard metadata restore-id)`,
		Args:    cobra.NoArgs,
		Run:     func(cmd *cobra.Command, _ []string) { fmt.Fprintln(cmd.OutOrStdout(), node.NewRestoreID()) },
	}
}

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore [FILE] --id ID --name NAME --dir DIR",
		Short: "Have a stopped node start again with a new metadata store",
		Long: `Have a stopped node start again in a new cluster, which rebuilds the logs from the
segments on its nodes and in their archives. That recovers what was appended after the
backup, and logs that were made after it. With no FILE it does without a backup, which
costs only the access tokens and the quotas.

  1. Stop every node. If the store is an etcd of your own, delete its keys under switchyard/.
  2. Make an ID with 'switchyard metadata restore-id'. Run this, with the same ID, FILE and
     flags, on each node and on each new machine that is to be an initial member.
  3. Start them all with the same --initial-members, which need not be the old ones.
  4. Do what 'switchyard status' says, and then retire the nodes that are gone.
  5. Unless this is a rehearsal, run 'switchyard metadata take-archives'.

A disk joins only the restore whose ID it was given, however late it comes. Without --id, a
disk that holds data can only be an initial member, and only with the embedded store.

A log goes on by itself once every node of the old cluster has answered from the disk that
it had, or all but one if no other's disk can be an older copy. Until then it is read-only.
If more are gone for good, nobody can tell how far the log got, so it waits for 'switchyard
log accept-loss'. A log that may have been deleted waits for 'switchyard log confirm', and so
does trimming. The backup's access tokens wait for 'switchyard access confirm'.

A restore goes on from one history, normally the cluster that all its disks last served. If the
disks, the backup or an archive show another, such as a rehearsal, it waits and names both.
Run it again with --from or --ignore. Nothing of the other history is deleted.

With --store-lost, the logs that 'backup --store-lost' found working go on without the nodes
that are gone. You thereby give your word that the old store has not had a majority since.`,
		Example: `  switchyard metadata restore today.json.gz --id $id --name a --dir /var/lib/switchyard
  switchyard metadata restore --id $id --name a --dir /var/lib/switchyard`,
		Args: cobra.MaximumNArgs(1),
	}
	var options node.RestoreOptions
	cmd.Flags().StringVar(&options.ID, "id", "", "the restore's `ID`, from 'switchyard metadata restore-id'")
	name := cmd.Flags().String("name", "", "the node's name")
	dir := cmd.Flags().String("dir", "", "the node's data `directory`")
	// This lets the logs that such a backup found working go on as they were; nothing was measured. It is off because only the
	// operator can know that the store has not come back since. Turn it on only then. See journal/restore.md.
	cmd.Flags().BoolVar(&options.StoreLost, "store-lost", false, "the old store has not had a majority since the backup")
	cmd.Flags().StringArrayVar(&options.Archives, "archive", nil, "take in every log that has segments at this `URL`, if no node remembers it; may be repeated")
	cmd.Flags().StringArrayVar(&options.WithoutArchives, "without-archive", nil, "do not wait for the archive at this `URL`, which is gone for good; may be repeated")
	cmd.Flags().StringArrayVar(&options.From, "from", nil, "go on from the history with this `ID`; repeat it for an ancestor of that which the restore asks about")
	cmd.Flags().StringArrayVar(&options.Ignore, "ignore", nil, "leave out the history with this `ID`, such as a rehearsal's; may be repeated")
	must(cmd.MarkFlagRequired("name"))
	must(cmd.MarkFlagRequired("dir"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cmd.Flags().Changed("id") && options.ID == "" {
			return withHelpHint(cmd, errors.New("--id is empty: make an ID with 'switchyard metadata restore-id'"))
		}
		from := "the segments alone"
		if len(args) > 0 {
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			options.Backup, from = file, args[0]+" and the segments"
		}
		if err := node.Restore(*name, *dir, options); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s will rebuild the logs from %s\n", *name, from)
		return nil
	}
	return cmd
}

// addLengthyFlags is [addClientFlags] for a command that visits every archived segment, and hears of no progress meanwhile.
func addLengthyFlags(cmd *cobra.Command) *clientFlags {
	flags := addClientFlags(cmd)
	flags.timeout = time.Hour
	cmd.Flags().Lookup("timeout").DefValue = flags.timeout.String()
	return flags
}

func newTakeArchivesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "take-archives",
		Short: "Let a restored cluster write and delete in its archives",
		Long: `Make this cluster the owner of its logs' segments in every archive.

A restored cluster reads its archives, but adds and deletes nothing there while the
cluster that it was restored from owns them. That makes a rehearsal harmless. Run this
once the old cluster is gone for good, and never in a rehearsal. Without --yes it only
says who owns what.

If it was run by mistake, stop that cluster and run it in the live one.

It also ends a dispute between two clusters that run on copies of the same disks. Stop
the cluster that is the copy, and run this in the other.

With --yes it also says that this cluster is no such copy. A cluster cannot tell that after
all its nodes were down together, and deletes nothing from its archives until it is told.`,
		Example: `  switchyard metadata take-archives --yes`,
		Args:    cobra.NoArgs,
	}
	from := cmd.Flags().String("from", "", "the `ID` of the cluster that is gone, if several own segments")
	confirm := addConfirmation(cmd, "the cluster that owns them is gone for good")
	flags := addLengthyFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			if err := c.TakeArchives(ctx, *from, confirm.options()...); err != nil {
				return explainUnconfirmed(err)
			}
			done := "no other cluster owns any archived segment"
			if *from != "" {
				done = fmt.Sprintf("cluster %s owns no archived segment", *from)
			}
			return flags.print(cmd, map[string]any{"taken": true}, func(w io.Writer) { fmt.Fprintln(w, done) })
		})
	}
	return cmd
}

func newConfirmLogCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "confirm LOG",
		Short: "Say that a restored log is wanted, and that its policy is right",
		Long: `Say that a restored log is wanted, and that its policy and its cursors are right.

A restore disables a log that may have been deleted. It also pauses all trimming of every
log, since cursors and the last change to a policy may have been lost with missing machines.
This enables a log that is disabled. For any other it ends the pause: first check the cursors
and the policy, because trimming resumes at once.`,
		Example: `  switchyard log confirm orders`,
		Args:    takes("LOG"),
	}
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			if err := c.Log(args[0]).Confirm(ctx); err != nil {
				return err
			}
			return flags.print(cmd, map[string]any{"confirmed": args[0]}, func(w io.Writer) { fmt.Fprintln(w, "confirmed", args[0]) })
		})
	}
	return cmd
}
