package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/blob"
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
those may now get another verdict. See 'switchyard db rejudge'. An older release's
replica may not wait, so the skip is refused while one runs.

If some replica has applied the entry, the others need a repair or an upgrade, and
the skip is refused. The exceptions are commands behind an earlier skip or a loss: one
that 'switchyard db rejudge' lists, and one on which the replicas stop as they apply it
again. If the log is trimmed, skipping such a command takes --snapshots too, so that the
snapshot to which the replicas go back can be read first.

A replica that stops on a command records that in the log. If the replica that proposed
the command has left no such record, it may have acknowledged the command before it died.
The skip then shows the command, and needs --accept-loss.`,
		Example: `  switchyard db skip config --from 5200
  switchyard db skip config --from 5200 --yes`,
		Args: takes("LOG"),
	}
	from := cmd.Flags().Uint64("from", 0, "the first `position` to leave out")
	to := cmd.Flags().Uint64("to", 0, "the `position` to stop before (default: leave out one entry)")
	yes := cmd.Flags().Bool("yes", false, "do it")
	// This is the way past a command that hangs or kills its replica. It is off because the log cannot tell such a
	// command from one that was acknowledged. Turn it on once you have checked the position. See journal/verdicts.md.
	acceptLoss := cmd.Flags().Bool("accept-loss", false, "skip commands that may have been acknowledged by a replica that is now down")
	snapshots := cmd.Flags().StringArray("snapshots", nil, "the `URL` of the replicas' snapshots; repeat it if they have a store each")
	must(cmd.MarkFlagRequired("from"))
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !cmd.Flags().Changed("to") {
			*to = *from + 1
		}
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			log := c.Log(args[0])
			if err := refuseIfApplied(ctx, log, *from, *to, *acceptLoss); err != nil {
				return err
			}
			result := map[string]any{"from": *from, "to": *to, "skipped": *yes}
			text := fmt.Sprintf("positions %d to %d would be left out of the database\nnothing has changed; to skip them, add --yes", *from, *to)
			if *yes {
				position, err := skipWithStores(ctx, cmd, log, *from, *to, *snapshots)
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

// refuseIfApplied keeps a skip from undoing a write that may have been acknowledged.
func refuseIfApplied(ctx context.Context, log *client.Log, from, to uint64, acceptLoss bool) error {
	if tail, err := log.Tail(ctx); err != nil {
		return err
	} else if to > tail {
		return fmt.Errorf("position %d is not written yet: the tail is %d", to-1, tail)
	}
	if older, err := replica.Older(ctx, log); err != nil { // This also has the replicas report, since their last reports may be seconds old.
		return err
	} else if len(older) > 0 {
		return fmt.Errorf("a replica of an older release may judge the commands behind a skip again without asking you: first upgrade or stop %s", strings.Join(older, ", "))
	}
	names, err := replica.AppliedBy(ctx, log, from)
	if err != nil {
		return err
	}
	if len(names) > 0 {
		question, err := replica.Asked(ctx, log)
		if err == nil && listsAll(question, from, to) {
			return nil
		}
		replaying := false
		if errors.Is(err, replica.ErrNoQuestion) {
			replaying, err = replica.AwaitsReplay(ctx, log, from)
		}
		if err != nil {
			return err
		} else if !replaying {
			return fmt.Errorf("%s went on beyond position %d: repair or upgrade the other replicas, and undo a harmful write with another write", strings.Join(names, ", "), from)
		}
	}
	commands, err := replica.MayBeAnswered(ctx, log, from, to)
	if err != nil || len(commands) == 0 || acceptLoss {
		return err
	}
	more := ""
	if len(commands) > 1 {
		more = fmt.Sprintf(", and so may %d more", len(commands)-1)
	}
	return fmt.Errorf("the command at position %d, which begins %s, may have been acknowledged%s: its replica has not recorded that it stopped there; "+
		"check the position in the replicas' logs, and to give the write up, add --accept-loss", commands[0].Position, commands[0].Description, more)
}

func listsAll(question *replica.Question, from, to uint64) bool {
	for _, command := range question.Commands {
		if command.Position == from {
			from++
		}
	}
	return from >= to
}

func skipWithStores(ctx context.Context, cmd *cobra.Command, log *client.Log, from, to uint64, locations []string) (position uint64, err error) {
	stores := make([]blob.Store, len(locations))
	for i, location := range locations {
		if stores[i], err = blob.Open(ctx, location); err != nil {
			return 0, err
		}
	}
	if len(stores) > 0 { // Reading a large snapshot back takes longer than any --timeout.
		ctx = cmd.Context()
	}
	position, err = replica.Skip(ctx, log, from, to, stores...)
	if errors.Is(err, replica.ErrStoreNeeded) {
		err = fmt.Errorf("%w: add --snapshots URL", err)
	}
	return position, err
}
