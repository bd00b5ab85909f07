package e2e

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// requireBoundedMemory checks the most that a node has ever had resident.
func requireBoundedMemory(t *testing.T, node *localcluster.Process) {
	t.Helper()
	_, ever := localcluster.Memory([]int{node.PID()})
	t.Logf("%s has had at most %d MiB resident", node.Name, ever>>20)
	if node.Command[0] == localtest.PlainBinary(t) { // The race detector multiplies it.
		require.Less(t, ever>>20, uint64(1024))
	}
}

func requireKilobytes(t *testing.T, log *client.Log, entries uint64) {
	t.Helper()
	var next uint64
	for entry, err := range log.Read(bounded(t), client.To(entries), client.Borrow()) {
		require.NoError(t, err)
		require.True(t, bytes.Equal(numberedKilobyte(next), entry.Data))
		next++
	}
	require.Equal(t, entries, next)
}

func TestReadsThatAreNeverTakenHoldBoundedMemoryAndStopNoOtherReader(t *testing.T) {
	t.Parallel()
	localtest.EachBinary(t, readsThatAreNeverTaken)
}

func readsThatAreNeverTaken(t *testing.T, binary string) {
	const entries = 80 << 10
	c := startSecure(t, localcluster.Config{Binary: binary, Nodes: 4})
	log := c.createLog(t, "orders", &api.Layout{Nodes: []string{"n2", "n3", "n4"}}) // n1 has no copy, so its readers share no cache.
	fillKilobytes(t, log, entries)
	n1, token := c.Node("n1"), c.issue(t, "reader", "read:orders")

	// Each read is left once it has begun or been refused. The client connects again if it is evicted.
	bare := api.NewLogClient(dialTLS(t, n1.Endpoint, c.trust, grpc.WithStaticStreamWindowSize(64<<10)))
	for i := range uint64(2000) {
		if stream, err := bare.Read(token.on(t.Context()), &api.ReadRequest{Log: "orders", From: new(i * 16)}, grpc.WaitForReady(true)); err == nil {
			_, _ = stream.Recv()
		}
	}
	mayReconnect := binary != localtest.PlainBinary(t) // Under the race detector a handshake has taken longer than a node allows.
	for i := range 200 {
		line := fmt.Sprintf("GET /v1/logs/orders/entries?from=%d", i*256)
		if _, err := c.tryRequest(t, n1, token, line, ""); err != nil {
			require.True(t, mayReconnect, "%v", err)
			mayReconnect = false
			c.request(t, n1, token, line, "")
		}
	}

	honest := must(client.Dial([]string{n1.Endpoint}, c.ClientOptions()...))(t)
	defer honest.Close()
	requireKilobytes(t, honest.Log("orders"), entries)
	requireBoundedMemory(t, n1)
	_, metrics := c.fetch(t, n1, c.issue(t, "monitor", "metrics"), "GET /metrics", "")
	require.Regexp(t, `(?m)^switchyard_evictions_total\S* [1-9]`, metrics)
}

// bytesCodec sends its messages as they are.
type bytesCodec struct{}

func (bytesCodec) Name() string                  { return "proto" }
func (bytesCodec) Marshal(v any) ([]byte, error) { return v.([]byte), nil }
func (bytesCodec) Unmarshal([]byte, any) error   { return nil }

// A hog makes a node hold memory before any budget for appends or reads sees it. Unchecked, each would
// cost it well over a gigabyte. A hog ignores errors, since its connections are to be closed.
type hog struct {
	t    *testing.T
	ctx  context.Context
	node *localcluster.Process
}

// each calls f so many times, a hundred at once.
func (h hog) each(n int, f func()) {
	var (
		calls   atomic.Int64
		workers sync.WaitGroup
	)
	for range 100 {
		workers.Go(func() {
			for calls.Add(1) <= int64(n) {
				f()
			}
		})
	}
	workers.Wait()
}

