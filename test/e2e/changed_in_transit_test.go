package e2e

import (
	"bytes"
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/client"
)

// A spoiler changes one byte of the next run of x's that passes in a direction for which it is armed.
type spoiler struct{ sent, received atomic.Bool }

type spoiledConn struct {
	net.Conn
	*spoiler
}

func spoilOnce(armed *atomic.Bool, p []byte) {
	if at := bytes.Index(p, []byte("xxxxxxxx")); at >= 0 && armed.CompareAndSwap(true, false) {
		p[at+4] = 'y'
	}
}

func (c spoiledConn) Write(p []byte) (int, error) {
	p = bytes.Clone(p)
	spoilOnce(&c.sent, p)
	return c.Conn.Write(p)
}

func (c spoiledConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	spoilOnce(&c.received, p[:n])
	return n, err
}

func TestAnEntryThatChangesBetweenAClientAndItsNodeIsSentAgain(t *testing.T) {
	t.Parallel()
	c, s := start(t, small), new(spoiler)
	clean := c.createLog(t, "orders", nil)
	spoiled, err := client.Dial(c.Endpoints(), client.WithDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", endpoint)
		if err != nil {
			return nil, err
		}
		return spoiledConn{conn, s}, nil
	}))
	require.NoError(t, err)
	defer spoiled.Close()
	log := spoiled.Log("orders")

	var want []string
	for i, size := range []int{100, 100, 100_000} { // A stream's first message, a later one, and a large one go different ways.
		want = append(want, strings.Repeat("x", size))
		s.sent.Store(true)
		requireAppend(t, log, want[i], i)
		s.received.Store(true)
		requireEntries(t, want, readAll(t, log), "the reader on the bad link")
		require.False(t, s.sent.Load() || s.received.Load(), "nothing was changed")
	}
	requireEntries(t, want, readAll(t, clean), "another reader")
}
