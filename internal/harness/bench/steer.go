package bench

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/client"
)

// steering is what lets a load be changed while it runs. See [Config.Steered].
type steering struct {
	// extra is how many more appends are due whenever one is.
	extra atomic.Int64
	// offered is the bytes of the entries that writers have taken, and written is all that they have written to their connections.
	offered, written atomic.Uint64

	mu         sync.Mutex
	conns      map[*trackedConn]struct{}
	reconnects []float64
}

type dialFunc = func(ctx context.Context, endpoint string) (net.Conn, error)

// track returns a dialer whose connections can be counted and cut.
func (s *steering) track(dial dialFunc) dialFunc {
	return func(ctx context.Context, endpoint string) (net.Conn, error) {
		conn, err := dial(ctx, endpoint)
		if err != nil {
			return nil, err
		}
		tracked := &trackedConn{conn, s}
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.conns == nil {
			s.conns = map[*trackedConn]struct{}{}
		}
		s.conns[tracked] = struct{}{}
		return tracked, nil
	}
}

type trackedConn struct {
	net.Conn
	by *steering
}

func (c *trackedConn) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	c.by.written.Add(uint64(n))
	return n, err
}

func (c *trackedConn) Close() error {
	c.by.mu.Lock()
	delete(c.by.conns, c)
	c.by.mu.Unlock()
	return c.Conn.Close()
}

// Multiply has the load go on at so many times its rate.
func (l *Load) Multiply(times int) { l.steering.extra.Store(int64(times - 1)) }

// Reconnect cuts all the writers' connections at once, as a proxy that restarts would. A writer
// connects only when it has something to send, so each is given an empty batch. Reconnect returns when all of
// those are answered, and adds the time since the first cut to [Result.Reconnects].
func (l *Load) Reconnect(ctx context.Context) error {
	s, began := &l.steering, time.Now()
	s.mu.Lock()
	conns := s.conns
	s.conns = nil
	s.mu.Unlock()
	for c := range conns {
		// Close would wait for the connection's reader to wake, and so cut them one after another.
		_ = c.SetDeadline(began) // It fails only if the connection is closed already.
	}
	answers := make(chan error, len(l.writers))
	for _, w := range l.writers {
		if err := w.Send(ctx, client.Batch{}, func(_ uint64, err error) { answers <- err }); err != nil {
			return err
		}
	}
	for range l.writers {
		if err := <-answers; err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reconnects = append(s.reconnects, milliseconds(time.Since(began)))
	return nil
}

func (s *steering) summarize(r *Result) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r.Reconnects, r.OfferedBytes, r.WrittenBytes = s.reconnects, s.offered.Load(), s.written.Load()
}
