package summed

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestEveryCallerReachesEveryServerAndOnlyNewPairsHaveChecksums(t *testing.T) {
	body := make([]byte, 3*maxWrite+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(body) // It never fails.
	for _, newServer := range []bool{false, true} {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			all, _ := io.ReadAll(r.Body)
			w.Write(all)
		}))
		if newServer {
			server.Listener = Listener(server.Listener)
		}
		server.Start()
		defer server.Close()
		for _, newCaller := range []bool{false, true} {
			connect := func(ctx context.Context) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, "tcp", server.Listener.Addr().String())
			}
			var dialed net.Conn
			transport := &http.Transport{DialContext: func(ctx context.Context, _, _ string) (_ net.Conn, err error) {
				if newCaller {
					dialed, err = Dial(ctx, connect)
					return dialed, err
				}
				return connect(ctx)
			}}
			for range 3 { // The server interrupts a read between two requests.
				answer, err := (&http.Client{Transport: transport}).Post(server.URL, "", bytes.NewReader(body))
				require.NoError(t, err)
				echo, err := io.ReadAll(answer.Body)
				require.NoError(t, err)
				require.NoError(t, answer.Body.Close())
				require.True(t, bytes.Equal(body, echo))
			}
			_, isSummed := dialed.(*conn)
			require.Equal(t, newServer && newCaller, isSummed)
			transport.CloseIdleConnections()
		}
	}
}

type tape struct {
	net.Conn
	written []byte
}

func (t *tape) Write(p []byte) (int, error) {
	t.written = append(t.written, p...)
	return len(p), nil
}

func TestNoByteOfARecordThatHasChangedIsRead(t *testing.T) {
	wire := new(tape)
	for _, text := range []string{"first", "second"} {
		_, err := io.WriteString(&conn{Conn: wire, summed: true}, text)
		require.NoError(t, err)
	}
	for at := headerSize + len("first"); at < len(wire.written); at++ {
		changed := slices.Clone(wire.written)
		changed[at] ^= 0x10
		got, err := io.ReadAll(&conn{in: bufio.NewReader(iotest.OneByteReader(bytes.NewReader(changed))), summed: true})
		require.ErrorIs(t, err, ErrChanged, "byte %d", at)
		require.Equal(t, "first", string(got))
	}
}
