package replica

import (
	"time"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/sleep"
)

// Replicas that share a store take turns to write snapshots. Each that finds one
// due appends a claim, and the first claim in the log wins. Nothing but effort
// rests on that: if the winner dies, the next turn comes all the same.
type turn struct {
	// bytes counts the commands since the last claim that won, which was at since.
	bytes int64
	since time.Time
	began uint64 // the position after that claim
}

const turnCheckInterval = 50 * time.Millisecond

func (t *turn) due(c *Config) bool {
	return t.bytes >= c.SnapshotBytes || t.bytes > 0 && time.Since(t.since) >= c.SnapshotInterval
}

// claimed takes no notice of a claim that was made in an earlier turn, however late it lands.
func (t *turn) claimed(position, madeAt uint64) {
	if madeAt >= t.began {
		*t = turn{since: time.Now(), began: position + 1}
	}
}

func (r *Replica[R]) takeTurns() {
	for sleep.For(r.ctx, turnCheckInterval) {
		r.mu.RLock()
		due := r.turn.due(&r.config)
		r.mu.RUnlock()
		if !due {
			continue
		}
		won, err := r.claim()
		if won {
			_, err = r.Snapshot(r.ctx)
		}
		if err != nil && r.ctx.Err() == nil {
			r.config.Logger.Error("cannot take a snapshot; the log grows until one succeeds", "error", err)
			sleep.For(r.ctx, time.Second)
		}
	}
}

func (r *Replica[R]) claim() (won bool, err error) {
	// A replica that is behind would claim a turn that is over.
	if err := r.Sync(r.ctx); err != nil {
		return false, err
	}
	r.mu.RLock()
	due, madeAt := r.turn.due(&r.config), r.Position
	r.mu.RUnlock()
	if !due {
		return false, nil
	}
	claim := entry{kind: kindClaim, a: madeAt, data: []byte(r.config.Cursor)}
	position, err := r.writer.Append(r.ctx, client.Batch{Entries: [][]byte{claim.appendTo(nil)}})
	if err == nil {
		err = r.await(r.ctx, position+1)
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	return err == nil && r.turn.began == position+1, err
}
