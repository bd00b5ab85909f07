package engine

import (
	"errors"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/background"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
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
	var sweep *background.Job
	sweep = background.NewJob(e.Loop, e.config.Logger, "deleting access tokens", e.Peers.InTurn, func(t *loop.Task) error {
		now := e.Peers.Reached()
		if now.IsZero() {
			return errors.New("too few nodes answer to tell the time")
		}
		next, err := e.Store.DeleteLapsedAccessTokens(t, now.Add(-lapsedFor))
		if !next.IsZero() {
			// Tokens that lapse close together go together. It looks again within the hour, since the clocks may have been corrected by then.
			sweep.TriggerIn(min(next.Sub(now), time.Hour) + lapsedFor + time.Second)
		}
		return err
	})
	e.Store.OnAccessTokens(sweep.Trigger)
}
