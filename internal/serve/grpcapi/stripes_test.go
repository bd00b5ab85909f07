package grpcapi_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/transport/dial"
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

// A dialer remembers the connections that it has made.
type dialer struct {
	mu    sync.Mutex
	conns []*countedConn
}

func (d *dialer) dial(ctx context.Context, endpoint string) (net.Conn, error) {
	conn, err := dial.TCP(ctx, endpoint)
	if err != nil {
		return nil, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.conns = append(d.conns, &countedConn{Conn: conn})
	return d.conns[len(d.conns)-1], nil
}

// carriers returns the connections that have carried a large entry.
func (d *dialer) carriers() []*countedConn {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(d.conns), func(c *countedConn) bool { return c.received.Load() < largeEntry })
}

const largeEntry = 256 << 10

func TestOnlyAReaderThatIsFarBehindReadsByStripes(t *testing.T) {
	d := start(t)
	const entries = 256
	entry := func(position int) []byte { return bytes.Repeat([]byte{byte(position)}, largeEntry) }
	for position := range entries {
		_, err := d.cluster.Client().Log("log").Append(d.ctx, entry(position))
		require.NoError(t, err)
	}
	// read cuts a connection on the way if it has several, and returns how many have carried entries.
	read := func(from int, endpoints []string, options ...client.Option) int {
		var dialer dialer
		reader, err := client.Dial(endpoints, append(options, client.WithDialer(dialer.dial))...)
		require.NoError(t, err)
		defer reader.Close()
		next, cut := from, false
		for e, err := range reader.Log("log").Read(d.ctx, client.From(uint64(from)), client.Borrow()) {
			require.NoError(t, err)
			require.True(t, int(e.Position) == next && bytes.Equal(e.Data, entry(next)), "entry %d is wrong", next)
			next++
			if busy := dialer.carriers(); len(busy) >= 3 && !cut {
				cut = true
				busy[len(busy)-1].Close()
			}
		}
		require.Equal(t, entries, next)
		return len(dialer.carriers())
	}
	all := d.cluster.Endpoints()
	require.GreaterOrEqual(t, read(0, all), 4, "with every endpoint")
	require.GreaterOrEqual(t, read(0, all[:1]), 4, "with one endpoint")
	require.Equal(t, 1, read(entries*3/4, all), "a short read")
	require.Equal(t, 1, read(0, all, client.WithDialOptions()), "by gRPC")
}

func TestAStripeMustSayWhichLogAndRangeItIsOf(t *testing.T) {
	d := start(t)
	stream, err := d.Read(d.ctx, &api.ReadRequest{Log: "log", Follow: true, Stripe: true})
	require.NoError(t, err)
	_, err = stream.Recv()
	require.Equal(t, api.Error_INVALID, api.AsError(err).GetCode())
}

func TestAShareMustBeOneThatThereCanBe(t *testing.T) {
	d := start(t)
	identity, err := d.Identify(d.ctx, &api.IdentifyRequest{Log: "log"})
	require.NoError(t, err)
	for name, spoil := range map[string]func(*api.ReadRequest){
		"no slots":         func(r *api.ReadRequest) { r.Share.Slots = 0 },
		"a slot beyond 59": func(r *api.ReadRequest) { r.Share.Slots = 1 << 60 },
		"empty stripes":    func(r *api.ReadRequest) { r.Share.Batches = 0 },
		"endless stripes":  func(r *api.ReadRequest) { r.Share.Batches = 1 << 63 },
		"a limit":          func(r *api.ReadRequest) { r.Limit = new(uint64(1)) },
		"no stripe":        func(r *api.ReadRequest) { r.Stripe = false },
	} {
		request := &api.ReadRequest{
			Log: "log", LogId: identity.LogId, From: new(uint64), To: new(uint64(1)), Follow: true, Stripe: true, Share: &api.Share{Batches: 1, Slots: 1},
		}
		spoil(request)
		stream, err := d.Read(d.ctx, request)
		require.NoError(t, err)
		_, err = stream.Recv()
		require.Equal(t, api.Error_INVALID, api.AsError(err).GetCode(), name)
	}
}

// The reads begin and end inside batches. Clients of 110b5a70 ask for a range without a share.
func TestSharesOfEverySlotBringARangeOnceAndSoDoesAStripe(t *testing.T) {
	d := start(t)
	for i := range byte(100) {
		_, err := d.cluster.Client().Log("log").Append(d.ctx, []byte{2 * i}, []byte{2*i + 1})
		require.NoError(t, err)
	}
	identity, err := d.Identify(d.ctx, &api.IdentifyRequest{Log: "log"})
	require.NoError(t, err)
	const from, to, all = 7, 191, 1<<60 - 1
	for _, shares := range [][]*api.Share{
		{nil},
		{{Batches: 1, Slots: all}},
		{{Batches: 1, Slots: all / 3}, {Batches: 1, Slots: all / 3 << 1}},
		{{Batches: 4, Slots: all / 7}, {Batches: 4, Slots: all / 7 * 6}},
	} {
		var got []uint64
		for _, share := range shares {
			stream, err := d.Read(d.ctx, &api.ReadRequest{
				Log: "log", LogId: identity.LogId, From: new(uint64(from)), To: new(uint64(to)), Follow: true, Stripe: true, Share: share,
			})
			require.NoError(t, err)
			var end uint64
			response, err := stream.Recv()
			for ; err == nil; response, err = stream.Recv() {
				for i, entry := range response.Entries {
					got = append(got, response.Position+uint64(i))
					require.Equal(t, []byte{byte(got[len(got)-1])}, entry)
				}
				end = response.GetEnd()
			}
			require.ErrorIs(t, err, io.EOF)
			require.True(t, share == nil || end == to, "the share ended at %d", end)
		}
		slices.Sort(got)
		require.Len(t, got, to-from)
		require.Len(t, slices.Compact(got), to-from)
		require.EqualValues(t, from, got[0])
	}
}
