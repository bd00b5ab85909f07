package grpcapi

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
)

// A busy log's sequencer decides every append on one loop, and the same loop serves the node's own
// clients. The other nodes' loops have room for those. So the node asks its light clients, a few at a
// time, to change places with their spares. They usually make their next spare here, which leaves each
// node with the connections that it had. If the node is then lost, few clients have to move.
//
// A move costs a handshake, so it must be worth it for long: the node has many clients, its loop has
// for seconds been clearly the busiest, and no node has lately come or gone. With three nodes, or with
// busy logs everywhere, the loops are soon about even, and the moves end. Heavy writers take no notice.
const (
	// easeFrom is the least percentage of its time that the loop works, and easeMargin how much less every other does.
	easeFrom, easeMargin = 25, 10
	easeLeastClients     = 500
	easeAfter            = 3 * time.Second
	// After a node has come or gone, its clients need the handshakes for their new spares.
	easeAfterFault = 20 * time.Second
	// A stream that stays, as a heavy writer's does, is asked again only after this.
	easeAgain = 30 * time.Second
)

// easing says how many clients a node may ask to use their spares. It belongs to the loop.
type easing struct {
	// since is when the node was first seen to need that, and zero if it does not.
	since time.Time
	// left is how many may be asked before the next review.
	left int
}

// review takes the nodes' reports, this node's number of clients, and the time to allow each for its handshake.
func (e *easing) review(now time.Time, self string, peers []*health.Peer, clients int, each time.Duration) {
	if clients < easeLeastClients || !isBusiest(now, self, peers) {
		*e = easing{}
		return
	}
	if e.since.IsZero() {
		e.since = now
	}
	if now.Sub(e.since) >= easeAfter {
		e.left = int(reviewRoutesEvery / each)
	}
}

// isBusiest reports whether a node sequences, and has a loop that is clearly busier than any other in a steady cluster.
func isBusiest(now time.Time, self string, peers []*health.Peer) bool {
	own, most := 0, -1
	for _, p := range peers {
		switch {
		case p.Name == self && p.Load > 0:
			own = p.Duty
		case p.Name == self:
		case now.Sub(p.Since) < easeAfterFault:
			return false
		case p.Up:
			most = max(most, p.Duty)
		}
	}
	return own >= easeFrom && most >= 0 && own >= most+easeMargin
}

// asks reports whether to ask a stream now. It takes the time by any clock, and sets when the stream may be asked again.
func (e *easing) asks(clock time.Duration, again *time.Duration) bool {
	if e.left == 0 || clock < *again {
		return false
	}
	e.left, *again = e.left-1, clock+easeAgain
	return true
}
