package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

func newLogPromoteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "promote LOG",
		Short: "Let a standby take appends",
		Long: `End a standby's following for good, and let it take appends at its next position.
Without --yes the command only says how much may be missing, and fails.

A promotion cannot stop the source. If that still runs, stop its writers first, and
wait until both logs have the same tail. The promoted log begins a new generation of
the fence, and the source's writers and keys are EXPIRED in it.`,
		Example: `  switchyard log promote orders
  switchyard log promote orders --yes`,
		Args: takes("LOG"),
	}
	confirm := addConfirmation(cmd, "do it")
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			now, err := c.Log(args[0]).Bounds(ctx)
			switch {
			case err != nil:
				return err
			case now.Copy == nil:
				return fmt.Errorf("log %q is no standby; 'switchyard log copy --follow' makes one", args[0])
			case now.Copy.PromotedAt == nil && !confirm.yes:
				return fmt.Errorf("log %q would take appends from position %d, and follow its source no more: %s; to do it, add --yes",
					args[0], now.Tail, promotionWarning(now.Copy, now.Tail))
			}
			at, err := c.Log(args[0]).Only(now.LogId).Promote(ctx, nil)
			if err != nil {
				return err
			}
			warning := promotionWarning(now.Copy, at)
			result := map[string]any{"promoted": args[0], "promoted_at": at, "missing_at_least": behind(now.Copy, at), "warning": warning}
			return flags.print(cmd, result, func(w io.Writer) { fmt.Fprintf(w, "%s takes appends from position %d\n%s\n", args[0], at, warning) })
		})
	}
	return cmd
}

func promotionWarning(c *api.CopyState, tail uint64) string {
	return fmt.Sprintf("%s; a promotion cannot stop the source, %q, which may still take appends", shortfall(c, tail), c.Source.Log)
}

func behind(c *api.CopyState, tail uint64) uint64 { return max(c.Report.Tail, tail) - tail }

// shortfall says how much of its source a copy with that tail may lack.
func shortfall(c *api.CopyState, tail uint64) string {
	text := fmt.Sprintf("%d entries were missing when a copier last reported", behind(c, tail))
	if until := c.Report.CompleteUntil; until != nil {
		return text + fmt.Sprintf(", and whatever was appended since %s (%s ago) may be missing",
			until.AsTime().Format(time.RFC3339), max(time.Since(until.AsTime()), 0).Round(time.Second))
	}
	return text + ", and any number may be missing by now"
}

// describeCopy is the line of "log describe" for a copy of another log.
func describeCopy(c *api.CopyState, tail uint64) string {
	source := fmt.Sprintf("%s in cluster %s", c.Source.Log, c.Source.ClusterId)
	if c.PromotedAt != nil {
		return fmt.Sprintf("%s, which this log left at position %d", source, *c.PromotedAt)
	}
	return fmt.Sprintf("%s, of which this log is a standby; %s", source, shortfall(c, tail))
}
