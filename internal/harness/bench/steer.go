package bench

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/transport/direct"
)

// steering is what lets a load be changed while it runs.
type steering struct {
	change   atomic.Pointer[rateChange]
	deadline atomic.Int64
	herd     atomic.Int64
	dials    atomic.Uint64

	mu sync.Mutex
	// conns has each writer's latest connections. They are not wrapped, which would take the client off its fast path.
	conns map[int][]net.Conn
}

// connsKept is more than a client has open at once.
const connsKept = 4

type dialFunc = func(ctx context.Context, endpoint string) (net.Conn, error)

// track returns a writer's dialer, whose connections are counted and can be cut.
func (s *steering) track(writer int, dial dialFunc) dialFunc {
	return func(ctx context.Context, endpoint string) (net.Conn, error) {
		s.dials.Add(1)
		conn, err := dial(ctx, endpoint)
		if err != nil {
			return nil, err
		}
		conn = direct.Own(conn) // So are the connections of the client's own dialer.
		s.mu.Lock()
		defer s.mu.Unlock()
		kept := append(s.conns[writer], conn)
		s.conns[writer] = kept[max(len(kept)-connsKept, 0):]
		return conn, nil
	}
}

// SetRate has a load that was started with a rate go on at another, which is above zero.
func (l *Load) SetRate(rate float64) {
	l.steering.change.Store(&rateChange{at: l.meter.now(), factor: rate / l.config.Rate})
}

// SetDeadline has the callers give up after that long and call again, or with zero wait for ever. An append that its
// caller has given up on stays in the writer, so a client sends one more for each such period without any answer.
func (l *Load) SetDeadline(d time.Duration) { l.steering.deadline.Store(int64(d)) }

// SetHerd has every client send one more append whenever the wall clock shows a multiple of a period, as
// scheduled jobs do. The clients of several processes then all append in the same instant. Zero ends that.
func (l *Load) SetHerd(period time.Duration) { l.steering.herd.Store(int64(period)) }

// herdBetween returns when the herd was due, if that was after one moment of the load and no later than another.
func (l *Load) herdBetween(from, to time.Duration) (due time.Duration, ok bool) {
	period := time.Duration(l.steering.herd.Load())
	if period <= 0 {
		return 0, false
	}
	due = l.meter.start.Add(to).Truncate(period).Sub(l.meter.start.Round(0))
	return due, due > from
}

// Cut breaks all the writers' connections at once, as a proxy that restarts would. A writer
// connects only when it has something to send, so each is given an empty batch.
func (l *Load) Cut() {
	s := &l.steering
	s.mu.Lock()
	for _, conns := range s.conns {
		for _, conn := range conns {
			// Close would wait for the connection's reader to wake, and so cut them one after another.
			_ = conn.SetDeadline(time.Now()) // It fails only if the connection is closed already.
		}
	}
	s.mu.Unlock()
	for _, w := range l.writers {
		w.expect(l.meter.now())
		if w.TrySend(client.Batch{}, func(uint64, error) { w.heard(l.meter.now()) }) != nil {
			w.unanswered.Add(-1) // Its buffer is full, so it has something to send.
		}
	}
}
