package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/printable"
	"github.com/switchyard-log/switchyard/replica"
)

func newDBStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status LOG",
		Short: "List a database's running replicas, and the command that they wait for",
		Long: `List a database's running replicas, and the command that they wait for, if any. It works
for any database that is built on package replica.

It has the replicas report through the log, which takes three seconds. One that is stopped,
cut off or far behind is not heard.`,
		Example: `  switchyard db status config`,
		Args:    takes("LOG"),
	}
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			members, err := replica.Survey(ctx, c.Log(args[0]))
			if err != nil {
				return err
			}
			for i := range members { // Each replica has chosen its own name.
				members[i].Name = printable.Escape(members[i].Name)
			}
			advice, command := dbWaitsFor(args[0], members)
			return flags.print(cmd, map[string]any{"replicas": append([]replica.Member{}, members...), "waits_for": command}, func(w io.Writer) {
				table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
				fmt.Fprintln(table, "REPLICA\tPOSITION\tSTATE")
				for _, m := range members {
					fmt.Fprintf(table, "%s\t%d\t%s\n", m.Name, m.Position, memberState(m))
				}
				table.Flush()
				if command != "" {
					fmt.Fprintf(w, "%s\n  %s\n", advice, command)
				} else if len(members) == 0 {
					fmt.Fprintln(w, "no replica is heard")
				}
			})
		})
	}
	return cmd
}

// dbWaitsFor takes the members with the furthest first. It names none while a sound one is further on.
func dbWaitsFor(log string, members []replica.Member) (advice, command string) {
	if slices.ContainsFunc(members, func(m replica.Member) bool { return m.Asks }) {
		return "the replicas answer nothing until you decide about commands behind lost or skipped entries; to see their question, run", "switchyard db rejudge " + log
	}
	sound := slices.DeleteFunc(slices.Clone(members), func(m replica.Member) bool { return m.Outvoted })
	i := slices.IndexFunc(sound, func(m replica.Member) bool { return m.Eligible })
	switch {
	case i < 0:
		return "", ""
	case sound[i].Position < sound[0].Position:
		return fmt.Sprintf("the replicas wait for you to choose one, but %s is furthest and cannot be chosen; see its log, or give up what only it holds with", sound[0].Name),
			fmt.Sprintf("switchyard db vouch %s NAME", log)
	case sound[i].LacksSnapshot > sound[i].Position:
		return fmt.Sprintf("the replicas wait for you to choose one, but their stores lack the snapshot at %d; mount or copy it, or give up what only it holds with", sound[i].LacksSnapshot),
			fmt.Sprintf("switchyard db vouch %s NAME", log)
	}
	return "the replicas wait for you to choose one, and to give up the lost commands that it lacks; start any replica that is not listed, and then run",
		fmt.Sprintf("switchyard db vouch %s %s", log, sound[i].Name)
}

func memberState(m replica.Member) string {
	switch {
	case m.Outvoted:
		return "outvoted"
	case m.Asks:
		return "waits for an answer"
	case m.AtGap && m.Eligible:
		return "at lost entries, waits for a vouch"
	case m.AtGap:
		return "at lost entries, recovering"
	case m.Eligible:
		return "beyond the lost entries, unconfirmed"
	}
	return "running"
}
