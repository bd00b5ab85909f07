package mesh

import (
	"context"
	"sync"
)

// During a cut both nodes give up on their connections, and afterwards they make new ones. But the
// kernel goes on sending what was left in an old connection, with a backoff that has grown to seconds.
// So its last frames and its end arrive long after the cut, and the end looks like the death of a peer
// that is well: a standby would take a log from its sequencer.
//
// Each hello therefore carries an epoch, and a connection of a later epoch ends those of earlier ones
// at once. Any loss of frames is then reported as the peer comes back, and not after it has.

// An epoch is the time between two occasions on which one process gives up on a peer.
type epoch struct {
	Process  uint64 `json:"process"`
	Silences uint64 `json:"silences"`
}

// A latestEpoch is the latest in which a peer has connected to this node.
type latestEpoch struct {
	mu sync.Mutex
	epoch
	ctx context.Context
	end context.CancelFunc
}

// enter returns a context that ends with an epoch or with parent, or false if the epoch is over already.
func (l *latestEpoch) enter(parent context.Context, e epoch) (context.Context, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if e.Process == l.Process && e.Silences < l.Silences {
		return nil, false
	}
	if l.ctx == nil || e != l.epoch {
		if l.end != nil {
			l.end()
		}
		l.epoch = e
		l.ctx, l.end = context.WithCancel(parent)
	}
	return l.ctx, true
}
