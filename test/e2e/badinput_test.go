package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// These go over bare gRPC, since the client would catch some of them itself.
func TestABadRequestGetsATypedErrorAndHarmsNothing(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	conn := dialBare(t, c.Node("n2"))
	logs, admin := api.NewLogClient(conn), api.NewAdminClient(conn)
	log := c.createLog(t, "orders", nil, "a", "b", "c")
	require.EqualValues(t, 3, appendWithToken(t, log, 0, "d"))
	_, err := logs.Trim(bounded(t), &api.TrimRequest{Log: "orders", Before: 2, Attempt: attemptNow(t, conn)})
	require.NoError(t, err)

	ctx := bounded(t)
	only := func(_ any, err error) error { return err }
	appendTo := func(log string, writer *api.Writer, batch *api.Batch) error {
		return only(logs.Append(ctx, &api.AppendRequest{Log: log, Writer: writer, Batch: batch}))
	}
	read := func(request *api.ReadRequest) error {
		stream, err := logs.Read(ctx, request)
		for err == nil {
			_, err = stream.Recv()
		}
		return err
	}
	create := func(log string, layout *api.Layout) error {
		return only(admin.CreateLog(ctx, &api.CreateLogRequest{Log: log, Layout: layout, RequestId: 7}))
	}
	swapTo := func(log string, layout *api.Layout) error {
		return only(admin.Swap(ctx, &api.SwapRequest{Log: log, Layout: layout}))
	}
	importer, x := &api.Writer{Name: "importer"}, [][]byte{[]byte("x")}
	half := make([]byte, api.MaxBatchBytes/2)

	for _, bad := range []struct {
		name  string
		err   error
		code  api.Error_Code
		value uint64 // 0 for a code that comes with none
	}{
		{"a large entry", appendTo("orders", nil, &api.Batch{Entries: [][]byte{make([]byte, api.MaxBatchBytes+1)}}), api.Error_TOO_LARGE, 0},
		{"a large batch", appendTo("orders", nil, &api.Batch{Entries: [][]byte{half, half, {1}}}), api.Error_TOO_LARGE, 0},
		{"a long batch", appendTo("orders", nil, &api.Batch{Entries: make([][]byte, api.MaxBatchEntries+1)}), api.Error_TOO_LARGE, 0},
		{"a long writer name", appendTo("orders", &api.Writer{Name: strings.Repeat("w", 257)}, &api.Batch{Entries: x}), api.Error_INVALID, 0},
		{"a token reused", appendTo("orders", importer, &api.Batch{Entries: x}), api.Error_TOKEN_REUSED, 1},
		{"a token skipped", appendTo("orders", importer, &api.Batch{Entries: x, Sequence: 5}), api.Error_OUT_OF_SEQUENCE, 1},
		{"the wrong tail", appendTo("orders", nil, &api.Batch{Entries: x, ExpectTail: new(uint64(0))}), api.Error_WRONG_TAIL, 4},
		{"a read below the trim point", read(&api.ReadRequest{Log: "orders", From: new(uint64(1))}), api.Error_TRIMMED, 2},
		{"a trim past the tail", only(logs.Trim(ctx, &api.TrimRequest{Log: "orders", Before: 5, Attempt: attemptNow(t, conn)})), api.Error_PAST_TAIL, 4},
		{"a trim without a revision", only(logs.Trim(ctx, &api.TrimRequest{Log: "orders", Before: 3})), api.Error_INVALID, 0},
		{"an append to no log", appendTo("nothing", nil, &api.Batch{Entries: x}), api.Error_NO_SUCH_LOG, 0},
		{"a read of no log", read(&api.ReadRequest{Log: "nothing"}), api.Error_NO_SUCH_LOG, 0},
		{"the tail of no log", only(logs.Tail(ctx, &api.TailRequest{Log: "nothing"})), api.Error_NO_SUCH_LOG, 0},
		{"a trim of no log", only(logs.Trim(ctx, &api.TrimRequest{Log: "nothing", Attempt: attemptNow(t, conn)})), api.Error_NO_SUCH_LOG, 0},
		{"the chain of no log", only(admin.GetChain(ctx, &api.GetChainRequest{Log: "nothing"})), api.Error_NO_SUCH_LOG, 0},
		{"a swap of no log", swapTo("nothing", nil), api.Error_NO_SUCH_LOG, 0},
		{"a swap to no protocol", swapTo("orders", &api.Layout{Protocol: "pigeon"}), api.Error_NO_SUCH_PROTOCOL, 0},
		{"a swap to no node", swapTo("orders", &api.Layout{Nodes: []string{"n9"}}), api.Error_NO_SUCH_NODE, 0},
		{"a log of no protocol", create("other", &api.Layout{Protocol: "pigeon"}), api.Error_NO_SUCH_PROTOCOL, 0},
		{"a log of two replicas", create("other", &api.Layout{Replicas: 2}), api.Error_INVALID, 0},
		{"a log with no name", create("", nil), api.Error_INVALID, 0},
		{"a log named like a path", create("../orders", nil), api.Error_INVALID, 0},
		{"a log that exists", create("orders", nil), api.Error_LOG_EXISTS, 0},
	} {
		t.Run(bad.name, func(t *testing.T) {
			require.Equal(t, bad.value, requireError(t, bad.code, bad.err))
			if bad.value != 0 {
				require.ErrorContains(t, bad.err, fmt.Sprint(bad.value), "people read only the message")
			}
		})
	}
	requireError(t, api.Error_TOO_LARGE, appendTo("orders", nil, &api.Batch{Entries: [][]byte{make([]byte, 2*api.MaxMessageBytes)}}))
	requireError(t, api.Error_TOO_LARGE, appendTo("orders", nil, &api.Batch{Entries: make([][]byte, 8*api.MaxBatchEntries)}))

	largest := strings.Repeat("z", api.MaxBatchBytes)
	requireAppend(t, log, largest, 4)
	requireEntries(t, []string{"c", "d", largest, ""}, strings.Split(c.command(t).ok("read", "orders"), "\n"), "the log")
	require.Equal(t, "quorum", openSegment(t, log).Protocol)
	list, err := c.client.ListLogs(bounded(t))
	require.NoError(t, err)
	require.Len(t, list, 1)
}

