package replica_test

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/randtest"
)

// A badLink carries one replica's connections to the nodes. Now and then it breaks
// one in mid-frame, or holds its bytes until the caller has moved on. While the link
// is cut, nothing passes.
type badLink struct {
	cut atomic.Bool
}

// mishapOdds is how many reads and writes there are to each that goes wrong.
const mishapOdds = 1500

func (l *badLink) option() client.Option {
	return client.WithDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", endpoint)
		if err != nil {
			return nil, err
		}
		return &badConn{Conn: conn, link: l}, nil
	})
}

type badConn struct {
	net.Conn
	link   *badLink
	closed atomic.Bool
}

// pass delays n bytes, and returns how many of them get through.
func (c *badConn) pass(n int) int {
	for c.link.cut.Load() && !c.closed.Load() {
		time.Sleep(5 * time.Millisecond)
	}
	switch {
	case n == 0 || randtest.N(mishapOdds) > 0:
	case randtest.N(2) == 0:
		return randtest.N(n)
	default:
		time.Sleep(randtest.N(500 * time.Millisecond))
	}
	return n
}

func (c *badConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if passed := c.pass(n); passed < n {
		c.Close()
		return passed, net.ErrClosed
	}
	return n, err
}

func (c *badConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p[:c.pass(len(p))])
	if n < len(p) && err == nil {
		c.Close()
		err = net.ErrClosed
	}
	return n, err
}

func (c *badConn) Close() error {
	c.closed.Store(true)
	return c.Conn.Close()
}
