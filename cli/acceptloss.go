package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
	"github.com/switchyard-log/switchyard/internal/serve/apijson"
)

func newAcceptLossCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "accept-loss LOG --from POSITION",
		Short: "Give up entries whose copies are gone for good",
		Long: `Give up the entries of a range that cannot be read, acknowledged or not. This is the
last resort: bringing a node back, even with a damaged disk, loses less. Without
--yes it only says what would be lost. 'switchyard status' names the ranges.
With --yes the range must be exactly one of those that were shown, and --keep entries
must stay or be saved, so that a node or an archive which has failed since cannot add to the loss.

Entries that are intact stay in the log, even between lost ones. A lost position is
never used again, and a reader that comes to one gets an error with the position at
which the log goes on. If the open segment is lost, nobody knows how far it got, so
the log goes on at a far higher position, every writer is forgotten, and the fence
begins a new generation, which shuts every leader out. No copy of what was given up
is deleted, even on a node that returns: see 'switchyard given-up'. If the nodes return
before the log has gone on, it may find its true end. It then makes no gap.

A segment that keeps entries behind lost ones is copied, for which the nodes need room.
Entries that are intact, but that nothing proves final, cannot stay. It says how many,
and first writes them to a file on the node that answers, one JSON object a line. It
gives up nothing that another node can read.

A segment may have lost only batches that hold no entries. The log waits for those
too. Giving them up loses no position, but may undo a fence that they raised.

A log whose open segment is lost can be deleted only after this.`,
		Example: `  switchyard log accept-loss orders --from 5000 --to 9000
  switchyard log accept-loss orders --from 5200 --to 9000 --yes`,
		Args: takes("LOG"),
	}
	from := cmd.Flags().Uint64("from", 0, "the first `position` to consider")
	to := cmd.Flags().Uint64("to", 0, "the `position` to stop before (default: include the open segment)")
	keep := cmd.Flags().Uint64("keep", 0, "how many intact `entries` must stay behind lost ones, or be written to the file")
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
		named := loss{from: *from, to: *to, open: !cmd.Flags().Changed("to"), kept: *keep}
		shown := map[uint64]uint64{} // how many entries each segment keeps or saves
		ask := func(segment uint64, giveUp *uint64) (answer *api.AcceptLossResponse, _ error) {
			err := flags.call(cmd, func(ctx context.Context, c *client.Client) (err error) {
				if giveUp != nil {
					patient, cancel := context.WithTimeout(ctx, outcomePatience)
					defer cancel()
					answer, err = c.Log(args[0]).AcceptLossKeeping(ctx, segment, *giveUp, shown[segment])
					answer = awaitOutcome(patient, func(ctx context.Context) (*api.GetChainResponse, error) {
						_, _ = c.Log(args[0]).Bounds(ctx) // A log that nobody uses may wait until somebody does.
						return c.Log(args[0]).Chain(ctx)
					}, segment, answer)
				} else {
					answer, err = c.Log(args[0]).Loss(ctx, segment)
					shown[segment] = answer.GetKeptEntries() + answer.GetSavedEntries()
				}
				return err
			})
			return answer, err
		}
		found, err := named.findLoss(chain.Segments, ask)
		if err == nil && *yes {
			found, err = named.accept(args[0], found, ask)
		}
		if err != nil {
			return err
		}
		ranges, entryless := []*api.AcceptLossResponse{}, []uint64{}
		for _, l := range found.ranges {
			ranges = append(ranges, &api.AcceptLossResponse{From: l.from, To: l.to})
		}
		for _, s := range found.entryless {
			entryless = append(entryless, s.Number)
		}
		result := map[string]any{"lost": apijson.List(ranges), "segments_with_lost_empty_batches": entryless, "accepted": *yes}
		result["saved"], result["kept_entries"] = apijson.List(found.saved), found.kept
		result["out_of_reach"], result["pending"], result["end_found"] = found.outOfReach, found.pending, found.endFound
		return flags.print(cmd, result, func(w io.Writer) { fmt.Fprint(w, found.describe(args[0], *yes)) })
	}
	return cmd
}

// outcomePatience allows for the call, and for a handover that first waits for the lost nodes. A log may also need more nodes, or a swap, before it goes on.
const outcomePatience = 15 * time.Second

