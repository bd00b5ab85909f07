package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb"
)

func newDBBumpCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bump-revision LOG --imported REVISION",
		Short: "After a config database has lost its import or its fork, take it beyond its old revisions",
		Long: `After a config database has lost its import or its fork, take it beyond its old revisions.

A loss or a skip makes the revision jump beyond all that were given out. But if the
database was empty before the entries that are left out, those may have held an import,
and nothing else records its revision. So the replicas answer nothing until you give it.

Give the revision that 'switchyard db import' printed, or any higher one, such as the
highest that a client has seen. That also does 'switchyard db upgrade', so upgrade
every replica first. Give 0 if nothing was imported. Without --yes nothing changes.

The replicas also ask if those entries may have held a 'switchyard db fork', and at
version 3 if revisions would be used twice. Give 0 then too, having upgraded every
replica. That forks or upgrades the database, and gives every key a new revision.`,
		Example: `  switchyard db bump-revision config --imported 0 --yes
  switchyard db bump-revision config --imported 1999999999999999 --yes`,
		Args: takes("LOG"),
	}
	imported := cmd.Flags().Int64("imported", 0, "the `revision` of the import, or a higher one; 0 if there was no import")
	yes := cmd.Flags().Bool("yes", false, "do it")
	must(cmd.MarkFlagRequired("imported"))
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *imported < 0 || *imported > configdb.LargestImport {
			return withHelpHint(cmd, fmt.Errorf("--imported must be between 0 and %d", int64(configdb.LargestImport)))
		}
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			q, err := askedOf(ctx, c.Log(args[0]))
			if err != nil {
				return err
			} else if !configdb.AsksForBump(q) {
				return fmt.Errorf("the replicas wait for something else first: see 'switchyard db rejudge %s'", args[0])
			}
			outcome := "as a database that has lost no import"
			if *imported > 0 {
				outcome = fmt.Sprintf("beyond every revision that can have followed %d, at version %d", *imported, configdb.Version)
			}
			text := "the replicas ask because " + q.Doubt + "\nthey would go on " + outcome + "\nnothing has changed; to do that, add --yes"
			if *yes {
				if err := configdb.BumpRevision(ctx, q, *imported); err != nil {
					return err
				}
				text = "the replicas go on " + outcome
			}
			return flags.print(cmd, map[string]any{"imported": *imported, "bumped": *yes}, func(w io.Writer) { fmt.Fprintln(w, text) })
		})
	}
	return cmd
}
