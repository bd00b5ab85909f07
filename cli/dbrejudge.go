package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/printable"
	"github.com/switchyard-log/switchyard/replica"
)

func newDBRejudgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rejudge LOG",
		Short: "After a loss or a skip, list the commands whose verdicts may change, and give those verdicts up",
		Long: `After a loss or a skip, list the commands whose verdicts may change, and give those
verdicts up. It works for any database that is built on package replica.

The log holds commands, and not what their callers were told. Without the entries that
are left out, a transaction that failed may succeed, and one that succeeded may fail.
So the replicas answer nothing until you have seen those commands. Keep the list: it
says which keys to check afterwards.

Without --yes nothing changes. With --yes and the --correction that the list names, the
replicas judge the commands again and go on. To leave a command out instead, run
'switchyard db skip' on it first. To take a skip back, skip its correction.`,
		Example: `  switchyard db rejudge config
  switchyard db rejudge config --correction 5321 --yes`,
		Args: takes("LOG"),
	}
	correction := cmd.Flags().Uint64("correction", 0, "the `position` of the correction whose list you have seen")
	yes := cmd.Flags().Bool("yes", false, "do it")
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		named := cmd.Flags().Changed("correction")
		if *yes && !named {
			return withHelpHint(cmd, errors.New("--yes needs --correction: run the command without either to see the list"))
		}
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			q, err := askedOf(ctx, c.Log(args[0]))
			switch {
			case err != nil:
				return err
			case q.Doubt != "":
				return fmt.Errorf("the replicas wait for something else: %s", q.Doubt)
			case named && *correction != q.Correction:
				return fmt.Errorf("the replicas wait at the correction at %d, not %d; see its list with 'switchyard db rejudge %s'", q.Correction, *correction, args[0])
			case *yes:
				if err := q.Accept(ctx); err != nil {
					return err
				}
			}
			return flags.print(cmd, map[string]any{"correction": q.Correction, "commands": q.Commands, "rejudged": *yes}, func(w io.Writer) {
				for _, c := range q.Commands {
					fmt.Fprintf(w, "%d  %s\n", c.Position, printable.Escape(c.Description))
				}
				if *yes {
					fmt.Fprintf(w, "commands that the replicas now judge again: %d\n", len(q.Commands))
					return
				}
				fmt.Fprintf(w, "commands that may get another verdict than their callers were told: %d\n", len(q.Commands))
				fmt.Fprintf(w, "nothing has changed; to give those verdicts up, run\n  switchyard db rejudge %s --correction %d --yes\n", args[0], q.Correction)
			})
		})
	}
	return cmd
}

// askedOf is [replica.Asked], with advice.
func askedOf(ctx context.Context, log *client.Log) (*replica.Question, error) {
	q, err := replica.Asked(ctx, log)
	if errors.Is(err, replica.ErrNoQuestion) {
		err = fmt.Errorf("%w; a replica asks only once it runs and has come to the entries that are left out, and then says so in its log", err)
	}
	return q, err
}
