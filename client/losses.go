package client

import (
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// losses is what a router's watches have said of accepted losses. It spares a writer that has been idle a round trip: see [Writer.wasAway].
//
// No answer depends on it. Suppose that a loss goes unheard, because the spare's node froze just before. The writer's
// next batch is then EXPIRED, and takes a new token if that was its only attempt. Otherwise its caller is told that it may have landed.
type losses struct {
	// mark is the last one heard, and changed is when it first was. See [api.WatchNodeResponse.LossMark].
	mark    uint64
	changed time.Time
}

// hearFrom takes note of a response to a connection's watch, which may be nil. The router's lock is held.
func (r *router) hearFrom(c *conn, response *api.WatchNodeResponse) {
	mark := response.GetLossMark()
	c.outOfTouch = response != nil && !response.InTouch
	c.tellsOfLosses = mark != 0 && c.watch.node != ""
	if mark != 0 && mark != r.losses.mark {
		r.losses = losses{mark, time.Now()}
	}
}

// noLossSince reports whether a node would have told the client of a loss that was accepted after a time, and has not.
// A watch that has just ended will do, as when the client has moved to its spare, since a loss takes a longer outage.
func (r *router) noLossSince(t time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	vouches := func(c *conn) bool { return c != nil && c.tellsOfLosses && c.watch.openWithin(leastLossOutage) }
	return !r.losses.changed.After(t) && (vouches(r.spare) || vouches(r.active))
}