func TestGarbageOnAnyPortHarmsNothing(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	log := c.createLog(t, "orders", &api.Layout{Protocol: "etcd"})
	load := startLoad(t, c.Endpoints(), "orders")

	noise := make([]byte, 64<<10)
	rand.Read(noise)
	garbage := [][]byte{
		noise,
		make([]byte, 4096),
		bytes.Repeat([]byte{0xff}, 4096), // the greatest length in any framing
		[]byte("GET /nothing HTTP/1.1\r\nHost: x\r\n\r\n"),
		slices.Concat([]byte("POST /raft HTTP/1.1\r\nHost: x\r\nContent-Length: 65536\r\n\r\n"), noise),
		slices.Concat([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), noise),
	}
	for _, p := range c.Processes() {
		for _, address := range p.Addresses() {
			silent, err := net.Dial("tcp", address)
			require.NoError(t, err)
			defer silent.Close()
			for _, message := range garbage {
				sendGarbage(t, address, message)
			}
		}
	}

	load.advance()
	swap(t, log, "quorum")
	load.advance()
	c.requireAgreement(t, "orders", load.finish())
	for _, p := range c.Processes() {
		require.True(t, p.Running(), p.Name)
	}
}

// sendGarbage returns once the other end has hung up.
func sendGarbage(t *testing.T, address string, message []byte) {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	// Each of these may fail, since the other end may hang up at any point.
	_, _ = conn.Write(message)
	_ = conn.(*net.TCPConn).CloseWrite()
	_, err = io.Copy(io.Discard, conn)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "%s keeps a dead connection", address)
}

func TestANodeRefusesADirectoryThatIsNotItsToUse(t *testing.T) {
	t.Parallel()
	config := localcluster.Config{Nodes: 4}
	ours, theirs := start(t, config), start(t, config)
	ours.createLog(t, "orders", &api.Layout{Nodes: []string{"n4", "n1", "n2"}}, "ours")
	theirs.createLog(t, "orders", &api.Layout{Nodes: []string{"n4", "n1", "n2"}}, "theirs")

	// An initial member's directory holds a member of the metadata store as well.
	for _, name := range []string{"n1", "n4"} {
		node, stranger := ours.Node(name), theirs.Node(name)
		mistake := slices.Clone(node.Command[1:])
		mistake[slices.Index(mistake, node.Dir)] = stranger.Dir

		node.Kill()
		require.Contains(t, ours.command(t).dies(mistake...), "in use")
		stranger.Kill()
		require.Contains(t, ours.command(t).dies(mistake...), "another cluster")

		ours.restart(t, node)
		theirs.restart(t, stranger)
	}
	ours.requireAgreement(t, "orders", []string{"ours"})
	theirs.requireAgreement(t, "orders", []string{"theirs"})
}

