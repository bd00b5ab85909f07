package partition

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// A Flaky is a client's bad link to one endpoint. Now and then it resets a connection in the
// middle of a message, loses an answer, or delivers a request after its sender has given up.
type Flaky struct {
	listener net.Listener
	to       string
	odds     int
	longest  time.Duration

	// Harm is done until harming ends, and connections last until open does.
	harming, open context.Context
	close         context.CancelFunc
	workers       sync.WaitGroup
}

// NewFlaky starts a link that, until ctx ends, harms one in odds of the pieces
// that it relays. No delay lasts beyond longest.
func NewFlaky(ctx context.Context, to string, odds int, longest time.Duration) (*Flaky, error) {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	f := &Flaky{listener: listener, to: to, odds: odds, longest: longest, harming: ctx}
	f.open, f.close = context.WithCancel(context.Background())
	f.workers.Go(func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			f.workers.Go(func() { f.relay(caller) })
		}
	})
	return f, nil
}

// Endpoint is what a client dials.
func (f *Flaky) Endpoint() string { return f.listener.Addr().String() }

// Close ends every connection. The context of NewFlaky must have ended.
func (f *Flaky) Close() {
	f.listener.Close()
	f.close()
	f.workers.Wait()
}

// relay ends with the requests, so that one which is held back arrives even if its sender has hung up.
func (f *Flaky) relay(caller net.Conn) {
	defer caller.Close()
	callee, err := net.Dial("tcp4", f.to)
	if err != nil {
		return
	}
	hangUp := func() {
		caller.Close()
		callee.Close()
	}
	defer hangUp()
	defer context.AfterFunc(f.open, hangUp)()
	f.workers.Go(func() {
		f.pump(callee, caller)
		caller.Close()
	})
	f.pump(caller, callee)
	sleep.For(f.harming, 50*time.Millisecond) // A node drops what it has not begun once the connection has closed.
}

func (f *Flaky) pump(from, to net.Conn) {
	for buffer := make([]byte, 32<<10); ; {
		size, err := from.Read(buffer)
		if size > 0 && f.harming.Err() == nil && rand.IntN(f.odds) == 0 {
			switch rand.IntN(3) {
			case 0:
				_, _ = to.Write(buffer[:rand.IntN(size)])
				return
			case 1:
				sleep.For(f.harming, rand.N(f.longest))
				return
			case 2:
				sleep.For(f.harming, rand.N(f.longest))
			}
		}
		if _, failed := to.Write(buffer[:size]); err != nil || failed != nil {
			return
		}
	}
}