func (h hog) dial() *grpc.ClientConn {
	conn := must(grpc.NewClient(h.node.Endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(64<<10), grpc.WithDefaultCallOptions(grpc.ForceCodec(bytesCodec{}), grpc.WaitForReady(true))))(h.t)
	context.AfterFunc(h.ctx, func() { conn.Close() })
	return conn
}

// call starts a call, sends it some messages, and leaves it open.
func (h hog) call(conn *grpc.ClientConn, method string, messages ...[]byte) {
	stream, err := conn.NewStream(h.ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		return
	}
	for _, message := range messages {
		_ = stream.SendMsg(message)
	}
}

// send opens a connection, writes to it, and leaves it open.
func (h hog) send(address string, data []byte) {
	if conn, err := net.Dial("tcp", address); err == nil {
		context.AfterFunc(h.ctx, func() { conn.Close() })
		_, _ = conn.Write(data)
	}
}

func field(number byte, value []byte) []byte {
	return append(binary.AppendUvarint([]byte{number<<3 | 2}, uint64(len(value))), value...)
}

func directFrame(kind byte, size int, payload []byte) []byte {
	return append(binary.LittleEndian.AppendUint32([]byte{kind}, uint32(size)), payload...)
}

var hogs = map[string]func(hog){
	"requests that never quite arrive, on direct connections": func(h hog) {
		const method = api.Log_AppendStream_FullMethodName
		data := slices.Concat([]byte("switchyard direct 1\r\n\r\n\n"), directFrame(1, len(method), []byte(method)), directFrame(2, 4<<20, make([]byte, 4<<20-1)))
		h.each(400, func() { h.send(h.node.Endpoint, data) })
	},
	"requests that never quite arrive, by HTTP": func(h hog) {
		data := append([]byte("POST /v1/logs/orders/entries HTTP/1.1\r\nHost: localhost\r\nContent-Length: 4194304\r\n\r\n"), make([]byte, 4<<20-1)...)
		h.each(400, func() { h.send(strings.TrimPrefix(h.node.HTTP, "http://"), data) })
	},
	"messages behind responses that are never taken": func(h hog) {
		conn, large := h.dial(), make([]byte, 1<<20)
		messages := append(slices.Repeat([][]byte{field(4, []byte("switchyard.v1.Admin"))}, 40), large, large, large, nil)
		h.each(600, func() { h.call(conn, "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", messages...) })
	},
	"streams that send nothing": func(h hog) {
		h.each(48, func() {
			conn := h.dial()
			for range 4000 {
				h.call(conn, api.Log_Append_FullMethodName)
			}
			_ = conn.Invoke(h.ctx, api.Log_Identify_FullMethodName, []byte{}, nil) // The node has seen them all.
		})
	},
	"millions of empty entries": func(h hog) {
		conn, calls := h.dial(), sync.WaitGroup{}
		request := append(field(1, []byte("orders")), field(3, bytes.Repeat(field(1, nil), 2<<20))...)
		for range 40 {
			calls.Go(func() { _ = conn.Invoke(h.ctx, api.Log_Append_FullMethodName, request, nil) })
		}
		calls.Wait()
	},
}

func TestANodeStaysUnderAGigabyteWhateverItsClientsDo(t *testing.T) {
	t.Parallel()
	require.NoError(t, everyHog(t, localtest.PlainBinary(t), bounded), "a modest client lost its connection")
}

// everyHog sets each hog on a node in turn, and returns the error of a client that follows the log meanwhile.
func everyHog(t *testing.T, binary string, contextOf func(*testing.T) context.Context) error {
	c := start(t, localcluster.Config{Binary: binary, Nodes: 3})
	log := c.createLog(t, "orders", &api.Layout{Nodes: []string{"n1"}})
	n1, appended := c.Node("n1"), 0
	honest, err := api.NewLogClient(dialBare(t, n1)).Read(t.Context(), &api.ReadRequest{Log: "orders", Follow: true})
	require.NoError(t, err)
	must(honest.Recv())(t)
	for name, greed := range hogs {
		t.Run(name, func(t *testing.T) {
			greed(hog{t, contextOf(t), n1})
			requireAppend(t, log, name, appended)
			appended++
			requireBoundedMemory(t, n1)
		})
	}
	for seen := 0; seen < appended; {
		response, err := honest.Recv()
		if err != nil {
			return err
		}
		seen += len(response.Entries)
	}
	return nil
}

