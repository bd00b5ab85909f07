package client

import (
	"context"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// Suppose that a node with 12,000 clients has said nothing for 100 ms. It may be gone, or the whole
// cluster may be busy, and then 12,000 reconnections would make that worse. So the client does not
// leave at a timeout. It hedges: its streams stay open while it connects to another node, and they
// move only if that node answers while theirs is still silent. A hedge takes tokens from the retry
// budget, and one that was needless lengthens the margin, so hedges die out under overload.
//
// A writer that moves sends all that is unanswered again, in order and with the same tokens. What it had
// sent to the old node may still land, so it stays counted as an attempt of unknown outcome: see [batch].

// hear notes a sign of life from the node, and how late it was.
func (c *conn) hear(late time.Duration) {
	c.heard.Add(1)
	c.silent.Store(0)
	c.nodes.observe(late)
}

// wasSilent notes how long a call had waited when its caller gave up. Heard is the count from when it began to wait.
// The next call goes on from there, or a caller whose deadline is shorter than the timeout would never leave the node.
func (c *conn) wasSilent(d time.Duration, heard uint64) {
	if c.heard.Load() == heard && d > c.silentFor() {
		c.silent.Store(int64(d))
	}
}

func (c *conn) silentFor() time.Duration { return time.Duration(c.silent.Load()) }

// owedAfter allows for connecting, and for TLS, if the node has yet to be heard.
func (c *conn) owedAfter(d time.Duration) time.Duration {
	if c.heard.Load() == 0 {
		return max(d, unhurried)
	}
	return d
}

// route acts on what a node says of the cluster.
func (c *conn) route(routing *api.Routing) {
	if routing.GetLeave() {
		c.hedge(errCutOff, routing.Endpoints)
	} else if routing != nil {
		c.nodes.list(routing.Endpoints)
	}
}

// hedge looks for another node in the background, among the given endpoints if the client has any of them.
// If one answers, every call leaves this connection for the given reason.
func (c *conn) hedge(why error, among []string) {
	if !c.hedging.CompareAndSwap(false, true) {
		return
	}
	if !c.nodes.retries.spend(tokensPerHedge) {
		c.hedging.Store(false)
		return
	}
	heard := c.heard.Load()
	needed := func() bool { return c.left.Err() == nil && (why == errCutOff || c.heard.Load() == heard) }
	go func() { // It ends when its probes do.
		defer c.hedging.Store(false)
		if to := c.firstToAnswer(c.nodes.alternatives(c.node, among), needed); to != nil {
			defer to.release()
			if needed() {
				c.leave(why, to)
			}
		}
	}()
}

// firstToAnswer probes the nodes in order, the next as soon as the last has failed or is late. It returns an acquired connection, or nil.
func (c *conn) firstToAnswer(candidates []*node, needed func() bool) *conn {
	type result struct {
		from *conn
		err  error
	}
	var (
		ns      = c.nodes
		asked   []*conn
		results = make(chan result, len(candidates))
	)
	defer func() {
		for _, to := range asked {
			to.release()
		}
	}()
	for needed() && len(candidates)+len(asked) > 0 {
		var late <-chan time.Time
		if len(candidates) > 0 {
			to, err := ns.acquireBesides(c, candidates[0])
			if err != nil {
				return nil
			}
			asked, candidates, late = append(asked, to), candidates[1:], time.After(ns.currentMargin())
			go func() { results <- result{to, to.probe(context.Background(), 0)} }()
		}
		select {
		case <-late:
		case r := <-results:
			asked = slices.DeleteFunc(asked, func(to *conn) bool { return to == r.from })
			if r.err == nil {
				return r.from
			}
			// The connection may have other calls, which can judge for themselves.
			r.from.node.noteFailure(ns)
			r.from.release()
		}
	}
	return nil
}

// mayAskAnother reports whether a query that this node is slow to answer may be sent to another as well.
// One payment covers all the queries that meet the same silence.
func (c *conn) mayAskAnother() bool {
	silence := c.heard.Load() + 1
	if c.paidFor.Load() != silence && !c.nodes.retries.spend(tokensPerHedge) {
		return false
	}
	c.paidFor.Store(silence)
	return true
}

// attempt returns a context for one call on the connection, which ends if the client leaves the node.
func (c *conn) attempt(ctx context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(c.left, func() { cancel(context.Cause(c.left)) })
	return ctx, func(cause error) { stop(); cancel(cause) }
}
