//go:build !race

// On a link that takes more than two seconds over one message, an append never lands and a read never ends. The client
// takes the node for silent while bytes are flowing, hangs up, and starts the same message again at the next node, for ever.

package e2e

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// slowLinkRate is 2 Mbit/s, in bytes a second. The largest entry takes 4.2 s.
const slowLinkRate = 250_000

// A slowLinkWay is one direction of a link. Its connections take turns, a packet at a time, and lose nothing.
type slowLinkWay struct {
	mu      sync.Mutex
	free    time.Time
	carried atomic.Int64
}

const slowLinkPacket = 4 << 10

func (w *slowLinkWay) carry(n int) {
	w.carried.Add(int64(n))
	w.mu.Lock()
	if now := time.Now(); w.free.Before(now) {
		w.free = now
	}
	w.free = w.free.Add(time.Duration(n) * time.Second / slowLinkRate)
	wait := time.Until(w.free)
	w.mu.Unlock()
	time.Sleep(wait)
}

type slowLinkConn struct {
	net.Conn
	up, down *slowLinkWay
}

func (c slowLinkConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b[:min(len(b), slowLinkPacket)])
	c.down.carry(n)
	return n, err
}

func (c slowLinkConn) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		packet := b[written:min(len(b), written+slowLinkPacket)]
		c.up.carry(len(packet))
		var n int
		n, err = c.Conn.Write(packet)
		written += n
	}
	return written, err
}

func dialOverSlowLink(t *testing.T, endpoints []string) (_ *client.Client, up, down *slowLinkWay) {
	up, down = new(slowLinkWay), new(slowLinkWay)
	c, err := client.Dial(endpoints, client.WithDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", endpoint)
		if err != nil {
			return nil, err
		}
		return slowLinkConn{conn, up, down}, nil
	}))
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return c, up, down
}

func TestALargeEntryCrossesASlowLink(t *testing.T) {
	c := start(t, small)
	entry := bytes.Repeat([]byte("x"), api.MaxBatchBytes)
	const patience = 40 * time.Second

	t.Run("append", func(t *testing.T) {
		t.Parallel()
		c.createLog(t, "appended", nil)
		far, up, _ := dialOverSlowLink(t, c.Endpoints())
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		_, err := far.Log("appended").Append(ctx, entry)
		require.NoError(t, err, "the link carried %d bytes for an entry of %d", up.carried.Load(), len(entry))
	})
	t.Run("read", func(t *testing.T) {
		t.Parallel()
		c.createLog(t, "read", nil, string(entry))
		far, _, down := dialOverSlowLink(t, c.Endpoints())
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		for _, err := range far.Log("read").Read(ctx) {
			require.NoError(t, err, "the link carried %d bytes for an entry of %d", down.carried.Load(), len(entry))
		}
	})
}
