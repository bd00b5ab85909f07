package cli

import (
	"bufio"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
	"github.com/switchyard-log/switchyard/internal/serve/apijson"
)

func newReadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "read LOG",
		Short: "Print a log's entries, one to a line",
		Long: `Print a log's entries, one to a line, by default from the trim point to the tail.

With --json each line is an object with the entry's position and its text, or
base64 instead if it is not UTF-8. Use that for entries that may hold a newline.
It also has the entry's tag, time and fence, and the bounds of its atomic batch.
'append --format json' takes such lines back.

--since takes a time such as 2026-03-01T09:30:00Z, a local one such as 2026-03-01
or "2026-03-01 09:30", or how long ago, such as 90m or 2d.`,
		Example: `  switchyard read orders
  switchyard read orders --from 100 --to 110 --json
  switchyard read orders --since 2d --limit 100 --verbose
  switchyard read orders --last 10 --follow
  switchyard read orders --tag 7 --tag 9`,
		Args: takes("LOG"),
	}
	from := cmd.Flags().Uint64("from", 0, "the first `position` to read (default: the trim point)")
	var since moment
	cmd.Flags().Var(&since, "since", "start at the first entry of this time or later")
	last := cmd.Flags().Uint64P("last", "n", 0, "start this `number` of entries before the tail, or before --to")
	cmd.MarkFlagsMutuallyExclusive("from", "since", "last")
	limit := cmd.Flags().Uint64("limit", 0, "stop after this `number` of entries")
	verbose := cmd.Flags().BoolP("verbose", "v", false, "print each entry's position, time, fence and atomic batch before it, separated by tabs")
	to := cmd.Flags().Uint64("to", 0, "stop before this `position`, or without --follow at the tail if that comes first")
	follow := cmd.Flags().BoolP("follow", "f", false, "wait at the tail for more, until interrupted")
	after := cmd.Flags().Uint64("after-segment", 0, "fail unless the entry before --from has this segment_id, which --json then shows; an `ID` of 0 only shows it")
	var tags tagList
	cmd.Flags().Var(&tags, "tag", "read only the entries that have this tag; repeat it for several")
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		options := []client.ReadOption{client.Borrow(), client.StopIfReadOnly()}
		for flag, option := range map[string]client.ReadOption{
			"from": client.From(*from), "since": client.Since(since.Time), "last": client.Last(*last), "to": client.To(*to), "limit": client.Limit(*limit),
			"after-segment": client.AfterSegment(*after), "tag": client.WithTags(tags...),
		} {
			if cmd.Flags().Changed(flag) {
				options = append(options, option)
			}
		}
		c, err := flags.dial()
		if err != nil {
			return err
		}
		defer c.Close()
		log := c.Log(args[0])

		// A wait for the next chunk may take --timeout. A follower's may take for
		// ever, provided that the log is idle rather than out of reach.
		ctx, cancel := context.WithCancelCause(cmd.Context())
		defer cancel(nil)
		timeout := time.AfterFunc(flags.timeout, func() {
			if !*follow {
				cancel(errNoProgress)
			}
		})
		defer timeout.Stop()
		if *follow {
			options = append(options, client.Follow())
			go cancelWhenUnreachable(ctx, log, flags.timeout, cancel)
		}

		endless := *follow && !cmd.Flags().Changed("to") && !cmd.Flags().Changed("limit")
		out := bufio.NewWriterSize(cmd.OutOrStdout(), 64<<10)
		for chunk, err := range log.ReadChunks(ctx, options...) {
			if err != nil && endless && cmd.Context().Err() != nil {
				return nil // an interrupt is how such a read ends
			}
			if err != nil {
				return flags.explain(ctx, err)
			}
			timeout.Stop()
			if !cmd.Flags().Changed("after-segment") {
				chunk.SegmentID = 0
			}
			if err := printChunk(out, chunk, flags.json, *verbose); err != nil {
				return err
			}
			timeout.Reset(flags.timeout)
		}
		return nil
	}
	return cmd
}

// cancelWhenUnreachable checks the tail each second, until ctx ends or a check
// takes longer than timeout.
func cancelWhenUnreachable(ctx context.Context, log *client.Log, timeout time.Duration, cancel context.CancelCauseFunc) {
	for {
		timeout := time.AfterFunc(timeout, func() { cancel(errNoProgress) })
		_, _ = log.Tail(ctx) // an error is an answer too, and the read will meet it
		timeout.Stop()
		if !sleep.For(ctx, time.Second) {
			return
		}
	}
}

func printChunk(out *bufio.Writer, chunk client.Chunk, asJSON, verbose bool) error {
	encoder := apijson.NewEncoder(out)
	for e := range chunk.All() {
		if asJSON {
			_ = encoder.Encode(apijson.Entry{
				Position: e.Position, Time: apijson.NewTime(e.Time), Fence: e.Fence, Generation: e.Generation, BatchStart: e.BatchStart, BatchEnd: e.BatchEnd,
				SegmentID: e.SegmentID,
			}.With(e.Data, e.Tag))
			continue
		}
		if verbose {
			fmt.Fprintf(out, "%d\t%s\tfence %d\tbatch %d-%d\t", e.Position, apijson.NewTime(e.Time), e.Fence, e.BatchStart, e.BatchEnd)
		}
		out.Write(e.Data)
		out.WriteByte('\n')
	}
	return out.Flush() // which reports the failure of any write above
}
