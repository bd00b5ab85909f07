package client

import (
	"context"
	"sync"
	"sync/atomic"
)

// A move takes a follower to a node that has more room for it, when its own node advises that.
// The read goes on where it is until the other node has answered a probe, so bad advice costs it nothing.
type move struct {
	probing atomic.Bool
	to      atomic.Pointer[conn] // once the probe is answered
}

// consider probes the first of some endpoints that the client may use. The probe ends with ctx.
func (m *move) consider(ctx context.Context, from *conn, endpoints []string, probes *sync.WaitGroup) {
	if m.probing.Load() || m.ready() {
		return
	}
	for _, endpoint := range endpoints {
		to := from.nodes.acquireAt(endpoint, from.nodes.retry)
		if to == nil {
			continue
		}
		m.probing.Store(true)
		probes.Go(func() {
			defer m.probing.Store(false)
			err := to.probe(ctx, 0)
			if err == nil {
				m.to.Store(to)
				return
			}
			if ctx.Err() == nil {
				to.fail(err)
			}
			to.release()
		})
		return
	}
}

func (m *move) ready() bool { return m.to.Load() != nil }

// next returns the connection on which the read should go on.
func (m *move) next(ns *nodes) (*conn, error) {
	if to := m.to.Swap(nil); to != nil {
		return to, nil
	}
	return ns.acquire()
}

func (m *move) abandon() {
	if to := m.to.Swap(nil); to != nil {
		to.release()
	}
}
