package replica

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

var (
	// ErrDiverged means that most of the replicas have reported another checksum than
	// this one's. Restart it, without its own state if it keeps one.
	ErrDiverged = errors.New("most replicas contradict this one's state")
	// ErrTied means that as many replicas contradict this one as agree with it, so that either side may be wrong.
	// It serves again once another replica has sided with it. The error matches [ErrUnconfirmed] too.
	ErrTied = fmt.Errorf("%w: as many replicas contradict it as agree; start another replica to break the tie", ErrUnconfirmed)
	// ErrRecovering means that the replica is restoring a snapshot, or is finding its
	// way past lost or skipped entries. It serves again by itself, unless it needs a [Vouch] or has a [Question].
	ErrRecovering = errors.New("the replica is recovering")
)

// A trust is a series of periods. In each, the replica either has no reason to distrust its state, or has one and the same.
type trust struct{ current atomic.Pointer[period] }

type period struct {
	ctx   context.Context
	end   context.CancelCauseFunc
	began time.Time
}

func (t *trust) context() context.Context { return t.current.Load().ctx }

// set begins a period with a reason for distrust, or with none, unless that is the current one's.
func (t *trust) set(why error) (changed bool) {
	old := t.current.Load()
	if old != nil && errors.Is(context.Cause(old.ctx), why) {
		return false
	}
	next := &period{began: time.Now()}
	next.ctx, next.end = context.WithCancelCause(context.Background())
	if why != nil {
		next.end(why)
	}
	t.current.Store(next)
	if old != nil {
		old.end(why)
	}
	return true
}

// Trust returns a context that ends as soon as the state may be wrong, and has
// ended already if it may be wrong now. Its cause is [ErrDiverged], [ErrTied], [ErrRecovering]
// or whatever the state machine failed with.
//
// The replica's own methods heed it. A caller that reads the machine under the
// machine's own locks takes the context first, and shows what it read only if the
// context has not ended since.
func (r *Replica[R]) Trust() context.Context { return r.trust.context() }

func (r *Replica[R]) distrust() error { return context.Cause(r.Trust()) }

// tiePatience is how long calls wait for a new tie to be broken. Reports land one by one, so
// a right replica is tied for a moment whenever a wrong one reports first.
const tiePatience = 2 * time.Second

// outlastTie returns why the state may be wrong, once any new tie has been broken or has lasted for tiePatience.
func (r *Replica[R]) outlastTie(ctx context.Context) error {
	for {
		now := r.trust.current.Load()
		if why := context.Cause(now.ctx); why != ErrTied || time.Since(now.began) >= tiePatience || !sleep.For(ctx, pollInterval) {
			return why
		}
	}
}

// judge brings the trust up to date. The lock is held for writing.
func (r *Replica[R]) judge() {
	var why error
	switch {
	case r.corrupt != nil:
		why = r.corrupt
	case r.retracing():
		why = ErrRecovering
	case r.Checks.dispute().outvoted():
		why = ErrDiverged
	}
	r.snapshotTrust.set(why)
	if dispute := r.Checks.dispute(); why == nil && dispute != nil && !dispute.outvoted() {
		why = ErrTied
	}
	switch changed := r.trust.set(why); {
	case changed && why == ErrDiverged:
		r.config.Logger.Error("most replicas contradict this one, so it answers nothing; restart it, without its own state if it keeps one",
			"position", r.Checks.dispute().Position)
	case changed && why == ErrTied:
		r.config.Logger.Error("as many replicas contradict this one as agree, so it answers nothing; if that lasts, start another replica to break the tie",
			"position", r.Checks.dispute().Position)
	}
}

// retracing reports whether the state may be other than, or older than, one that the replica has shown.
func (r *Replica[R]) retracing() bool {
	return r.recovering || len(r.Plan) > 0 || r.Position < max(r.singly.From, r.silentUntil)
}

// publish lets reads see the state as it now is. The lock is held for writing.
func (r *Replica[R]) publish() {
	r.judge()
	if r.corrupt == nil && !r.retracing() {
		r.progress.advance(r.Position)
	}
}
