package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// checked is how far the slowest reader has got.
func (l *loadedLog) checked() uint64 {
	slowest := l.readers[0].next.Load()
	for _, r := range l.readers {
		slowest = min(slowest, r.next.Load())
	}
	return slowest
}

// trim keeps trimming the log to where its slowest reader was a while ago.
func (l *Load) trim(ctx context.Context, log *loadedLog) error {
	type mark struct {
		at       time.Time
		position uint64
	}
	var marks []mark
	for every := min(l.config.Retain, time.Second); sleep.For(ctx, every); {
		marks = append(marks, mark{time.Now(), log.checked()})
		var before uint64
		for len(marks) > 0 && time.Since(marks[0].at) >= l.config.Retain {
			before, marks = marks[0].position, marks[1:]
		}
		if before == 0 {
			continue
		}
		if _, err := log.Trim(ctx, before); err != nil && ctx.Err() == nil {
			return fmt.Errorf("trim %s: %w", log.Name(), err)
		}
	}
	return nil
}

// begin finds where the readers are to start, and puts the cursor there if there is one.
func (l *loadedLog) begin(ctx context.Context, cursor string) (err error) {
	for {
		if l.start, err = l.Tail(ctx); err != nil || cursor == "" {
			return err
		}
		if err = l.SetCursor(ctx, cursor, l.start); !errors.Is(err, client.ErrTrimmed) {
			return err
		}
	}
}

// moveCursor keeps the cursor just behind the slowest reader, until answering ends.
// It finishes a move that it has begun, which might otherwise land after the cursor's deletion.
func (l *Load) moveCursor(ctx, answering context.Context, log *loadedLog) error {
	for sleep.For(answering, time.Second) {
		ctx, cancel := context.WithTimeout(ctx, l.config.Timeout)
		err := log.SetCursor(ctx, l.config.Cursor, log.checked())
		if cancel(); err != nil {
			return fmt.Errorf("move the cursor of %s: %w", log.Name(), err)
		}
	}
	return nil
}

// deleteCursors runs even if the load was abandoned, since a cursor left behind stops all trimming.
func (l *Load) deleteCursors(ctx context.Context) error {
	if l.config.Cursor == "" {
		return nil
	}
	return l.each(context.WithoutCancel(ctx), len(l.logs), func(ctx context.Context, i int) error {
		if log := l.logs[i]; log != nil {
			if err := log.DeleteCursor(ctx, l.config.Cursor); err != nil {
				return fmt.Errorf("delete the cursor of %s: %w", log.Name(), err)
			}
		}
		return nil
	})
}
