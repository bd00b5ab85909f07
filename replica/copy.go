package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// A copy of a log lacks whatever its source took later, and its positions mean other entries there.
// A replica that served a copy as if it were the source would give stale reads, and hand out
// numbers again. So no replica serves a standby, and one serves any other copy only with proof that
// the operator has forked the database in that very log. Likewise a source lacks whatever its promoted
// standby takes, so no replica serves a log that is stopped.
//
// The proof is a cursor, since cursors outlive trims and no copy takes them along. Its name has the
// position of the promotion, and it is so far ahead that it holds no trim back.
// A machine that is a [ForkKeeper] has the proof in its state instead.

var (
	// ErrStandby means that the log is a copy which has not been promoted, and so may be behind its source.
	ErrStandby = errors.New("a database cannot run on a standby")
	// ErrLogStopped means that the log has been stopped, as a promotion does to a source. The database may have gone on in a copy.
	ErrLogStopped = errors.New("the database's log is stopped, and may have been succeeded by a copy")
	// ErrUnforked means that the log is a copy of another, and that the database has not been forked in it. See [Fork].
	ErrUnforked = errors.New("the database has not been forked")
)

// A ForkKeeper is a state machine that is forked by a command of its own, in place of [Fork].
type ForkKeeper interface {
	// Forked reports whether the state has applied that command at or after a position.
	Forked(promotedAt uint64) bool
}

// Fork lets replicas start in a forked, restored or promoted log, as a database apart from its source's.
// Clients may have seen later states of the source. So if the machine gives out numbers, such as
// revisions, first [Submit] a command that moves them on. If the log is trimmed, first call [Inherit].
//
// Fork takes the admin grant, and appends nothing. It may be repeated, and replicas may be running.
func Fork(ctx context.Context, log *client.Log) error {
	bounds, err := log.Bounds(ctx)
	if err != nil {
		return err
	} else if err := checkPromoted(log, bounds); err != nil {
		return err
	}
	return log.Only(bounds.LogId).SetCursor(ctx, forkCursor(*bounds.Copy.PromotedAt), math.MaxInt64)
}

func forkCursor(promotedAt uint64) string { return fmt.Sprintf("forked-at-%d", promotedAt) }

func checkPromoted(log *client.Log, bounds *api.TailResponse) error {
	if bounds.Copy == nil || bounds.Copy.PromotedAt == nil {
		return fmt.Errorf("log %q is neither a fork, a restored backup nor a promoted standby", log.Name())
	}
	return nil
}

// refuseStandby fails as the cluster fails an append to a standby, so a running replica keeps its state.
func refuseStandby(log *client.Log, bounds *api.TailResponse) error {
	if bounds.Copy == nil || bounds.Copy.PromotedAt != nil {
		return nil
	}
	return fmt.Errorf("%w: %w: log %q is a copy of %q in cluster %s, and may be behind it. Give the replica that cluster's endpoints, "+
		"or move the database here with 'switchyard log promote' and then 'switchyard db fork'",
		client.ErrForbidden, ErrStandby, log.Name(), bounds.Copy.Source.GetLog(), bounds.Copy.Source.GetClusterId())
}

// refuseStopped comes with every tail check that a read relies on. A standby is promoted only after its source has
// been stopped, so a check that finds no stop comes before every write there.
func refuseStopped(log *client.Log, bounds *api.TailResponse) error {
	if bounds.Fence != api.StopFence {
		return nil
	}
	return fmt.Errorf("%w: if a standby of %q has been promoted, use the replicas there; otherwise run 'switchyard log reset-fence %[2]s'", ErrLogStopped, log.Name())
}

// admitCopy refuses what it can before the replica has touched the log, the store or the machine.
func admitCopy(ctx context.Context, machine any, log *client.Log, bounds *api.TailResponse) error {
	if err := cmp.Or(refuseStandby(log, bounds), refuseStopped(log, bounds)); err != nil || bounds.Copy == nil {
		return err
	}
	if _, keeps := machine.(ForkKeeper); keeps {
		if bounds.Tail == *bounds.Copy.PromotedAt { // No entry is the log's own, so none is the fork.
			return unforked(log, bounds, "")
		}
		return nil
	}
	proof := forkCursor(*bounds.Copy.PromotedAt)
	cursors, err := log.Cursors(ctx, proof)
	if _, forked := cursors[proof]; err != nil || forked {
		return err
	}
	return unforked(log, bounds, " --custom")
}

// checkForked asks a [ForkKeeper] that has caught up with a copy.
func (r *Replica[R]) checkForked(ctx context.Context, bounds *api.TailResponse) error {
	keeper, keeps := r.machine.(ForkKeeper)
	if !keeps || bounds.Copy == nil {
		return nil
	}
	for {
		r.mu.Lock()
		settled := r.corrupt == nil && !r.retracing()
		forked := settled && keeper.Forked(*bounds.Copy.PromotedAt)
		next := r.progress.position.Load() + 1
		r.mu.Unlock()
		if forked {
			return nil
		} else if settled {
			return unforked(r.config.Log, bounds, "")
		} else if err := r.await(ctx, next); err != nil { // A correction or a trim has only just come.
			return err
		}
	}
}

func unforked(log *client.Log, bounds *api.TailResponse, flags string) error {
	return fmt.Errorf("%w: log %q is a copy of %q in cluster %s, and lacks what that took from position %d on. Give the replica that log, "+
		"or go on in this one with 'switchyard db fork %[2]s%[6]s', which keeps whatever has been written here",
		ErrUnforked, log.Name(), bounds.Copy.Source.GetLog(), bounds.Copy.Source.GetClusterId(), *bounds.Copy.PromotedAt, flags)
}
