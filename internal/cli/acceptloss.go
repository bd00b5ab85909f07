package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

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
With --yes the range must be exactly one of those that were shown, so that a node or
an archive which has failed since cannot add to the loss.

Each segment of the range is cut where its readable entries end. A lost position is
never used again, and a reader that comes to one gets an error with the position at
which the log goes on. If the open segment is lost, nobody knows how far it got, so
the log goes on at a far higher position, every writer is forgotten, and the fence
is the last one that can be read. Copies of what was given up are deleted, even on
nodes that return.

A log whose open segment is lost can be deleted only after this.`,
		Example: `  switchyard log accept-loss orders --from 5000 --to 9000
  switchyard log accept-loss orders --from 5200 --to 9000 --yes`,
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
		named := loss{from: *from, to: *to, open: !cmd.Flags().Changed("to")}
		segments := slices.DeleteFunc(chain.Segments, func(s *api.Segment) bool {
			return s.End != nil && *s.End <= named.from && s.Start < named.from || !named.open && s.Start >= named.to
		})
		survey := func(segments []*api.Segment, accept bool) (lost []loss, _ error) {
			for _, s := range segments {
				l := loss{open: s.End == nil, segments: []*api.Segment{s}}
				err := flags.call(cmd, func(ctx context.Context, c *client.Client) (err error) {
					if accept {
						l.from, l.to, err = c.Log(args[0]).AcceptLoss(ctx, s.Number, named.from)
					} else {
						l.from, l.to, err = c.Log(args[0]).Loss(ctx, s.Number)
					}
					return err
				})
				if err != nil {
					return nil, fmt.Errorf("segment %d: %w", s.Number, err)
				}
				lost = addLoss(lost, l)
			}
			return lost, nil
		}
		lost, err := survey(segments, false)
		if err == nil && *yes {
			if len(lost) > 1 || len(lost) == 1 && !named.names(lost[0]) {
				return fmt.Errorf("--yes must name exactly what is lost:\n%s", strings.TrimSpace(describeLoss(args[0], lost, false)))
			}
			// A segment with no entries loses no position. If its copies are gone it must be
			// given up all the same, or the next sequencer would wait for its checkpoint.
			lost, err = survey(slices.DeleteFunc(segments, func(s *api.Segment) bool {
				return (s.End == nil || *s.End > s.Start) && (len(lost) == 0 || !slices.Contains(lost[0].segments, s))
			}), true)
		}
		if err != nil {
			return err
		}
		ranges := []*api.AcceptLossResponse{}
		for _, l := range lost {
			ranges = append(ranges, &api.AcceptLossResponse{From: l.from, To: l.to})
		}
		return flags.print(cmd, map[string]any{"lost": apijson.List(ranges), "accepted": *yes}, func(w io.Writer) {
			fmt.Fprint(w, describeLoss(args[0], lost, *yes))
		})
	}
	return cmd
}

// A loss is consecutive positions that cannot be read.
type loss struct {
	from, to uint64
	open     bool // it reaches into the open segment
	segments []*api.Segment
}

func (l loss) names(found loss) bool {
	return l.from == found.from && (l.open && found.open || !l.open && l.to == found.to)
}

func addLoss(lost []loss, next loss) []loss {
	switch n := len(lost) - 1; {
	case next.from == next.to:
	case n >= 0 && lost[n].to == next.from:
		lost[n].to, lost[n].open, lost[n].segments = next.to, next.open, append(lost[n].segments, next.segments...)
	default:
		lost = append(lost, next)
	}
	return lost
}

func describeLoss(log string, lost []loss, accepted bool) string {
	if len(lost) == 0 {
		return "nothing is lost: every entry of the range can be read\n"
	}
	verb := "would be"
	if accepted {
		verb = "are"
	}
	var text strings.Builder
	for _, l := range lost {
		fmt.Fprintf(&text, "positions %d to %d %s lost\n", l.from, l.to, verb)
	}
	if accepted {
		return text.String()
	}
	fmt.Fprintln(&text, "nothing has changed; to give them up:")
	for _, l := range lost {
		to := ""
		if !l.open {
			to = fmt.Sprint(" --to ", l.to)
		}
		fmt.Fprintf(&text, "  switchyard log accept-loss %s --from %d%s --yes\n", log, l.from, to)
	}
	return text.String()
}
