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
	// A long backup takes long to list. The copier waits restFactor times as long before it confirms the target again.
	restFactor = 10
	// queuedPieces lets the source and the target work at once.
	queuedPieces = 16
)

// A transfer is one pass from a place in the source to the copy's end.
type transfer struct {
	*Copier
	pieces chan *Piece
	mu     sync.Mutex // guards the copier's progress
	// confirmed is how far the target was last seen to reach. No cursor and no result goes further.
	confirmed uint64
}

// transfer pipes the source into the target. Whatever stops the source, the target still stores what has been read.
func (c *Copier) transfer(ctx context.Context, from Place, report *api.SourceReport) error {
	t := &transfer{Copier: c, pieces: make(chan *Piece, queuedPieces), confirmed: from.Position}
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
	var keeper errgroup.Group
	keeper.Go(func() error {
		defer stop()
		return t.keep(reading)
	})
	reader.Go(func() error {
		for c.OnProgress(t.now()); sleep.For(writing, progressEvery); {
			c.OnProgress(t.now())
		}
		return nil
	})
	err := c.Target.write(writing, t.pieces, t.stored)
	stop()
	unconfirmed := keeper.Wait()
	if unconfirmed == nil {
		unconfirmed = t.confirm(writing)
	}
	abandon()
	err = cmp.Or(err, unconfirmed, reader.Wait())
	c.progress.Tail = t.confirmed
	return err
}

// confirm checks that the target still has all that has been stored. A volume may have been away when a part was written.
func (t *transfer) confirm(ctx context.Context) error {
	tail := t.now().Tail
	identity, err := t.Target.confirm(ctx, tail, t.history.forks)
	if err == nil {
		t.confirmed, t.cursor.identity = tail, identity
	}
	return err
}

// keep moves the source's cursor behind the target, until the context ends or the target cannot be confirmed.
// It does both while the source is idle too, since a backup may lose a part, and a restore of the source's cluster the cursor.
func (t *transfer) keep(ctx context.Context) error {
	held, heldAt := t.confirmed, time.Now()
	for rest := lookEvery; sleep.For(ctx, rest); {
		began := time.Now()
		if t.now().Tail == held && began.Sub(heldAt) < idleReportEvery {
			continue
		}
		if err := t.confirm(ctx); err != nil && ctx.Err() == nil {
			return err
		}
		rest = max(lookEvery, restFactor*time.Since(began))
		if t.cursor.move(ctx, t.confirmed) == nil {
			held, heldAt = t.confirmed, time.Now()
		}
	}
	return nil
}

func (t *transfer) send(ctx context.Context, p *Piece) error {
	if _, to, ok := extent(p); ok {
		t.history.add(to)
	}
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

// watch keeps the target told of the source's tail. After a failure it waits for its next turn.
func (t *transfer) watch(ctx context.Context, first *api.SourceReport) {
	told, toldAt, awaited, reached := first, time.Now(), first, t.now().Tail
	for sleep.For(ctx, lookEvery) {
		due := time.Since(toldAt) >= idleReportEvery
		tail := t.now().Tail
		moved := tail > reached
		reached = tail
		_, latest, err := t.Source.look(ctx)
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
