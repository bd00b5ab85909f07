package cli

import (
	"bufio"
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/apijson"
	"github.com/switchyard-log/switchyard/internal/sleep"
)

func newReadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "read LOG",
		Short: "Print a log's entries, one to a line",
		Long: `Print a log's entries, one to a line, by default from the trim point to the tail.

With --json each line is an object with the entry's position and its text, or
base64 instead if it is not UTF-8. Use that for entries that may hold a newline.`,
		Example: `  switchyard read orders
  switchyard read orders --from 100 --to 110 --json
  switchyard read orders --from $(switchyard tail orders) --follow`,
		Args: takes("LOG"),
	}
	from := cmd.Flags().Uint64("from", 0, "the first `position` to read (default: the trim point)")
	to := cmd.Flags().Uint64("to", 0, "stop before this `position`, or without --follow at the tail if that comes first")
	follow := cmd.Flags().BoolP("follow", "f", false, "wait at the tail for more, until interrupted")
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		options := []client.ReadOption{client.Borrow()}
		if cmd.Flags().Changed("from") {
			options = append(options, client.From(*from))
		}
		if cmd.Flags().Changed("to") {
			options = append(options, client.To(*to))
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
		patience := time.AfterFunc(flags.timeout, func() {
			if !*follow {
				cancel(errNoProgress)
			}
		})
		defer patience.Stop()
		if *follow {
			options = append(options, client.Follow())
			go cancelWhenUnreachable(ctx, log, flags.timeout, cancel)
		}

		out := bufio.NewWriterSize(cmd.OutOrStdout(), 64<<10)
		for chunk, err := range log.ReadChunks(ctx, options...) {
			if err != nil && *follow && cmd.Context().Err() != nil {
				return nil // an interrupt is how following ends
			}
			if err != nil {
				return flags.explain(ctx, err)
			}
			patience.Stop()
			if err := printChunk(out, chunk, flags.json); err != nil {
				return err
			}
			patience.Reset(flags.timeout)
		}
		return nil
	}
	return cmd
}

// cancelWhenUnreachable checks the tail each second, until ctx ends or a check
// takes longer than timeout.
func cancelWhenUnreachable(ctx context.Context, log *client.Log, timeout time.Duration, cancel context.CancelCauseFunc) {
	for {
		patience := time.AfterFunc(timeout, func() { cancel(errNoProgress) })
		_, _ = log.Tail(ctx) // an error is an answer too, and the read will meet it
		patience.Stop()
		if !sleep.For(ctx, time.Second) {
			return
		}
	}
}

func printChunk(out *bufio.Writer, chunk client.Chunk, asJSON bool) error {
	for i, data := range chunk.Entries {
		if asJSON {
			_ = apijson.NewEncoder(out).Encode(apijson.NewEntry(chunk.Position+uint64(i), data))
		} else {
			out.Write(data)
			out.WriteByte('\n')
		}
	}
	return out.Flush() // which reports the failure of any write above
}