// awaitOutcome waits until the log has gone on after a pending loss, or ctx ends, and returns the answer that is true then.
func awaitOutcome(ctx context.Context, chain func(context.Context) (*api.GetChainResponse, error), segment uint64, answer *api.AcceptLossResponse) *api.AcceptLossResponse {
	for answer.GetPending() && sleep.For(ctx, 100*time.Millisecond) {
		now, _ := chain(ctx) // The loss has been accepted, whether or not this fails.
		segments := now.GetSegments()
		if i := slices.IndexFunc(segments, func(s *api.Segment) bool { return s.Number == segment+1 }); i > 0 {
			if segments[i-1].GetEnd() == segments[i].Start {
				return &api.AcceptLossResponse{EndFound: true}
			}
			answer.Pending = false
		}
	}
	return answer
}

// A loss is consecutive positions that cannot be read.
type loss struct {
	from, to uint64
	open     bool // it reaches into the open segment
	segments []*api.Segment
	kept     uint64 // the intact entries in those that stay behind lost ones, or are saved
	holed    bool   // some that stay are inside the range, which then does not say what is lost
}

// Losses are all that cannot be read in some segments.
type losses struct {
	ranges []loss
	// entryless are the sealed segments that have lost only batches without entries, such as a checkpoint or a
	// fence. No position goes with those, but replay, repair and readers wait for them until they are given up.
	entryless []*api.Segment
	// empty are the segments that hold no position, perhaps because an earlier attempt gave up all that they had.
	empty []*api.Segment
	// saved are the answers that count entries for a file, and kept counts those that stay in the log behind lost ones.
	saved []*api.AcceptLossResponse
	kept  uint64
	// outOfReach is from the first answer that names an archive which cannot be reached.
	outOfReach string
	// pending is set if the log has yet to go on after the loss of its end, and endFound if it has gone on from its true end instead.
	pending, endFound bool
}

// An askLoss asks what a segment has lost. Given a position from which all may be given up, it gives that up.
type askLoss func(segment uint64, giveUp *uint64) (*api.AcceptLossResponse, error)

// findLoss finds what is lost in the range that the operator has named. Batches
// without entries lie between two positions, and count at either end of the range.
// So does a missing stretch that follows a lost range, which cannot be given up without it.
func (l loss) findLoss(segments []*api.Segment, ask askLoss) (found losses, _ error) {
	for _, s := range segments {
		followsLoss := missingStretch(s) && slices.ContainsFunc(found.ranges, func(lost loss) bool { return lost.to == s.Start })
		if !followsLoss && (s.End != nil && *s.End < l.from || !l.open && s.Start >= l.to && (s.End == nil || *s.End > l.to)) {
			continue
		}
		answer, err := ask(s.Number, nil)
		switch {
		case s.End != nil && *s.End == l.from && s.Start < l.from && (err != nil || answer.From < answer.To):
			// Its positions come before the range, and what has become of them is not this command's concern.
		case err != nil:
			return found, fmt.Errorf("segment %d: %w", s.Number, err)
		case answer.From == answer.To && answer.Batches == 0 && s.End != nil && *s.End == s.Start:
			found.empty = append(found.empty, s)
		default:
			found.add(s, answer)
		}
	}
	return found, nil
}

// missingStretch reports whether a segment stands for positions of which a restore has found no copy.
func missingStretch(s *api.Segment) bool {
	return s.Provisional && s.Protocol == "" && (s.End == nil || *s.End > s.Start)
}

// accept gives up what findLoss has found, if the operator has named exactly that. It goes
// in the log's order, so that the next sequencer finds the sealed segments cut already.
// But a missing stretch goes ahead of the segment before it, whose end is not settled until then.
func (l loss) accept(log string, found losses, ask askLoss) (given losses, _ error) {
	if len(found.ranges) > 1 || len(found.ranges) == 1 && !l.names(found.ranges[0]) {
		return given, fmt.Errorf("--yes must name exactly what is lost:\n%s", strings.TrimSpace(found.describe(log, false)))
	}
	var named []*api.Segment
	if len(found.ranges) == 1 {
		named = found.ranges[0].segments
	}
	segments := slices.Concat(named, found.entryless, found.empty)
	slices.SortFunc(segments, func(a, b *api.Segment) int { return cmp.Compare(a.Number, b.Number) })
	order := slices.Clone(segments)
	for i, s := range segments {
		before := i - 1
		for before >= 0 && slices.Contains(found.empty, segments[before]) {
			before--
		}
		if missingStretch(s) && before >= 0 && segments[before].Provisional && segments[before].GetEnd() == s.Start {
			order = slices.Insert(slices.Delete(order, i, i+1), slices.Index(order, segments[before]), s)
		}
	}
	answers := map[*api.Segment]*api.AcceptLossResponse{}
	for _, s := range order {
		giveUp := s.End // It must not lose a position, whatever has failed since then.
		if slices.Contains(named, s) {
			giveUp = &l.from
		}
		answer, err := ask(s.Number, giveUp)
		if err != nil {
			return given, fmt.Errorf("segment %d: %w", s.Number, err)
		}
		answers[s] = answer
	}
	for _, s := range segments {
		given.add(s, answers[s])
	}
	return given, nil
}

