package certs

import (
	"errors"
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/quota"
)

// A handshake takes half a millisecond of a core. Suppose that 60,000 clients connect at once. If a node began
// every handshake as it arrived, the clients that it has already would wait seconds behind them, give up, and
// connect too. So handshakes start in turns. One goroutine gives those out, and sleeps in between. On a busy node it
// wakes late, behind the other work, so handshakes get a quarter of the cores at most and less when those are needed.
const (
	turnEvery = time.Millisecond
	// maxTurnWait is below the shortest time for which a client waits, so no handshake is made for one that has gone.
	maxTurnWait = 400 * time.Millisecond
)

var errBusy = errors.New("too many handshakes are waiting")

// A pacer gives out the turns. Hosts take turns too, so that one cannot keep the others out. The zero value is ready.
type pacer struct {
	mu      sync.Mutex
	waiting quota.Queue[chan struct{}]
	giving  bool
}

// await waits for a turn, and fails if that takes too long.
func (p *pacer) await(from net.Addr) error {
	p.mu.Lock()
	if !p.giving {
		p.giving = true
		p.mu.Unlock()
		go p.give()
		return nil
	}
	turn := make(chan struct{})
	place := p.waiting.Join(quota.Client(from.String()), turn)
	p.mu.Unlock()

	timeout := time.NewTimer(maxTurnWait)
	defer timeout.Stop()
	select {
	case <-turn:
		return nil
	case <-timeout.C:
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	select {
	case <-turn:
		return nil
	default:
		p.waiting.Leave(place)
		return errBusy
	}
}

// give returns once nobody is waiting.
func (p *pacer) give() {
	for giving := true; giving; {
		time.Sleep(turnEvery)
		p.mu.Lock()
		giving = p.waiting.Len() > 0
		p.giving = giving
		for range min(max(runtime.GOMAXPROCS(0)/2, 1), p.waiting.Len()) {
			next := p.waiting.Next()
			p.waiting.Serve(next)
			close(next.Request)
		}
		p.mu.Unlock()
	}
}
