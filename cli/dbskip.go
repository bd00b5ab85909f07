package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/replica"
)

func newDBSkipCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "skip LOG --from POSITION",
		Short: "Make every replica of a database leave out entries that none can apply",
		Long: `Make every replica of a database leave out entries that none can apply. It works for
any database that is built on package replica. A replica that stops names the entry.

The skip is itself an entry of the log, so all replicas skip alike, now and whenever
they replay it. Start them again afterwards. The config database then raises its
revision and compacts, so every watcher lists again. Without --yes nothing changes.

If conditional commands lie behind the entry, the replicas list them and wait, since
those may now get another verdict. See 'switchyard db rejudge'.

If some replica has applied the entry, the others need a repair or an upgrade, and
the skip is refused. With --force that replica goes back to an older snapshot, and
what its clients were told since the entry may no longer hold.`,
		Example: `  switchyard db skip config --from 5200
  switchyard db skip config --from 5200 --yes`,
		Args: takes("LOG"),
	}
	from := cmd.Flags().Uint64("from", 0, "the first `position` to leave out")
	to := cmd.Flags().Uint64("to", 0, "the `position` to stop before (default: leave out one entry)")
	yes := cmd.Flags().Bool("yes", false, "do it")
	// This lets an operator leave out an entry that was applied, and did harm; nothing was measured. It is off because a mistyped
	// position would undo acknowledged writes. Turn it on only when those are meant to go. See journal/corrections.md.
	force := cmd.Flags().Bool("force", false, "skip even entries that a replica has applied")
	must(cmd.MarkFlagRequired("from"))
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !cmd.Flags().Changed("to") {
			*to = *from + 1
		}
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			log := c.Log(args[0])
			names, err := replica.AppliedBy(ctx, log, *from)
			if err != nil {
				return err
			}
			if len(names) > 0 && !*force {
				return fmt.Errorf("%s went on beyond position %d: repair or upgrade the other replicas, or see --force", strings.Join(names, ", "), *from)
			}
			result := map[string]any{"from": *from, "to": *to, "skipped": *yes}
			text := fmt.Sprintf("positions %d to %d would be left out of the database\nnothing has changed; to skip them, add --yes", *from, *to)
			if *yes {
				position, err := replica.Skip(ctx, log, *from, *to)
				if err != nil {
					return err
				}
				result["position"] = position
				text = fmt.Sprintf("positions %d to %d are left out of the database, by the entry at %d\n"+
					"if the replicas then wait for you, see 'switchyard db rejudge %s'", *from, *to, position, args[0])
			}
			return flags.print(cmd, result, func(w io.Writer) { fmt.Fprintln(w, text) })
		})
	}
	return cmd
}
