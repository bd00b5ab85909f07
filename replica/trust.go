package replica

import (
	"context"
	"errors"
)

var (
	// ErrDiverged means that most of the replicas have reported another checksum than
	// this one's. Restart it, without its own state if it keeps one.
	ErrDiverged = errors.New("most replicas contradict this one's state")
	// ErrRecovering means that the replica is restoring a snapshot, or is finding its
	// way past lost or skipped entries. It serves again by itself.
	ErrRecovering = errors.New("the replica is recovering")
)

// A trust is one period in which the replica has no reason to distrust its state.
type trust struct {
	ctx context.Context
	end context.CancelCauseFunc
}

// Trust returns a context that ends as soon as the state may be wrong, and has
// ended already if it may be wrong now. Its cause is [ErrDiverged], [ErrRecovering]
// or whatever the state machine failed with.
//
// The replica's own methods heed it. A caller that reads the machine under the
// machine's own locks takes the context first, and shows what it read only if the
// context has not ended since.
func (r *Replica[R]) Trust() context.Context { return r.trust.Load().ctx }

func (r *Replica[R]) distrust() error { return context.Cause(r.Trust()) }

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
	old := r.trust.Load()
	if old != nil && errors.Is(context.Cause(old.ctx), why) {
		return
	}
	next := new(trust)
	next.ctx, next.end = context.WithCancelCause(context.Background())
	if why != nil {
		next.end(why)
	}
	r.trust.Store(next)
	if old != nil {
		old.end(why)
	}
	if why == ErrDiverged {
		r.config.Logger.Error("most replicas contradict this one, so it answers nothing; restart it, without its own state if it keeps one",
			"position", r.Checks.dispute().Position)
	}
}

// retracing reports whether the state may be other than, or older than, one that the replica has shown.
func (r *Replica[R]) retracing() bool {
	return r.recovering || len(r.Plan) > 0 || r.Position < r.singly.From
}

// publish lets reads see the state as it now is. The lock is held for writing.
func (r *Replica[R]) publish() {
	r.judge()
	if r.corrupt == nil && !r.retracing() {
		r.progress.advance(r.Position)
	}
}
