package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/process/diagnostics"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

const (
	pollEvery = 250 * time.Millisecond
	barWidth  = 24
)

// await shows the progress of work that the cluster does by itself, on standard
// error, until it is done or has been stuck for --timeout. Then it prints done.
func (f *clientFlags) await(cmd *cobra.Command, done string, poll func(context.Context) (*api.Progress, error)) error {
	bar := newProgressBar(cmd.ErrOrStderr())
	defer bar.clear()
	for moved := time.Now(); ; {
		ctx, cancel := context.WithTimeoutCause(cmd.Context(), f.timeout, errNoProgress)
		p, err := poll(ctx)
		err = f.explain(ctx, err)
		cancel()
		if err != nil {
			return err
		}
		if p.Done {
			bar.clear()
			return f.print(cmd, p, func(w io.Writer) { fmt.Fprintln(w, done) })
		}
		if p.Impossible != "" {
			return fmt.Errorf("%s (%s left in %d segments)", p.Impossible, humanize.IBytes(p.BytesLeft), p.SegmentsLeft)
		}
		if advanced := bar.show(p, time.Now()); advanced || len(p.Stuck) == 0 {
			moved = time.Now()
		} else if time.Since(moved) > f.timeout {
			return fmt.Errorf("stuck for %s, though the cluster goes on trying: %s", f.timeout, p.Stuck[0])
		}
		if !sleep.For(cmd.Context(), pollEvery) {
			return fmt.Errorf("%w; the cluster goes on, unless you repeat the command with --cancel", errInterrupted)
		}
	}
}

// A progressBar redraws one line on a terminal, and elsewhere adds a line for each change.
type progressBar struct {
	w        io.Writer
	terminal bool

	began time.Time
	last  *api.Progress
	moved uint64 // bytes
}

func newProgressBar(w io.Writer) *progressBar {
	b := &progressBar{w: w}
	if queue, ok := w.(*diagnostics.Queue); ok {
		w = queue.To
	}
	if file, ok := w.(*os.File); ok {
		info, err := file.Stat()
		b.terminal = err == nil && info.Mode()&os.ModeCharDevice != 0
	}
	return b
}

// show reports whether less is left than before.
func (b *progressBar) show(p *api.Progress, now time.Time) bool {
	last := b.last
	b.last = p
	if last == nil {
		b.began = now
	}
	b.moved += last.GetBytesLeft() - min(last.GetBytesLeft(), p.BytesLeft)
	b.clear()
	for _, reason := range p.Stuck {
		if !slices.Contains(last.GetStuck(), reason) {
			fmt.Fprintln(b.w, "waiting:", reason)
		}
	}

	line := fmt.Sprintf("%s %s left in %d segments", gauge(b.moved, p.BytesLeft), humanize.IBytes(p.BytesLeft), p.SegmentsLeft)
	if p.BytesLeft > 0 && b.sampled(p.BytesLeft, now) {
		rate := float64(b.moved) / now.Sub(b.began).Seconds()
		line += fmt.Sprintf(", %s/s, about %s to go", humanize.IBytes(uint64(rate)), time.Duration(float64(p.BytesLeft)/rate+1)*time.Second)
	}
	if b.terminal {
		fmt.Fprint(b.w, line)
	} else if last == nil || p.SegmentsLeft != last.SegmentsLeft {
		fmt.Fprintln(b.w, line)
	}
	return p.SegmentsLeft < last.GetSegmentsLeft()
}

// gauge draws the bar itself.
func gauge(done, left uint64) string {
	filled := int(barWidth * done / max(1, done+left))
	return "[" + strings.Repeat("#", filled) + strings.Repeat("-", barWidth-filled) + "]"
}

// sampled reports whether enough has moved to give a rate. Bytes count only as whole
// segments arrive, and the first to do so are the tiny ones.
func (b *progressBar) sampled(left uint64, now time.Time) bool {
	return b.moved > left/10 || b.moved >= 1<<30 && now.Sub(b.began) >= time.Minute
}

func (b *progressBar) clear() {
	if b.terminal {
		fmt.Fprint(b.w, "\r\x1b[K")
	}
}
