package overload

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/switchyard-log/switchyard/internal/transport/framing"
)

// A replica of the config database has no limit on its memory as a whole, and its large answers have room of their own.
// So it limits only what its calls hold: their requests, and openCallBytes each for their state and a small answer.
// A connection with no call counts as one, since nothing else bounds their number.
const (
	openCallBytes = 32 << 10
	// A request in JSON takes so many times its size, in a buffer that grows and in what is decoded.
	jsonFactor = 4
)

// LimitCalls closes the connections whose calls hold most whenever all hold more than limit, until ctx ends.
// The servers need [Connections.CountCalls], [Connections.Tap], [Connections.Buffers] and the interceptors, or [HTTP].
func (c *Connections) LimitCalls(ctx context.Context, limit int64, logger *slog.Logger) {
	defer c.allocations.begin(nil)
	for tick, taken, looked := time.Tick(lookEvery), int64(0), time.Now(); ; {
		round := newRound()
		c.allocations.begin(round)
		select {
		case <-tick:
		case <-c.allocations.nudge:
		case <-ctx.Done():
			return
		}
		if taken += round.bytes.Load(); taken < nudgeBytes && time.Since(looked) < 4*lookEvery {
			continue // To ask thousands of sockets takes time.
		}
		taken, looked = 0, time.Now()
		var suspects []suspect
		var held int64
		for _, conn := range c.list() {
			s := suspect{Conn: conn, hoard: conn.heldByCalls()}
			suspects, held = append(suspects, s), held+s.hoard
		}
		slices.SortFunc(suspects, func(a, b suspect) int { return cmp.Or(cmp.Compare(b.hoard, a.hoard), cmp.Compare(b.number, a.number)) })
		closed := 0
		for ; held > limit; closed++ {
			suspects[closed].Evict()
			held -= suspects[closed].hoard
		}
		if closed > 0 {
			logger.Warn("the clients' calls hold too much memory, so the connections that held most were closed", "connections", closed, "limit", limit)
		}
	}
}

func (c *Conn) heldByCalls() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	unconsumed, _ := c.settle()
	requests := max(0, unconsumed-ordinaryBytes)
	if c.json.Load() {
		requests *= jsonFactor
	}
	return max(1, c.calls.Load())*openCallBytes + requests
}

// CountCalls returns credentials that count each call until its last frame has been written. gRPC ends
// a call's context once the answer is queued, and then keeps the call for as long as its caller does not read.
func (c *Connections) CountCalls(handshake credentials.TransportCredentials) credentials.TransportCredentials {
	return counter{handshake, c}
}

type counter struct {
	credentials.TransportCredentials
	all *Connections
}

func (c counter) Clone() credentials.TransportCredentials { return c }

func (c counter) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, auth, err := c.TransportCredentials.ServerHandshake(raw)
	if err != nil {
		return nil, nil, err
	}
	conn := c.all.between(raw.LocalAddr(), raw.RemoteAddr())
	if conn == nil {
		return nil, nil, net.ErrClosed
	}
	return &counted{Conn: secured, conn: conn, in: framing.FromClient(), open: map[uint32]struct{}{}}, auth, nil
}

// A counted connection has one reader, and one writer at a time.
type counted struct {
	net.Conn
	conn    *Conn
	in, out framing.Follower

	mu   sync.Mutex
	open map[uint32]struct{}
}

func (c *counted) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.in.Follow(p[:n], func(f framing.Frame) {
		if f.Kind == framing.Headers {
			c.conn.all.allocations.take(openCallBytes)
		}
		if f.Kind == framing.Headers || f.Kind == framing.Reset {
			c.set(f.Stream, f.Kind == framing.Headers)
		}
	})
	return n, err
}

func (c *counted) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.out.Follow(p[:n], func(f framing.Frame) {
		if f.Kind == framing.Reset || f.Kind == framing.Headers && f.Flags&framing.EndStream != 0 {
			c.set(f.Stream, false)
		}
	})
	return n, err
}

func (c *counted) set(stream uint32, open bool) {
	c.mu.Lock()
	if open {
		c.open[stream] = struct{}{}
	} else {
		delete(c.open, stream)
	}
	c.conn.calls.Store(int64(len(c.open)))
	c.mu.Unlock()
	if open {
		c.conn.note(headerBytes, 0)
	}
}

// HTTP meters a handler's requests, which come one at a time on connections that have been given to [Connections.Attach].
func HTTP(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if conn := From(req.Context()); conn != nil {
			conn.json.Store(true)
			defer conn.note(math.MaxInt32, 0) // All that has been read is then done with.
			req.Body = meteredBody{req.Body, &conn.all.allocations}
		}
		handler.ServeHTTP(w, req)
	})
}

type meteredBody struct {
	io.ReadCloser
	allocations *allocations
}

func (b meteredBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.allocations.take(jsonFactor * n)
	return n, err
}
