package logcopy

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

const (
	progressEvery = 250 * time.Millisecond
	// The copier looks at the source and moves its cursor every lookEvery. It tells the target of an idle source every idleReportEvery.
	lookEvery       = time.Second
	idleReportEvery = 5 * time.Second
	// queuedPieces lets the source and the target work at once.
	queuedPieces = 16
)

// A transfer is one pass from a place in the source to the copy's end.
type transfer struct {
	*Copier
	pieces chan *Piece
	mu     sync.Mutex // guards the copier's progress
}

// transfer pipes the source into the target. Whatever stops the source, the target still stores what has been read.
func (c *Copier) transfer(ctx context.Context, from Place, report *api.SourceReport) error {
	t := &transfer{Copier: c, pieces: make(chan *Piece, queuedPieces)}
	t.aimAt(report.Tail)
	writing, abandon := context.WithCancel(context.WithoutCancel(ctx))
	defer abandon()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(c.Timeout, abandon) })()
	reading, stop := context.WithCancel(ctx)
	defer stop()

	// A promotion must go beyond the source's generation and epoch, so the target hears of those before any entry.
	t.pieces <- &Piece{Report: t.tell(report, report)}
	var reader errgroup.Group
	reader.Go(func() error {
		defer close(t.pieces)
		var watcher sync.WaitGroup
		defer watcher.Wait()
		defer stop()
		watcher.Go(func() { t.watch(reading, report) })
		return c.Source.read(reading, from, c.end, func(p *Piece) error { return t.send(reading, p) })
	})
	reader.Go(func() error {
		for c.OnProgress(t.now()); sleep.For(writing, progressEvery); {
			c.OnProgress(t.now())
		}
		return nil
	})
	err := c.Target.write(writing, t.pieces, t.stored)
	stop()
	abandon()
	return cmp.Or(err, reader.Wait())
}

func (t *transfer) send(ctx context.Context, p *Piece) error {
	select {
	case t.pieces <- p:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (t *transfer) stored(p *Piece) {
	from, to, ok := extent(p)
	if !ok {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.progress.Tail, t.progress.Goal = to.Position, max(t.progress.Goal, to.Position)
	if p.Gap == nil {
		t.progress.Entries += to.Position - from
		t.progress.Bytes += uint64(size(p))
	}
}

func (t *transfer) now() Progress {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.progress
}

func (t *transfer) aimAt(sourceTail uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.progress.Goal = max(t.progress.Tail, min(t.end, sourceTail))
}

// watch keeps the target told of the source's tail, and the source's cursor at the target's. After a failure it waits for its next turn.
func (t *transfer) watch(ctx context.Context, first *api.SourceReport) {
	told, toldAt, awaited, held := first, time.Now(), first, t.now().Tail
	for sleep.For(ctx, lookEvery) {
		step, cancel := context.WithTimeout(ctx, t.Timeout)
		due := time.Since(toldAt) >= idleReportEvery
		tail := t.now().Tail
		moved := tail > held
		if (moved || due) && t.Source.hold(step, t.key, tail) == nil {
			held = tail
		}
		_, latest, err := t.Source.look(step)
		cancel()
		if err != nil && ctx.Err() == nil && t.Follow {
			t.OnWarning(err)
			_ = t.send(ctx, &Piece{Report: new(api.SourceReport)}) // Its answer says whether the target has been promoted meanwhile.
		}
		if err != nil || !moved && !due && latest.Tail == told.Tail && latest.Epoch == told.Epoch {
			continue
		}
		t.aimAt(latest.Tail)
		report := t.tell(latest, awaited)
		if report.CompleteUntil != nil {
			awaited = latest
		}
		told, toldAt = latest, time.Now()
		_ = t.send(ctx, &Piece{Report: report})
	}
}

// tell returns the latest look at the source as the target should hear it. The target is complete until the time of the later look whose tail it has reached.
func (t *transfer) tell(latest, earlier *api.SourceReport) *api.SourceReport {
	report := proto.CloneOf(latest)
	if tail := t.now().Tail; tail < earlier.Tail {
		report.CompleteUntil = nil
	} else if tail < latest.Tail {
		report.CompleteUntil = earlier.CompleteUntil
	}
	return report
}
