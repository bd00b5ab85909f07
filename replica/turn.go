package replica

import (
	"errors"
	"math"
	"time"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// Replicas that share a store take turns to write snapshots. Each that finds one
// due appends a claim, and the first claim in the log wins. Nothing but effort
// rests on that: if the winner dies, the next turn comes all the same. Where a snapshot
// must not wait for that, see [Replica.watchSnapshots] and [Replica.help].
type turn struct {
	// bytes counts the commands since the last claim that won, which was at since.
	bytes int64
	since time.Time
	began uint64 // the position after that claim
	// urgent says that replicas which start from the present snapshots would meet a
	// gap or a correction.
	urgent bool
}

// A claim is also a check: the snapshot is of the state at the claim, so the
// reports on that check are what confirms it.
type claim struct {
	Cursor      string
	Incarnation uint64
	// MadeAt is how far the claimant had applied the log.
	MadeAt uint64
}

// leastSnapshotBytes keeps a small state from being written all the time.
const leastSnapshotBytes = 1 << 30

// due weighs the commands since the last snapshot against its size, so that writing
// snapshots costs a fixed share of writing the log, however large the state is.
// See [behind] for when one is put off.
func (t *turn) due(c *Config, size int64, putOff bool) bool {
	enough, some := c.SnapshotBytes, int64(0)
	if enough == 0 {
		enough, some = max(leastSnapshotBytes, 2*size), size/16
	}
	if putOff {
		return t.urgent || t.bytes/mostPutOff >= enough
	}
	return t.urgent || t.bytes >= enough || t.bytes > some && time.Since(t.since) >= c.SnapshotInterval
}

// claimed takes no notice of a claim that was made in an earlier turn, however late it lands.
func (t *turn) claimed(position, madeAt uint64) (won bool) {
	won = madeAt >= t.began
	if won {
		*t = turn{since: time.Now(), began: position + 1}
	}
	return won
}

// hearClaim acts on the claim that has just been passed. The lock is held for writing.
func (r *Replica[R]) hearClaim(c claim) {
	r.openCheck()
	won := c.Cursor == r.config.Cursor && r.turn.claimed(r.Position-1, c.MadeAt)
	if !won || c.Incarnation != r.proposals.proposer {
		return
	}
	a := r.attempt.Swap(nil)
	if a != nil {
		a.capture, a.checks = r.capture(), r.Checks.clone()
		close(a.captured)
	}
}

func (r *Replica[R]) takeTurns() {
	// unconfirmed is the turn in which nobody confirmed this replica's snapshot. That is due again once another replica agrees with this one.
	unconfirmed := uint64(math.MaxUint64)
	for sleep.For(r.ctx, pollInterval) {
		r.mu.RLock()
		began := r.turn.began
		r.mu.RUnlock()
		// A later turn does not count, since it has a head start of its own.
		urgent := false
		due := func() bool {
			urgent = r.turn.urgent || began == unconfirmed && r.Checks.confirmedAfter(began)
			wanted := (urgent || r.turn.due(&r.config, r.SnapshotSize, r.anyBehind())) && r.Checks.mayWrite(r.snapshotTrust.context()) == nil
			return r.turn.began == began && (wanted || r.vouched.Load() && r.snapshotTrust.context().Err() == nil)
		}
		if !r.awaitHeadStart(began, due) {
			continue
		}
		_, err := r.snapshot(r.ctx, due)
		if err != nil && !errors.Is(err, errNotMyTurn) && r.ctx.Err() == nil {
			r.config.Logger.Error("cannot take a snapshot; the log grows until one succeeds", "error", err)
			sleep.For(r.ctx, time.Second)
			r.mu.Lock()
			if errors.Is(err, ErrUnconfirmed) {
				unconfirmed = r.turn.began
			} else if urgent {
				r.turn.urgent = true
			}
			r.mu.Unlock()
		}
	}
}

// headStartRounds divides the head start. Each round includes a tail check, so a slow
// log, which holds the last writer up, holds the others up too.
const headStartRounds = 20

// awaitHeadStart reports whether a snapshot is due, and still is once the last one's writer has had its chance.
//
// Two replicas' files seldom have the same bytes, so snapshots of them are
// incremental only while one replica writes them all. It gets a head start.
func (r *Replica[R]) awaitHeadStart(began uint64, due func() bool) bool {
	rounds := 0
	if _, durable := r.machine.(Durable); durable && (began == 0 || began != r.ownTurn.Load()) {
		rounds = headStartRounds
	}
	for ; ; rounds-- {
		r.mu.RLock()
		still := due()
		r.mu.RUnlock()
		if !still || rounds == 0 {
			return still
		}
		if !sleep.For(r.ctx, min(r.config.ReportInterval, time.Second)/headStartRounds) || r.reachTail(r.ctx) != nil {
			return false
		}
	}
}
