package client

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/randtest"
)

// withEitherSecurity runs a test in the clear and through TLS, with a client whose connections are wrapped as it likes.
func withEitherSecurity(t *testing.T, wrap func(*net.TCPConn) net.Conn, test func(*testing.T, *fakeCluster, *Client)) {
	web := httptest.NewTLSServer(nil) // It has a certificate for 127.0.0.1.
	defer web.Close()
	for name, secure := range map[string]bool{"plain": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			opts := []Option{WithDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", endpoint)
				if err != nil {
					return nil, err
				}
				return wrap(conn.(*net.TCPConn)), nil
			})}
			f := startFake(t, 1, func(f *fakeCluster) {
				if n := f.nodes[0]; secure {
					n.server = grpc.NewServer(grpc.Creds(n.lines.Beside(credentials.NewServerTLSFromCert(&web.TLS.Certificates[0]))))
					opts = append(opts, WithTLS(web.Client().Transport.(*http.Transport).TLSClientConfig))
				}
			})
			f.locked(func() { f.up = []string{f.nodes[0].endpoint} }) // The client then looks for no spare.
			test(t, f, f.dialWith(t, opts...))
		})
	}
}

func TestSendDoesNotWaitForANodeThatReadsNothing(t *testing.T) {
	narrow := func(conn *net.TCPConn) net.Conn {
		_ = conn.SetWriteBuffer(32 << 10) // If that fails, the buffer only takes longer to fill.
		return conn
	}
	withEitherSecurity(t, narrow, func(t *testing.T, f *fakeCluster, c *Client) {
		l := newNumberedWriter(t, c, Named("w", 0))
		l.send(1)
		l.flush()
		f.nodes[0].frozen.shut()
		for i := range 100 { // Each is small, and comes late enough for its caller to send it.
			l.sendBatch(Batch{Entries: [][]byte{bytes.Repeat([]byte{byte(i)}, maxInlineBytes/2)}})
			time.Sleep(5 * ms)
		}
		f.nodes[0].frozen.open()
		l.wantAllLanded(f)
	})
}

func TestARequestIsOneWrite(t *testing.T) {
	if onlyGRPC {
		t.Skip("HTTP/2 decides for itself")
	}
	writes := new(atomic.Int64)
	withEitherSecurity(t, func(conn *net.TCPConn) net.Conn { return countingConn{conn, writes} }, func(t *testing.T, f *fakeCluster, c *Client) {
		l := newNumberedWriter(t, c)
		l.send(1)
		l.flush()
		before := writes.Load()
		l.sendBatch(Batch{Entries: [][]byte{make([]byte, 100<<10)}})
		if l.wantAllLanded(f); writes.Load() != before+1 {
			t.Errorf("it took %d writes", writes.Load()-before)
		}
	})
}

// A countingConn counts its writes.
type countingConn struct {
	net.Conn
	writes *atomic.Int64
}

func (c countingConn) Write(b []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(b)
}

func TestAMoveIsOneWrite(t *testing.T) {
	if onlyGRPC {
		t.Skip("HTTP/2 decides for itself")
	}
	synctest.Test(t, func(t *testing.T) {
		f, writes := startInMemory(t, 2, 0), new(atomic.Int64)
		l := newNumberedWriter(t, f.dialWith(t, InOrder(), WithDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
			conn, err := f.dialInMemory(ctx, endpoint)
			return countingConn{conn, writes}, err
		})))
		l.send(1)
		l.flush()
		time.Sleep(linger + ms)
		f.nodes[0].frozen.shut()
		for range 3 {
			l.sendBatch(Batch{Entries: [][]byte{make([]byte, 1<<10)}})
			time.Sleep(10 * ms)
		}
		before := writes.Load()
		f.declareLost(f.nodes[0])
		if l.wantAllLanded(f); writes.Load() != before+1 {
			t.Errorf("it took %d writes", writes.Load()-before)
		}
	})
}

func TestSendsThatEachExpectTheTailWhichTheLastLeavesShareAToken(t *testing.T) {
	for _, wrong := range []int{-1, 0, 40} {
		t.Run(fmt.Sprint("wrong at ", wrong), func(t *testing.T) {
			f := startFake(t, 1)
			l := newNumberedWriter(t, f.dial(t))
			f.nodes[0].frozen.shut() // All are queued before any is sent.
			for i, tail := 0, uint64(0); i < 100; i, tail = i+1, tail+1 {
				if i == wrong {
					tail += 7
				}
				l.sendBatch(Batch{Entries: one(fmt.Sprint(i)).Entries, ExpectTail: &tail})
			}
			f.nodes[0].frozen.open()
			if wrong >= 0 {
				l.flushFails(ErrWrongTail)
			}
			if l.flush(); f.nodes[0].landed.Load() > 2 {
				t.Errorf("they took %d tokens", f.nodes[0].landed.Load())
			}
			if wrong < 0 {
				l.wantAllLanded(f)
				return
			}
			for i, err := range l.errs {
				switch {
				case i < wrong:
					must(t, err)
				case i == wrong:
					wantError(t, err, ErrWrongTail)
				default:
					wantError(t, err, ErrStopped)
				}
			}
			if got := f.contents(); !slices.Equal(got, l.sent[:wrong]) {
				t.Errorf("the log holds %q", got)
			}
		})
	}
}

func TestAResponseIsDecodedAsTheGeneratedCodeWould(t *testing.T) {
	randtest.SeedRapid()
	rapid.Check(t, func(t *rapid.T) {
		sent := &api.AppendStreamResponse{SequencerEndpoint: rapid.SampledFrom([]string{"", "", "a:1"}).Draw(t, "sequencer")}
		for _, position := range rapid.SliceOf(rapid.Uint64()).Draw(t, "positions") {
			sent.Outcomes = append(sent.Outcomes, &api.Outcome{Position: position})
			if position == 3 {
				sent.Outcomes = append(sent.Outcomes, &api.Outcome{Error: api.Errorf(api.Error_FENCED, "fenced")})
			}
		}
		message, _ := proto.Marshal(sent)
		if len(message) > 0 && rapid.Bool().Draw(t, "damaged") {
			message[rapid.IntRange(0, len(message)-1).Draw(t, "at")] = rapid.Byte().Draw(t, "byte")
		}
		var got appendResponse
		want := new(api.AppendStreamResponse)
		if err, wantErr := got.Decode(message), proto.Unmarshal(message, want); (err == nil) != (wantErr == nil) {
			t.Fatalf("the error is %v, and should be %v", err, wantErr)
		} else if err != nil {
			return
		}
		same := func(a answer, o *api.Outcome) bool {
			return a.position == o.Position && (a.err == nil) == (o.Error == nil) && a.err.GetCode() == o.Error.GetCode() && a.err.GetValue() == o.Error.GetValue()
		}
		if !slices.EqualFunc(got.outcomes, want.Outcomes, same) || got.news.GetSequencerEndpoint() != want.SequencerEndpoint {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}