func (l loss) names(found loss) bool {
	return l.from == found.from && l.kept <= found.kept && (l.kept > 0 || !found.holed) && (l.open && found.open || !l.open && l.to == found.to)
}

func (all *losses) add(s *api.Segment, next *api.AcceptLossResponse) {
	all.kept += next.KeptEntries
	all.outOfReach = cmp.Or(all.outOfReach, next.OutOfReach)
	all.pending, all.endFound = all.pending || next.Pending, all.endFound || next.EndFound
	if next.SavedEntries > 0 {
		all.saved = append(all.saved, next)
	}
	holed := next.KeptEntries > max(s.GetEnd(), next.To)-next.To
	switch n := len(all.ranges) - 1; {
	case next.From == next.To:
		if next.Batches > 0 {
			all.entryless = append(all.entryless, s)
		}
	case n >= 0 && all.ranges[n].to == next.From:
		last := &all.ranges[n]
		last.to, last.open, last.segments = next.To, s.End == nil, append(last.segments, s)
		last.kept, last.holed = last.kept+next.KeptEntries+next.SavedEntries, last.holed || holed
	default:
		all.ranges = append(all.ranges, loss{next.From, next.To, s.End == nil, []*api.Segment{s}, next.KeptEntries + next.SavedEntries, holed})
	}
}

func (all losses) describe(log string, accepted bool) string {
	verb := "would be"
	if accepted {
		verb = "are"
	}
	var text strings.Builder
	advice := all.ranges
	for _, l := range all.ranges {
		fmt.Fprintf(&text, "positions %d to %d %s lost\n", l.from, l.to, verb)
	}
	if all.kept > 0 {
		fmt.Fprintf(&text, "%d intact entries, among those or behind them in their segments, stay in the log\n", all.kept)
	}
	for _, file := range all.saved {
		const why = "could not be proven final"
		if accepted {
			fmt.Fprintf(&text, "%d of those entries are intact but %s, and are in %s\n", file.SavedEntries, why, file.SavedTo)
		} else {
			fmt.Fprintf(&text, "%d of those entries are intact but %s, and would be written to a file first\n", file.SavedEntries, why)
		}
	}
	switch n := len(all.entryless); {
	case all.endFound:
		return text.String() + "the log has found its true end after all, so it has made no gap, and keeps its fence and its leader: 'switchyard status' says if anything is still missing\n"
	case len(all.ranges) > 0: // The batches without entries in and beside a range go with it.
	case n == 0:
		return "nothing is lost: every entry of the range can be read, apart from any that were given up already\n"
	default:
		for _, s := range all.entryless {
			fmt.Fprintf(&text, "some batches of segment %d, which hold no entries, %s lost\n", s.Number, verb)
		}
		advice = []loss{{from: all.entryless[0].Start, to: *all.entryless[n-1].End}}
	}
	if all.pending {
		fmt.Fprintln(&text, "the log has not gone on yet: see 'switchyard status'. If it finds its true end first, it makes no gap, and keeps its fence and its leader")
	}
	if accepted {
		return text.String()
	}
	if all.outOfReach != "" {
		fmt.Fprintf(&text, "they may be intact, since %s: mend that instead, unless the archive is gone for good\n", all.outOfReach)
	}
	fmt.Fprintln(&text, "nothing has changed; to give them up:")
	for _, l := range advice {
		to := ""
		if !l.open {
			to = fmt.Sprint(" --to ", l.to)
		}
		if l.kept > 0 {
			to += fmt.Sprint(" --keep ", l.kept)
		}
		fmt.Fprintf(&text, "  switchyard log accept-loss %s --from %d%s --yes\n", log, l.from, to)
	}
	return text.String()
}
