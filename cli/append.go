package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

func newAppendCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "append LOG",
		Short: "Append each line of standard input",
		Long: `Append each line of standard input as one entry of up to 1 MiB, pipelined and in
order, and print each one's position as it is acknowledged. The command stops at
the first line that fails, and after a failed condition no later line lands.

With --writer, the same command can safely be run again after any failure: a line
that has landed gets its old position, or a dash if the log has forgotten that.
A run that comes after the log has forgotten the writer fails instead of appending
the lines a second time. A log that has had a loss accepted, or has forgotten a
million names, takes a new name only with --epoch. Use a name for one input only.
The log compares a writer's last 4,096 lines one by one, and the earlier ones all
together. A run fails at its end if one of those has changed, or if it stops among
them. If the log cannot compare them, as after an upgrade, the command looks for
them there, and fails if it cannot read them.

A pipe ends in the same way if the program that writes it is killed. So with
--writer, text from a pipe must end with a newline, though a file's need not.

With --expect-tail, each line must land right after the one before.

With --format json, each line is an object with the entry in "text" or "base64", as
'read --json' prints it. Use that for entries that are binary or hold a newline.
Its "tag" is stored too, and its other fields are not. --json changes only the output.`,
		Example: `  echo hello | switchyard append orders
  switchyard append orders --writer import-7 < orders.txt
  switchyard read orders --json | switchyard append copy --format json
  echo hello | switchyard append orders --tag 7
  printf 'debit\ncredit\n' | switchyard append ledger --atomic --expect-tail 42
  switchyard append ledger --atomic --fence 3 < /dev/null   # only raise the fence`,
		Args: takes("LOG"),
	}
	var a appender
	// A name lets an import be run again with no line landing twice; nothing was measured. It is off because the caller must keep
	// the name to one run at a time. Give one when a run may be repeated. See journal/deduplication.md.
	name := cmd.Flags().String("writer", "", "give the lines tokens under this `name`, so that none lands twice")
	sequence := cmd.Flags().Uint64("sequence", 0, "the `number` of the first token; a writer's tokens count from 0")
	epoch := cmd.Flags().Uint64("epoch", 0, "the writer's epoch: the `number` that \"tail --json\" gave before its first run")
	cmd.Flags().Uint64Var(&a.generation, "generation", 0, "the `number` of the generation that --fence belongs to")
	expectTail := cmd.Flags().Uint64("expect-tail", 0, "append only if the tail is this `position`")
	cmd.Flags().Uint64Var(&a.fence, "fence", 0, "append only if the log's fence is at most this `value`, and raise it to that")
	// This makes the lines one batch, which is also the fast way with --expect-tail; by how much was not measured. It is off
	// because a batch holds 1 MiB at most, and waits for the input's end. Turn it on when the lines belong together. See
	// journal/smaller-choices.md.
	cmd.Flags().BoolVar(&a.atomic, "atomic", false, "append all the lines or none, as one batch of up to 1 MiB with one token")
	format := cmd.Flags().String("format", "text", "the `format` of the input: text, or json as 'read --json' prints it")
	var tags tagList
	cmd.Flags().Var(&tags, "tag", "give every entry this tag, by which readers can choose it")
	a.flags = addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if a.format = lineFormats[*format]; a.format.decode == nil {
			return withHelpHint(cmd, fmt.Errorf("--format is text or json, not %q", *format))
		}
		if len(tags) > 1 {
			return withHelpHint(cmd, errors.New("an entry has only one tag; to give each line its own, use --format json"))
		} else if len(tags) == 1 {
			a.format.tag = &tags[0]
		}
		var options []client.WriterOption
		if *name != "" {
			options = append(options, client.Named(*name, *sequence))
			a.firstToken = sequence
		} else if cmd.Flags().Changed("writer") { // A script with an unset variable would run again, and land twice.
			return withHelpHint(cmd, errors.New("--writer needs a name"))
		} else if cmd.Flags().Changed("sequence") {
			return withHelpHint(cmd, errors.New("--sequence needs --writer"))
		} else if cmd.Flags().Changed("epoch") {
			return withHelpHint(cmd, errors.New("--epoch needs --writer"))
		}
		if cmd.Flags().Changed("epoch") {
			options = append(options, client.WithEpoch(*epoch))
		}
		if cmd.Flags().Changed("generation") {
			options = append(options, client.InGeneration(a.generation))
		}
		if cmd.Flags().Changed("expect-tail") {
			a.expectTail = expectTail
		}
		c, err := a.flags.dial()
		if err != nil {
			return err
		}
		defer c.Close()
		a.log = c.Log(args[0])
		a.writer = a.log.NewWriter(options...)
		defer a.writer.Close()
		a.metConditions = sync.OnceValue(func() bool { return a.askIfMet(cmd.Context(), c, args[0], *name, *sequence) })
		input := cmd.InOrStdin()
		if isPipe(input) { // A part of a JSON object is refused as it is.
			input = &pipedInput{Reader: input, ctx: cmd.Context(), wholeLines: *name != "" && *format == "text", oneBatch: a.atomic}
		}
		return a.run(cmd.Context(), input, cmd.OutOrStdout())
	}
	return cmd
}

type appender struct {
	flags             *clientFlags
	log               *client.Log
	writer            *client.Writer
	firstToken        *uint64 // nil unless the writer is named
	expectTail        *uint64 // of the first line
	fence, generation uint64
	atomic            bool
	format            lineFormat
	metConditions     func() bool // see askIfMet
	forgotten         forgottenLines
}

