package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/logcopy"
)

func newLogPromoteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "promote LOG",
		Short: "Stop a standby's source, and let the standby take appends",
		Long: `Stop a standby's source, copy the rest of it, and let the standby take appends at its
next position. That takes admin on both logs. If the command is cut short, run it again.
Without --yes the command only says what it would do, and fails.

The source then refuses every append with FENCED, until 'switchyard log reset-fence'.
The promoted log begins a new generation of the fence, and the source's writers and keys
are EXPIRED in it.

With --source-lost the source is left alone. Whatever had not been copied is missing,
and a source that still runs goes on as another log.`,
		Example: `  switchyard log promote orders --yes
  switchyard log promote orders --yes --source-endpoints east-1:7400 --source-ca east/ca.crt --source-access-token-file east/token
  switchyard log promote orders --yes --source-lost`,
		Args: takes("LOG"),
	}
	confirm := addConfirmation(cmd, "do it")
	lost := cmd.Flags().Bool("source-lost", false, "promote without stopping the source, and without whatever had not been copied")
	source := addOtherCluster(cmd, "source", "standby")
	cmd.Flags().Lookup("source-endpoints").Usage = "`host:port` of some nodes of the source's cluster; without access control, by default those with which the standby was made"
	flags := &copyFlags{clientFlags: addLogFlags(cmd)}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := flags.dial()
		if err != nil {
			return err
		}
		defer c.Close()
		var now *api.TailResponse
		err = flags.bounded(cmd, func(ctx context.Context) (err error) {
			now, err = c.Log(args[0]).Bounds(ctx)
			return err
		})
		if err != nil {
			return err
		} else if now.Copy == nil {
			return fmt.Errorf("log %q is no standby; 'switchyard log copy --follow' makes one", args[0])
		}

		// An unfinished fork or restore has a source that is meant to go on.
		copied, stops := now.Copy, now.Copy.PromotedAt == nil && now.Copy.Source.Follows && !*lost
		at, missing, warning := copied.GetPromotedAt(), uint64(0), ""
		switch {
		case copied.PromotedAt != nil:
			warning = "it had been promoted already, so this command has left its source alone"
		case stops && !confirm.yes:
			return fmt.Errorf("this stops log %q in cluster %s, copies the rest of it, and lets log %q take appends; to do it, add --yes. If that source is lost, add --source-lost too: %s",
				copied.Source.Log, copied.Source.ClusterId, args[0], shortfall(copied, now.Tail))
		case !confirm.yes:
			return fmt.Errorf("log %q would take appends from position %d, and follow its source no more: %s; to do it, add --yes",
				args[0], now.Tail, promotionWarning(copied, now.Tail))
		case stops:
			at, err = flags.switchOver(cmd, source, flags.logAt(flags.clientFlags, c, args[0]), now)
		default:
			err = flags.bounded(cmd, func(ctx context.Context) (err error) {
				at, err = c.Log(args[0]).Only(now.LogId).Promote(ctx, nil, client.Confirmed)
				return err
			})
			warning = promotionWarning(copied, at)
		}
		if err != nil {
			return err
		} else if !stops {
			missing = behind(copied, at)
		}
		result := map[string]any{"promoted": args[0], "promoted_at": at, "stopped_source": stops, "missing_at_least": missing, "warning": warning}
		return flags.print(cmd, result, func(w io.Writer) {
			if fmt.Fprintf(w, "%s takes appends from position %d\n", args[0], at); stops {
				fmt.Fprintf(w, "its source, %q, is stopped there, and nothing is missing\n", copied.Source.Log)
			} else {
				fmt.Fprintln(w, warning)
			}
			if !stops && copied.Source.Follows {
				fmt.Fprintf(w, "unless the source is stopped or is to go on, run this there before any writer or standby reaches it:\n"+
					"  switchyard log stop %s --heir %s/%s --yes\n", copied.Source.Log, now.ClusterId, args[0])
			}
		})
	}
	return cmd
}

// switchOver finds a standby's source, and runs [logcopy.Copier.SwitchOver]. Its errors say in which state the source is.
func (f *copyFlags) switchOver(cmd *cobra.Command, other *otherCluster, standby *logcopy.Log, now *api.TailResponse) (uint64, error) {
	there, of := other.beside(f.clientFlags), now.Copy.Source
	if other.endpoints == nil && len(of.Endpoints) > 0 && of.ClusterId != now.ClusterId {
		// Whoever made the standby chose those endpoints, so they are shown no credentials.
		if secure, err := there.credentials.options(); err != nil || len(secure) > 0 {
			return 0, errors.Join(err, fmt.Errorf("the source is in another cluster: give its --source-ca and --source-access-token-file, and as --source-endpoints "+
				"nodes that you know to be its own (whoever made the standby named %s); or add --source-lost", strings.Join(of.Endpoints, ",")))
		}
		there.endpoints = of.Endpoints
	}
	c, err := there.dial()
	if err != nil {
		return 0, err
	}
	defer c.Close()
	copier, bar := f.copier(cmd, f.logAt(there, c, of.Log), standby)
	at, mayBeStopped, err := copier.SwitchOver(cmd.Context())
	if bar.clear(); err == nil {
		return at, nil
	} else if cmd.Context().Err() != nil {
		err = errInterrupted
	} else if errors.Is(err, logcopy.ErrSucceeded) {
		return 0, err
	}
	if mayBeStopped {
		return 0, fmt.Errorf("%w; the source may be stopped: run this command again to finish, or to call it off, "+
			"delete the standby and run 'switchyard log reset-fence %s' at the source", err, of.Log)
	}
	return 0, fmt.Errorf("%w; this run has stopped and promoted nothing: check --source-endpoints, --source-ca and --source-access-token-file, "+
		"or if the source is lost or you have stopped its writers, add --source-lost", err)
}

func promotionWarning(c *api.CopyState, tail uint64) string {
	return fmt.Sprintf("%s; the source, %q, is left alone, and may still take appends", shortfall(c, tail), c.Source.Log)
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
