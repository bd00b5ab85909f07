package ping_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/switchyard-log/switchyard/internal/transport/ping"
)

// askingServer asks a caller as often as the request's path says, and answers with the first error.
func askingServer(t *testing.T) *httptest.Server {
	server := httptest.NewUnstartedServer(ping.Handler(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		times, _ := strconv.Atoi(req.URL.Path[1:])
		fmt.Fprint(w, ping.Forward(req.Context(), "", nil, nil, nil, func(ctx context.Context, _ string, _, _ any, _ *grpc.ClientConn, _ ...grpc.CallOption) (err error) {
			sent, _ := metadata.FromOutgoingContext(ctx)
			for i := 0; i < times && err == nil; i++ {
				err = ping.Caller(metadata.NewIncomingContext(ctx, sent))
			}
			return err
		}))
	})))
	server.Listener = ping.Listen(server.Listener)
	server.Start()
	t.Cleanup(server.Close)
	return server
}

func TestACallerInHTTP1CanBeAskedAnyNumberOfTimes(t *testing.T) {
	server := askingServer(t)
	for _, times := range []int{8, 0, 7, 21, 50, 1} {
		resp, err := server.Client().Get(fmt.Sprint(server.URL, "/", times))
		require.NoError(t, err)
		body, err := io.ReadAll(resp.Body)
		require.NoError(t, err)
		require.NoError(t, resp.Body.Close())
		require.Equal(t, "<nil>", string(body), "asked %d times", times)
	}
}

func TestNoInterimResponseIsSentUnlessNeededAndAllowed(t *testing.T) {
	server := askingServer(t)
	for _, request := range []string{"GET /7 HTTP/1.1", "GET /8 HTTP/1.0"} {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		defer conn.Close()
		fmt.Fprintf(conn, "%s\r\nHost: db\r\n\r\n", request)
		resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, resp.StatusCode, request)
	}
}
