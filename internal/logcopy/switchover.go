package logcopy

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// SwitchOver moves the appends from a source to its standby, which are the copier's two [Log]s. It
// stops the source, copies the rest and promotes the standby, and returns the position at which it did.
//
// The standby is promoted only at the tail of a stopped source, so the two never both take appends,
// and the standby has every append that the source acknowledged. A second standby of that source gets
// [ErrSucceeded]. Each step may be repeated, so a call that is cut short is finished by the next.
// After an error, mayBeStopped is unset only if this call has left the source as it was.
func (c Copier) SwitchOver(ctx context.Context) (at uint64, mayBeStopped bool, _ error) {
	source, standby := c.Source.(*Log), c.Target.(*Log)
	source.timeout, standby.timeout = c.Timeout, c.Timeout
	if err := checkSource(ctx, source, standby); err != nil {
		return 0, false, err
	}
	c.Source, c.Target = unheld{source}, existing{standby}
	catchUp := func() error {
		pass := c
		if _, err := pass.Run(ctx); !errors.Is(err, client.ErrFenced) { // If another call has promoted it, the last step checks where.
			return err
		}
		return nil
	}
	// A first pass shortens the time without appends, and shows that the standby can be completed at all.
	if err := catchUp(); err != nil {
		return 0, false, err
	} else if err := tryCursor(ctx, source, standby); err != nil {
		return 0, false, err
	}
	stopping, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	tail, err := source.log.Stop(stopping)
	if err != nil {
		return 0, api.AsError(err).Retryable(), source.explain(err)
	} else if err := catchUp(); err != nil {
		return 0, true, err
	} else if err := succeed(ctx, source, standby, tail); err != nil {
		return 0, true, err
	}
	promoting, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	at, err = standby.log.Promote(promoting, &tail, client.Confirmed)
	return at, true, standby.explain(err)
}

// checkSource fails unless a log is the one whose appends a standby copies.
func checkSource(ctx context.Context, source, standby *Log) error {
	copied, err := standby.bounds(ctx)
	if err != nil {
		return err
	}
	b, err := source.bounds(ctx)
	switch {
	case err != nil:
		return err
	case b.LogId != copied.Copy.GetSource().GetLogId():
		return refusal("%s is not the standby's source, which was in cluster %s", source, copied.Copy.GetSource().GetClusterId())
	case b.Copy != nil && b.Copy.PromotedAt == nil:
		return refusal("%s is itself a standby, of %q in cluster %s, so to stop it would stop no writer", source, b.Copy.Source.Log, b.Copy.Source.ClusterId)
	}
	return refuseRival(ctx, source, standby, b.Tail)
}

// A stopped source may have several standbys, and only one may take its place. That one first sets a cursor on
// the source, whose name has the tail and the standby's ID. The cursor is so far ahead that it holds no trim back.
const successorPrefix = "promoted-at-%d-"

func successorCursor(standby *Log, tail uint64) string {
	return fmt.Sprintf(successorPrefix+"%016x", tail, standby.id)
}

// succeed makes a standby the only successor of a stopped source. Of two that try at once, at least one finds the other.
func succeed(ctx context.Context, source, standby *Log, tail uint64) error {
	if err := refuseRival(ctx, source, standby, tail); err != nil {
		return err
	} else if err := source.hold(ctx, successorCursor(standby, tail), math.MaxInt64); err != nil {
		return err
	}
	return refuseRival(ctx, source, standby, tail)
}

// tryCursor fails if a source that still runs has no room for that cursor, as when its metadata store is full. To find that
// out after the stop would leave neither log taking appends. A trial's cursor that is left behind holds no trim back either.
func tryCursor(ctx context.Context, source, standby *Log) error {
	if b, err := source.bounds(ctx); err != nil || b.Fence == api.StopFence {
		return err
	}
	trial := fmt.Sprintf("promoting-%016x", standby.id)
	if err := source.hold(ctx, trial, math.MaxInt64); err != nil {
		return fmt.Errorf("a promotion sets a cursor on its source: %w", err)
	}
	return source.release(ctx, trial)
}

// ErrSucceeded means that another standby has taken the source's place, or is about to.
var ErrSucceeded = errors.New("another standby has been chosen to take its place")

func refuseRival(ctx context.Context, source, standby *Log, tail uint64) error {
	ctx, cancel := context.WithTimeout(ctx, source.timeout)
	defer cancel()
	cursors, err := source.log.Cursors(ctx, fmt.Sprintf(successorPrefix, tail))
	delete(cursors, successorCursor(standby, tail))
	for rival := range cursors {
		return fmt.Errorf("%s: %w, and this one lacks whatever that has taken since; if that one has never been promoted, delete it, "+
			"and run 'switchyard cursor delete %s %s' at the source; if it is lost, add --source-lost", source, ErrSucceeded, source.Name, rival)
	}
	return source.explain(err)
}

// unheld is a source on which no cursor is set. The standby's copier has one there already.
type unheld struct{ *Log }

func (unheld) cursors(context.Context) (string, map[string]uint64, error) { return "", nil, nil }
func (unheld) hold(context.Context, string, uint64) error                 { return nil }
func (unheld) release(context.Context, string) error                      { return nil }

// existing is a target that is not made again if it has been deleted.
type existing struct{ *Log }

func (e existing) create(context.Context, *api.Source) error {
	return api.Errorf(api.Error_NO_SUCH_LOG, "%s has been deleted", e.Log)
}