// Under the race detector the flood takes most of a core in this process, which also times the appends. So it does not run beside others.
func TestTheWritersOfAStuckLogStopNoOtherLog(t *testing.T) {
	localtest.EachBinary(t, writersOfAStuckLog)
}

func writersOfAStuckLog(t *testing.T, binary string) {
	c := start(t, localcluster.Config{Binary: binary, Nodes: 5})
	c.createLog(t, "orders", &api.Layout{Nodes: []string{"n1", "n2", "n3"}})
	c.createLog(t, "stuck", &api.Layout{Nodes: []string{"n4", "n5", "n3"}}, "first")
	n1 := c.Node("n1")
	logs, large := api.NewLogClient(dialBare(t, n1)), &api.Batch{Entries: [][]byte{make([]byte, api.MaxBatchBytes)}}
	must(logs.Tail(bounded(t), &api.TailRequest{Log: "stuck"}))(t)
	freeze(t, c.Node("n4"), c.Node("n5"))
	body := `{"entries": ["` + strings.Repeat("x", api.MaxBatchBytes) + `"]}`
	post := func(ctx context.Context, log string) int {
		response, err := http.DefaultClient.Do(must(http.NewRequestWithContext(ctx, "POST", n1.HTTP+"/v1/logs/"+log+"/entries", strings.NewReader(body)))(t))
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		_, _ = io.Copy(io.Discard, response.Body)
		return response.StatusCode
	}

	// By each endpoint the stuck log is offered more than a node may hold, again and again.
	ctx, stop := context.WithCancel(bounded(t))
	var (
		writers sync.WaitGroup
		refused atomic.Int64
	)
	defer writers.Wait()
	defer stop()
	keepWriting := func(write func() (isRefused bool)) {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
				if write() {
					refused.Add(1)
				}
			}
		})
	}
	for range 12 {
		w := dial(t, []string{n1.Endpoint}).Log("stuck").NewWriter(client.BufferBytes(24 << 20))
		writers.Go(func() {
			for ctx.Err() == nil && w.Send(ctx, client.Batch{Entries: large.Entries}, nil) == nil {
			}
		})
	}
	for range 100 {
		keepWriting(func() bool {
			_, err := logs.Append(ctx, &api.AppendRequest{Log: "stuck", Batch: large})
			return api.AsError(err).GetCode() == api.Error_REFUSED
		})
		keepWriting(func() bool { return post(ctx, "stuck") == http.StatusTooManyRequests })
	}
	await(t, "the stuck log's appends are refused", func() bool { return refused.Load() >= 200 })

	// None of these is retried, so none may be refused. The stuck log's appends give their room
	// up only when they time out, so a round that had to wait for that would take seconds.
	began := time.Now()
	for range 10 {
		must(logs.Append(ctx, &api.AppendRequest{Log: "orders", Batch: large}))(t)
		require.Equal(t, http.StatusOK, post(ctx, "orders"))
		stream := must(logs.AppendStream(ctx))(t)
		require.NoError(t, stream.Send(&api.AppendStreamRequest{Log: "orders", Batches: []*api.Batch{large}}))
		for response := new(api.AppendStreamResponse); len(response.Outcomes) == 0; {
			response = must(stream.Recv())(t)
		}
	}
	t.Logf("30 appends to the other log took %v", time.Since(began))
	if binary == localtest.PlainBinary(t) {
		require.Less(t, time.Since(began), maxOutage)
	}
	requireBoundedMemory(t, n1)
}
