package logcopy

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// A patience ends a context when a cluster has owed answers for some time and given none. The time in which the other end of the copy is slow does not count.
type patience struct {
	limit   time.Duration // zero for none
	cancel  context.CancelFunc
	expired atomic.Bool

	mu    sync.Mutex
	owed  int
	timer *time.Timer
}

func withPatience(ctx context.Context, limit time.Duration) (context.Context, *patience) {
	ctx, cancel := context.WithCancel(ctx)
	p := &patience{limit: limit, cancel: cancel}
	p.timer = time.AfterFunc(time.Hour, func() {
		p.expired.Store(true)
		cancel()
	})
	p.timer.Stop()
	return ctx, p
}

// add counts an answer that is now owed, or with -1 one that has come.
func (p *patience) add(answers int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.owed += answers; p.owed == 0 || p.limit == 0 {
		p.timer.Stop()
	} else if answers < 0 || p.owed == answers {
		p.timer.Reset(p.limit)
	}
}

func (p *patience) explain(err error) error {
	if err != nil && p.expired.Load() {
		return fmt.Errorf("no progress for %s: %w", p.limit, err)
	}
	return err
}

func (p *patience) end() {
	p.timer.Stop()
	p.cancel()
}