func TestOverloadIsARetryableRefusal(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLog(t, "orders", &api.Layout{Nodes: []string{"n1"}}, "first")
	logs := api.NewLogClient(dialBare(t, c.Node("n1")))
	_, err := logs.Tail(bounded(t), &api.TailRequest{Log: "orders"})
	require.NoError(t, err)

	// Without a majority nothing drains, however fast the machine is.
	for _, name := range []string{"n2", "n3"} {
		require.NoError(t, c.Node(name).Signal(syscall.SIGSTOP))
	}
	const flood = 1024 // MiB, which is more than a gateway may hold
	request := &api.AppendRequest{Log: "orders", Batch: &api.Batch{Entries: [][]byte{make([]byte, api.MaxBatchBytes)}}}
	ctx, answers, sent := bounded(t), make(chan error, flood), 0
	await(t, "an append is answered", func() bool {
		if len(answers) == 0 && sent < flood {
			sent++
			go func() {
				_, err := logs.Append(ctx, request)
				answers <- err
			}()
		}
		return len(answers) > 0
	})
	requireError(t, api.Error_REFUSED, <-answers)

	for _, name := range []string{"n2", "n3"} {
		require.NoError(t, c.Node(name).Signal(syscall.SIGCONT))
	}
	landed := 0
	for range sent - 1 {
		if err := <-answers; err != nil {
			requireError(t, api.Error_REFUSED, err)
		} else {
			landed++
		}
	}
	requireAppend(t, log, "none of the refused has landed", 1+landed)
}

func TestARequestOverGRPCsOwnLimitGetsATypedError(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	c.createLog(t, "orders", nil)
	request := &api.AppendRequest{Log: "orders", Batch: &api.Batch{Entries: [][]byte{make([]byte, 33<<20)}}}
	_, err := api.NewLogClient(dialBare(t, c.Node("n1"))).Append(bounded(t), request)
	requireError(t, api.Error_TOO_LARGE, err)

	stream, err := api.NewLogClient(dialBare(t, c.Node("n1"))).AppendStream(bounded(t))
	require.NoError(t, err)
	_ = stream.Send(&api.AppendStreamRequest{Log: "orders", Batches: []*api.Batch{request.Batch}}) // Only Recv says why a stream has ended.
	_, err = stream.Recv()
	requireError(t, api.Error_TOO_LARGE, err)
}

// labelled only claims to compress, which is all that a node should look at.
type labelled string

func (l labelled) Type() string { return string(l) }

func (labelled) Do(w io.Writer, message []byte) error {
	_, err := w.Write(message)
	return err
}

func TestACompressedOrMissingRequestGetsATypedError(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	c.createLog(t, "orders", nil)
	for _, encoding := range []labelled{"gzip", "deflate"} {
		//lint:ignore SA1019 To register a compressor would change the other tests' calls.
		conn, err := grpc.NewClient(c.Node("n1").Endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithCompressor(encoding))
		require.NoError(t, err)
		defer conn.Close()
		_, err = api.NewLogClient(conn).Append(bounded(t), &api.AppendRequest{Log: "orders", Batch: &api.Batch{}})
		requireError(t, api.Error_INVALID, err)
		require.ErrorContains(t, err, "turn compression off")
	}
	stream, err := dialBare(t, c.Node("n1")).NewStream(bounded(t), &grpc.StreamDesc{ClientStreams: true}, api.Log_Append_FullMethodName)
	require.NoError(t, err)
	require.NoError(t, stream.CloseSend())
	requireError(t, api.Error_INVALID, stream.RecvMsg(new(api.AppendResponse)))
}

// attemptNow is what a caller of bare gRPC gives a change.
func attemptNow(t *testing.T, conn *grpc.ClientConn) *api.Attempt {
	return &api.Attempt{Revision: must(api.NewLogClient(conn).GetRevision(bounded(t), &api.GetRevisionRequest{}))(t).Revision}
}
