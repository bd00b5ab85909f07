package grpcapi_test

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/transport/tcp"
)

type countedConn struct {
	net.Conn
	received atomic.Int64
}

func (c *countedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.received.Add(int64(n))
	return n, err
}

func TestAFollowerThatIsBehindReadsOverSeveralConnections(t *testing.T) {
	d := start(t)
	var (
		mu    sync.Mutex
		conns []*countedConn
	)
	dial := func(ctx context.Context, endpoint string) (net.Conn, error) {
		conn, err := tcp.Dial(ctx, endpoint)
		if err != nil {
			return nil, err
		}
		mu.Lock()
		defer mu.Unlock()
		conns = append(conns, &countedConn{Conn: conn})
		return conns[len(conns)-1], nil
	}
	const entryBytes = 768 << 10
	// carriers returns the connections that have carried an entry, and forgets them all if there are enough.
	carriers := func() (busy []*countedConn) {
		mu.Lock()
		defer mu.Unlock()
		for _, c := range conns {
			if c.received.Load() > entryBytes {
				busy = append(busy, c)
			}
		}
		if len(busy) < 4 {
			return nil
		}
		conns = nil
		return busy
	}
	reader, err := client.Dial(d.cluster.Endpoints()[:1], client.WithDialer(dial))
	require.NoError(t, err)
	defer reader.Close()

	log, written := d.cluster.Client().Log("log"), 0
	entry := func(position int) []byte { return bytes.Repeat([]byte{byte(position)}, entryBytes) }
	write := func() {
		_, err := log.Append(d.ctx, entry(written))
		require.NoError(t, err)
		written++
	}
	for range 6 {
		write()
	}
	next, cut := 0, false
	for e, err := range reader.Log("log").Read(d.ctx, client.Follow(), client.Borrow()) {
		require.NoError(t, err)
		require.True(t, int(e.Position) == next && bytes.Equal(e.Data, entry(next)), "entry %d is wrong", next)
		next++
		if busy := carriers(); busy != nil && cut {
			return
		} else if busy != nil { // What was on its way over this one must come again.
			cut = true
			busy[len(busy)-1].Close()
		}
		write()
	}
}

func TestAReadEndsWithAnyStreamThatHasJoinedIt(t *testing.T) {
	byEither(t, func(t *testing.T, d *door) {
		open := func(ctx context.Context, request *api.ReadRequest) (api.Log_ReadClient, error) {
			request.Log, request.Follow = "log", true
			stream, err := d.Read(ctx, request)
			require.NoError(t, err)
			_, err = stream.Recv()
			return stream, err
		}
		read, err := open(d.ctx, &api.ReadRequest{ReadId: 7})
		require.NoError(t, err)
		_, err = open(d.ctx, &api.ReadRequest{ReadId: 8, Join: true})
		require.Equal(t, api.Error_INVALID, api.AsError(err).GetCode())

		ctx, leave := context.WithCancel(d.ctx)
		defer leave()
		for range 8 {
			_, err = open(ctx, &api.ReadRequest{ReadId: 7, Join: true})
			require.NoError(t, err)
		}
		_, err = open(d.ctx, &api.ReadRequest{ReadId: 7, Join: true})
		require.ErrorContains(t, err, "at most 8")

		leave()
		for err = nil; err == nil; { // A node learns that a line has closed only by writing to it.
			_, err = d.Append(d.ctx, &api.AppendRequest{Log: "log", Batch: &api.Batch{Entries: [][]byte{nil}}})
			require.NoError(t, err)
			_, err = read.Recv()
		}
		require.ErrorContains(t, err, "joined the read")
	})
}
