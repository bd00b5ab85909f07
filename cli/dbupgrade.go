package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/process/printable"
	"github.com/switchyard-log/switchyard/replica"
)

func newDBUpgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "upgrade LOG",
		Short: "Confirm that every replica of a config database has been upgraded",
		Long: `Confirm that every replica of a config database has been upgraded.

This raises the database's version to that of this build. Until then its replicas use
no command or format that the last release lacks, so each can go back to it. Afterwards
a replica of an older build stops, and cannot start.

The command is refused while an older replica runs. It cannot know of one that is
stopped or cut off. Without --yes it only names the replicas that it hears.`,
		Example: `  switchyard db upgrade config
  switchyard db upgrade config --yes`,
		Args: takes("LOG"),
	}
	yes := cmd.Flags().Bool("yes", false, "do it")
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			versions, err := replica.Running(ctx, c.Log(args[0]))
			if err != nil {
				return err
			} else if len(versions) == 0 {
				return errors.New("no replica of the database is heard; start one, and try again")
			}
			names := slices.Sorted(maps.Keys(versions))
			for _, name := range names {
				if versions[name] < configdb.Version {
					return fmt.Errorf("the replica %s does not know version %d of the config database; upgrade it first", name, configdb.Version)
				}
			}
			text := fmt.Sprintf("these replicas run, and know version %d: %s\nnothing has changed; to shut older builds out for good, add --yes", configdb.Version, printable.Escape(strings.Join(names, ", ")))
			if *yes {
				if err := configdb.Upgrade(ctx, c.Log(args[0])); err != nil {
					return err
				}
				text = fmt.Sprintf("the database is at version %d", configdb.Version)
			}
			return flags.print(cmd, map[string]any{"version": configdb.Version, "replicas": names, "upgraded": *yes}, func(w io.Writer) { fmt.Fprintln(w, text) })
		})
	}
	return cmd
}
