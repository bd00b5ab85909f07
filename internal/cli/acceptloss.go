package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/apijson"
)

func newAcceptLossCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "accept-loss LOG --from POSITION",
		Short: "Give up entries whose copies are gone for good",
		Long: `Give up the entries of a range that cannot be read, acknowledged or not. This is the
last resort: bringing a node back, even with a damaged disk, loses less. Without
--yes it only says what would be lost. 'switchyard status' names the ranges.

Each segment of the range is cut where its readable entries end. A lost position is
never used again, and a reader that comes to one gets an error with the position at
which the log goes on. If the open segment is lost, nobody knows how far it got, so
the log goes on at a far higher position, every writer is forgotten, and the fence
is the last one that can be read. Copies of what was given up are deleted, even on
nodes that return.

A log whose open segment is lost can be deleted only after this.`,
		Example: `  switchyard log accept-loss orders --from 5000 --to 9000
  switchyard log accept-loss orders --from 5000 --yes`,
		Args: takes("LOG"),
	}
	from := cmd.Flags().Uint64("from", 0, "the first `position` to consider")
	to := cmd.Flags().Uint64("to", 0, "the `position` to stop before (default: include the open segment)")
	yes := cmd.Flags().Bool("yes", false, "do it")
	must(cmd.MarkFlagRequired("from"))
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var chain *api.GetChainResponse
		err := flags.call(cmd, func(ctx context.Context, c *client.Client) (err error) {
			chain, err = c.Log(args[0]).Chain(ctx)
			return err
		})
		if err != nil {
			return err
		}
		lost := []*api.AcceptLossResponse{}
		for _, s := range chain.Segments {
			if s.End != nil && *s.End <= *from && s.Start < *from || cmd.Flags().Changed("to") && s.Start >= *to {
				continue
			}
			err := flags.call(cmd, func(ctx context.Context, c *client.Client) error {
				// An archive or an etcd that is down for a moment looks like one that is gone.
				unnamed := s.End != nil && len(s.Nodes) == 0 && !cmd.Flags().Changed("to")
				from, to, err := c.Log(args[0]).AcceptLoss(ctx, s.Number, *yes && !unnamed)
				if *yes && unnamed && from < to {
					return fmt.Errorf("positions %d to %d cannot be read from %s; if they are gone for good, name them with --from and --to", from, to, s.Protocol)
				}
				if n := len(lost) - 1; n >= 0 && lost[n].To == from {
					lost[n].To = to
				} else if from < to {
					lost = append(lost, &api.AcceptLossResponse{From: from, To: to})
				}
				return err
			})
			if err != nil {
				return fmt.Errorf("segment %d: %w", s.Number, err)
			}
		}
		return flags.print(cmd, map[string]any{"lost": apijson.List(lost), "accepted": *yes}, func(w io.Writer) { printLoss(w, lost, *yes) })
	}
	return cmd
}

func printLoss(w io.Writer, lost []*api.AcceptLossResponse, accepted bool) {
	verb := "would be"
	if accepted {
		verb = "are"
	}
	for _, r := range lost {
		fmt.Fprintf(w, "positions %d to %d %s lost\n", r.From, r.To, verb)
	}
	if len(lost) == 0 {
		fmt.Fprintln(w, "nothing is lost: every entry of the range can be read")
	} else if !accepted {
		fmt.Fprintln(w, "nothing has changed; repeat this with --yes to give them up")
	}
}
