package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

func newChainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "chain LOG",
		Short: "Show a log's segments, and why each was opened",
		Long: `Show a log's segments: the positions from START to before END, where they are
stored, when and why each was opened, and how long appends paused for it.`,
		Example: `  switchyard chain orders
  switchyard chain orders --json | jq -r '.segments[-1].sequencer'`,
		Args: takes("LOG"),
	}
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			chain, err := c.Log(args[0]).Chain(ctx)
			if err != nil {
				return err
			}
			return flags.print(cmd, chain, func(w io.Writer) { printChain(w, chain) })
		})
	}
	return cmd
}

func printChain(w io.Writer, chain *api.GetChainResponse) {
	row(w, "SEGMENT", "START", "END", "PROTOCOL", "SEQUENCER", "NODES", "SIZE", "OPENED", "PAUSE", "BY", "REASON")
	for _, s := range chain.Segments {
		end, size, opened, pause, nodes := "open", "", "", "", strings.Join(s.Nodes, ",")
		if s.End != nil {
			end, size = fmt.Sprint(*s.End), humanize.IBytes(s.Bytes)
		}
		if s.Opened != nil {
			opened = s.Opened.AsTime().Local().Format(time.DateTime)
		}
		if s.Pause != nil {
			pause = s.Pause.AsDuration().Round(100 * time.Microsecond).String()
		}
		if s.Location != "" {
			nodes = s.Location
		}
		if s.Moving {
			nodes += " (moving)"
		}
		if s.Provisional {
			nodes += " (bounds not yet known)"
		}
		if s.UnderReplicated {
			nodes += " (under-replicated)"
		}
		row(w, s.Number, s.Start, end, s.Protocol, s.Sequencer, nodes, size, opened, pause, s.By, s.Reason)
	}
	for i, s := range chain.Segments[1:] {
		if end := chain.Segments[i].GetEnd(); end < s.Start {
			fmt.Fprintf(w, "\nPositions %d to %d were lost.\n", end, s.Start)
		}
	}
	if chain.Segments[len(chain.Segments)-1].Unconfirmed {
		fmt.Fprintf(w, "\nThe standby, %s, does not answer. It may have taken over.\n", chain.Successor.GetSequencer())
	}
	if chain.SwappingTo != "" {
		fmt.Fprintf(w, "\nA swap to %s is under way.\n", chain.SwappingTo)
	}
	if len(chain.Pinned) > 0 {
		fmt.Fprintf(w, "\nPinned to %s.\n", strings.Join(chain.Pinned, ","))
	}
	if chain.TrimPoint > 0 {
		fmt.Fprintf(w, "\nTrimmed before %d.\n", chain.TrimPoint)
	}
	if chain.PendingTrim > 0 {
		fmt.Fprintf(w, "\nA trim to %d waits for the cursors.\n", chain.PendingTrim)
	}
	if len(chain.Cursors) > 0 {
		fmt.Fprintln(w)
		row(w, "CURSOR", "POSITION")
		for _, name := range slices.Sorted(maps.Keys(chain.Cursors)) {
			row(w, name, chain.Cursors[name])
		}

	}
}
