package engine

import (
	"cmp"
	"errors"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/background"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// lapsedFor is how long an access token is kept after it has expired or been revoked. Meanwhile a
// database replica can hear of the revocation without reading all the tokens, and its holder is told why.
const lapsedFor = time.Minute

// sweepCursors has the cursors of deleted logs removed from the metadata store.
func (e *Engine) sweepCursors() {
	sweep := background.NewJob(e.Loop, e.config.Logger, "removing a deleted log's cursors", e.Peers.InTurn, e.Store.DeleteOrphanedCursors)
	sweep.Trigger()
	e.Logs.OnChange(func(log *virtuallog.Log) {
		if log.Deleted {
			sweep.Trigger()
		}
	})
}

// sweepAccessTokens has those that have lapsed removed. It goes by a majority
// of the clocks, so that no node with a wrong date deletes tokens that are valid.
func (e *Engine) sweepAccessTokens() {
	var (
		sweep  *background.Job
		expiry expiryWatch
	)
	sweep = background.NewJob(e.Loop, e.config.Logger, "deleting access tokens", e.Peers.InTurn, func(t *loop.Task) error {
		now := e.Peers.Reached()
		if now.IsZero() {
			return errors.New("too few nodes answer to tell the time")
		}
		spare := expiry.look(t.Now(), now)
		next, err := e.Store.DeleteLapsedAccessTokens(t, now.Add(-lapsedFor), spare)
		if len(expiry.doubted) > 0 {
			sweep.TriggerIn(lapsedFor)
		} else if !next.IsZero() {
			// Tokens that lapse close together go together. It looks again within the hour, since the clocks may have been corrected by then.
			sweep.TriggerIn(min(next.Sub(now), time.Hour) + lapsedFor + time.Second)
		}
		return err
	})
	e.Store.OnAccessTokens(sweep.Trigger)
}

// doubtFor is how long an access token is kept that has only seemed to expire.
const doubtFor = 24 * time.Hour

// An expiryWatch tells the tokens that this node has seen run out from those that may only seem expired, because every clock is ahead.
type expiryWatch struct {
	// date is what the majority's clocks showed when this node's showed began.
	began, date time.Time
	// doubted says when this node first found each token of the second kind, by its digest.
	doubted map[string]time.Time
}

// look begins a pass over the lapsed tokens, and returns what says whether to spare one.
func (w *expiryWatch) look(own, date time.Time) func(metastore.AccessToken) bool {
	if w.began.IsZero() {
		w.began, w.date = own, date
	}
	earlier, measured := w.doubted, w.date.Add(own.Sub(w.began))
	w.doubted = map[string]time.Time{}
	return func(token metastore.AccessToken) bool {
		found := cmp.Or(earlier[token.Digest], own)
		ranOut := token.Expires.After(w.date) && token.Expires.Before(measured)
		if ranOut || !token.Revoked.IsZero() || own.Sub(found) >= min(token.Expires.Sub(token.Created), doubtFor) {
			return false
		}
		w.doubted[token.Digest] = found
		return true
	}
}