// askIfMet reports whether the log says that no condition of a writer has failed, from a sequence number on. It
// remembers that for longer than the answers. A token that is out of sequence uses nothing up, and is STOPPED if one has.
func (a *appender) askIfMet(ctx context.Context, c *client.Client, log, writer string, from uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, a.flags.timeout)
	defer cancel()
	request := &api.AppendRequest{Log: log, Writer: &api.Writer{Name: writer}, Batch: &api.Batch{Sequence: math.MaxUint64}, PipelineStart: &from}
	return errors.Is(c.Do(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		_, err := api.NewLogClient(conn).Append(ctx, request)
		return err
	}), client.ErrOutOfSequence)
}

// A receipt is the answer to one batch, once done is closed.
type receipt struct {
	entries  int
	hash     uint64 // of its first entry. Only an atomic batch has more, and no batch follows that one.
	done     chan struct{}
	position uint64
	err      error
}

func (r *receipt) answer(position uint64, err error) {
	r.position, r.err = position, err
	close(r.done)
}

func (a *appender) run(ctx context.Context, stdin io.Reader, stdout io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	// A read of stdin cannot be interrupted, so the sender is not waited for.
	receipts := make(chan *receipt, api.MaxUnanswered)
	var sendErr error
	go func() {
		defer close(receipts)
		sendErr = a.send(ctx, stdin, receipts)
	}()

	out := bufio.NewWriter(stdout)
	defer out.Flush()
	for line := 1; ; {
		if len(receipts) == 0 {
			if err := out.Flush(); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return a.blame(line, errInterrupted)
		case r, more := <-receipts:
			if !more && sendErr == nil {
				return a.confirm(ctx)
			} else if !more {
				return sendErr
			}
			if err := a.await(ctx, r, out); err != nil {
				return a.blame(line, a.unlessResumed(ctx, line, err))
			}
			line += r.entries
		}
	}
}

// confirm fails unless the lines that got a dash are in the log. All have their answers.
func (a *appender) confirm(ctx context.Context) error {
	err := a.writer.Flush(ctx)
	if errors.Is(err, client.ErrAlreadyLanded) {
		return a.forgotten.confirm(ctx, a.log, a.flags.timeout)
	}
	return err
}

// await prints a batch's answer when it comes. Only this wait counts towards
// --timeout: neither a quiet stdin nor a slow stdout is the cluster's failure.
func (a *appender) await(ctx context.Context, r *receipt, out *bufio.Writer) error {
	select {
	case <-r.done:
	default:
		if err := out.Flush(); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeoutCause(ctx, a.flags.timeout, errNoProgress)
		defer cancel()
		select {
		case <-r.done:
		case <-ctx.Done():
			// Flush fails at once, and knows what has been going wrong.
			return a.flags.explain(ctx, cmp.Or(a.writer.Flush(ctx), context.Cause(ctx)))
		}
	}
	return a.flags.explain(ctx, a.print(out, r))
}

// send sends the input, and queues a receipt for each batch before it does, so
// that a writer that is too full to take the batch counts as a lack of progress.
func (a *appender) send(ctx context.Context, stdin io.Reader, receipts chan<- *receipt) error {
	batches := a.format.eachLine
	if a.atomic {
		batches = a.format.allLines
	}
	var sent uint64
	for batch, err := range batches(stdin) {
		if err != nil {
			return err
		}
		entries := batch.Entries
		batch.Fence, batch.Generation = a.fence, a.generation
		if a.expectTail != nil {
			batch.ExpectTail = new(*a.expectTail + sent)
		}
		sent += uint64(len(entries))

		r := &receipt{entries: len(entries), done: make(chan struct{})}
		if len(entries) > 0 {
			r.hash = hashLine(entries[0], batch.Tags[0])
		}
		select {
		case receipts <- r:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if err := a.writer.Send(ctx, batch, r.answer); err != nil {
			r.answer(0, err)
			return err
		}
	}
	return nil
}

func (a *appender) print(out io.Writer, r *receipt) error {
	// A forgotten answer may have been a refusal, even without conditions: the log may have had a fence.
	forgotten := errors.Is(r.err, client.ErrAlreadyLanded) && a.metConditions()
	if r.err != nil && !forgotten {
		return r.err
	}
	if forgotten {
		a.forgotten.add(r.hash)
	} else {
		a.forgotten.landed(r.position)
	}
	for position := r.position; position < r.position+uint64(r.entries); position++ {
		switch {
		case forgotten && a.flags.json:
			fmt.Fprintln(out, `{"position":null}`)
		case forgotten:
			fmt.Fprintln(out, "-")
		case a.flags.json:
			fmt.Fprintf(out, "{\"position\":%d}\n", position)
		default:
			fmt.Fprintln(out, position)
		}
	}
	return nil
}

// unlessResumed explains a refusal that a named writer's token has kept from a stop which has ended.
// That answer is final, so the rest of the input must go on under the tokens after it.
func (a *appender) unlessResumed(ctx context.Context, line int, refusal error) error {
	if a.firstToken == nil || !errors.Is(refusal, client.ErrFenced) || api.AsError(refusal).Value != api.StopFence {
		return refusal
	}
	ctx, cancel := context.WithTimeout(ctx, a.flags.timeout)
	defer cancel()
	if now, err := a.log.Bounds(ctx); err != nil || now.Fence == api.StopFence {
		return refusal
	}
	return api.Errorf(api.Error_FENCED, "this was refused while the log was stopped, which used up its token; the log has gone on since, "+
		"so run the command with the input from line %d on, and with --sequence %d", line, *a.firstToken+uint64(line))
}

// blame says which line failed, and what is known of it and of those behind it.
func (a *appender) blame(line int, err error) error {
	if api.AsError(err).Retryable() {
		return fmt.Errorf("lines from %d on may or may not have landed: %w", line, err)
	}
	if a.atomic {
		return err
	}
	return fmt.Errorf("line %d: %w", line, err)
}
