package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/metastore"
	"github.com/switchyard-log/switchyard/node"
)

func newMetadataCommand() *cobra.Command {
	return newGroup("metadata", "Back up and restore the metadata store", newBackupCommand(), newRestoreCommand())
}

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the chains, the nodes and the access tokens",
		Long: `Save the chains, the nodes and the access tokens to a file. It holds no entries.

If a majority of the store's members is gone for good, restart nothing, and run this
with --store-lost. It saves what the running nodes know, and notes which logs still
work. Those can be restored with nothing lost.`,
		Example: `  switchyard metadata backup today.json.gz`,
		Args:    takes("FILE"),
	}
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
			if err := renameio.WriteFile(args[0], file, 0o600); err != nil {
				return err
			}
			whole := 0
			for _, log := range backup.Logs {
				if log.Last {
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

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FILE --name NAME --dir FOLDER",
		Short: "Have a stopped node start again from a backup",
		Long: `Have a stopped node start again in a new cluster, whose metadata store begins as the
backup. The node keeps its segments.

  1. Stop every node.
  2. Run this on each, and on each new machine that is to be a founder.
  3. Start them all with the same --founders, which need not be the old ones.
  4. Retire the nodes that are gone.

A log may have gone on after the backup, so it takes no appends until you delete it,
or give up what followed with 'switchyard log accept-loss'. It then goes on far beyond
any position that it can have given out. Logs made after the backup are gone, and
access tokens revoked after it work again.

With --store-lost, the logs that 'backup --store-lost' found working go on with nothing
lost. You thereby give your word that the old store has not had a majority since.`,
		Example: `  switchyard metadata restore today.json.gz --name a --dir /var/lib/switchyard`,
		Args:    takes("FILE"),
	}
	name := cmd.Flags().String("name", "", "the node's name")
	dir := cmd.Flags().String("dir", "", "the node's data `folder`")
	storeLost := cmd.Flags().Bool("store-lost", false, "the old store has not had a majority since the backup")
	must(cmd.MarkFlagRequired("name"))
	must(cmd.MarkFlagRequired("dir"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer file.Close()
		halted, err := node.Restore(*name, *dir, file, *storeLost)
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s will start from %s\n", *name, args[0])
		if len(halted) > 0 {
			fmt.Fprintln(cmd.OutOrStdout(), "these logs will wait for 'switchyard log accept-loss':", strings.Join(halted, ", "))
		}
		return nil
	}
	return cmd
}
