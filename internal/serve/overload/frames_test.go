package overload

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"
)

type scripted struct {
	net.Conn
	input io.Reader
}

func (s scripted) Read(p []byte) (int, error) { return s.input.Read(p) }
func (scripted) Write(p []byte) (int, error)  { return len(p), nil }

func frames(kind byte, n int) []byte {
	return bytes.Repeat([]byte{0, 0, 3, kind, 0, 0, 0, 0, 1, headersFrame, headersFrame, headersFrame}, n)
}

// screenedFrom gives a byte at a time, so that every frame is cut at every place.
func screenedFrom(input ...[]byte) *screened {
	all := bytes.NewReader(append(make([]byte, prefaceBytes), slices.Concat(input...)...))
	return &screened{Conn: scripted{input: iotest.OneByteReader(all)}, conn: new(Conn), skip: prefaceBytes, written: make(chan struct{}, 1)}
}

func TestAConnectionIsClosedForCallsThatNeverReachTheTap(t *testing.T) {
	s := screenedFrom(frames(dataFrame, 1000), frames(headersFrame, 1000))
	s.conn.tapped.Store(1000)
	_, err := io.ReadAll(s)
	require.NoError(t, err)

	s = screenedFrom(frames(headersFrame, 1000))
	s.conn.tapped.Store(500)
	_, err = io.ReadAll(s)
	require.ErrorIs(t, err, errAbusive)
	require.EqualValues(t, 500+maxMalformed+2, s.calls)
}

func TestAStrangerIsReadOnlyWhileItTakesItsAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ping = 6
		s := screenedFrom(frames(ping, 10_000))
		s.conn.stranger.Store(true)
		_, _ = s.Write(nil)
		read, err := io.ReadAll(s)
		require.ErrorIs(t, err, errAbusive)
		require.InDelta(t, len(frames(ping, 2*maxUnanswered)), len(read), 100)
	})
}

func TestAStrangerThatReadsSlowlyIsRefusedOnlyAFewCallsForEachWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := screenedFrom()
		s.Conn, s.skip = scripted{input: bytes.NewReader(frames(headersFrame, 10_000))}, 0
		s.conn.stranger.Store(true)
		s.conn.tapped.Store(10_000)
		_, err := io.ReadAll(s)
		require.ErrorIs(t, err, errAbusive)
		require.Less(t, s.calls, int64(32), "a write of 32 KiB must carry more refusals than it lets in")
	})
}

func TestAStrangersWindowUpdatesAreCountedToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const windowUpdate = 8 // One of zero is answered with a reset.
		s := screenedFrom(frames(windowUpdate, 10_000))
		s.conn.stranger.Store(true)
		_, err := io.ReadAll(s)
		require.ErrorIs(t, err, errAbusive)
	})
}

func TestTheCallsThatAClosedConnectionHadSentAreRefused(t *testing.T) {
	all := New()
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer plain.Close()
	client, err := net.Dial("tcp", plain.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	server, err := all.Listen(plain, true).Accept()
	require.NoError(t, err)
	call := func() (context.Context, error) {
		return all.Tap(all.Admit)(peer.NewContext(t.Context(), &peer.Peer{Addr: server.RemoteAddr(), LocalAddr: server.LocalAddr()}), new(tap.Info))
	}

	first, err := call()
	require.NoError(t, err)
	From(first).Evict()
	_, err = call()
	require.ErrorIs(t, err, errClosed)
	require.Zero(t, all.Count(), "it has been forgotten")
	_, err = call()
	require.ErrorIs(t, err, errClosed)
}
