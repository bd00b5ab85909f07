package client

import (
	"bytes"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/transport/direct"
)

// gatherCrowd opens so many streams, to a cluster of their own, that the process's light writers form a crowd.
func gatherCrowd(t *testing.T) {
	if onlyGRPC {
		t.Skip("only direct streams form a crowd")
	}
	f := startFake(t, 1)
	f.locked(func() { f.up = []string{f.nodes[0].endpoint} })
	for range 90 {
		log := f.dial(t).Log("log")
		for range 6 {
			_, err := log.NewWriter().Append(bounded(t), Batch{})
			must(t, err)
		}
	}
}

// A sockets list has the connections that a dialer has made, each as it was dialled and as the client was given it.
type sockets struct {
	mu     sync.Mutex
	dialed []*net.TCPConn
	given  []net.Conn
}

func (s *sockets) own(conn *net.TCPConn) net.Conn {
	_ = conn.SetWriteBuffer(32 << 10) // If that fails, the buffer only takes longer to fill.
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dialed, s.given = append(s.dialed, conn), append(s.given, direct.Own(conn))
	return s.given[len(s.given)-1]
}

// closed returns those whose dialled connection is closed, as it is once the socket has joined the crowd.
func (s *sockets) closed() (given []net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, conn := range s.dialed {
		if conn.SetNoDelay(true) != nil {
			given = append(given, s.given[i])
		}
	}
	return given
}

// join has a writer append until its socket has joined the crowd, and returns that as the client has it.
func (s *sockets) join(t *testing.T, l *numberedWriter) net.Conn {
	before := s.closed()
	for range 1000 {
		l.send(1)
		l.flush()
		for _, conn := range s.closed() {
			if !slices.Contains(before, conn) {
				return conn
			}
		}
	}
	t.Fatal("the writer has not joined the crowd")
	return nil
}

func TestAWriterInACrowdSendsAndReceivesWhatIsLargerThanItsBuffers(t *testing.T) {
	gatherCrowd(t)
	s := new(sockets)
	withEitherSecurity(t, s.own, func(t *testing.T, f *fakeCluster, c *Client) {
		l := newNumberedWriter(t, c, Named("w", 0))
		s.join(t, l)
		f.nodes[0].frozen.shut()
		for i := range 20 {
			l.sendBatch(Batch{Entries: [][]byte{bytes.Repeat([]byte{byte(i)}, maxInlineBytes/2<<(i%5))}})
			time.Sleep(5 * ms)
		}
		f.nodes[0].holding.shut()
		f.nodes[0].frozen.open()
		l.send(3000) // Their answers come in one response.
		time.AfterFunc(100*ms, f.nodes[0].holding.open)
		l.wantAllLanded(f)
	})
}

func TestAWriterInACrowdOutlivesItsConnection(t *testing.T) {
	gatherCrowd(t)
	s := new(sockets)
	withEitherSecurity(t, s.own, func(t *testing.T, f *fakeCluster, c *Client) {
		l := newNumberedWriter(t, c)
		for _, cut := range []func(net.Conn) error{net.Conn.Close, func(conn net.Conn) error { return conn.SetDeadline(time.Now()) }} {
			conn, streams := s.join(t, l), f.nodes[0].streams.Load()
			f.nodes[0].holding.shut()
			l.send(5)
			must(t, cut(conn))
			f.nodes[0].holding.open()
			l.wantAllLanded(f)
			require.Greater(t, f.nodes[0].streams.Load(), streams)
		}
	})
}

// Each writer's callback waits for the next writer's answer, so each needs another goroutine to receive that.
func TestACallbackThatBlocksHoldsUpNoOtherWriterOfACrowd(t *testing.T) {
	gatherCrowd(t)
	s := new(sockets)
	withEitherSecurity(t, s.own, func(t *testing.T, f *fakeCluster, c *Client) {
		var writers []*Writer
		for range 4 {
			l := newNumberedWriter(t, c)
			s.join(t, l)
			writers = append(writers, l.w)
		}
		var (
			chain  func(writers []*Writer)
			landed atomic.Int32
		)
		chain = func(writers []*Writer) {
			if len(writers) > 0 && writers[0].TrySend(Batch{}, func(uint64, error) { chain(writers[1:]) }) == nil && writers[0].Flush(bounded(t)) == nil {
				landed.Add(1)
			}
		}
		streams := f.nodes[0].streams.Load()
		for range 3 { // The later chains are of writers that are known to be slow.
			chain(writers)
		}
		require.EqualValues(t, 3*len(writers), landed.Load())
		require.Equal(t, streams, f.nodes[0].streams.Load(), "a writer has given up its stream")
	})
}

func TestACallersOwnConnectionsJoinNoCrowd(t *testing.T) {
	gatherCrowd(t)
	var latest atomic.Pointer[net.TCPConn]
	withEitherSecurity(t, func(conn *net.TCPConn) net.Conn { latest.Store(conn); return conn }, func(t *testing.T, _ *fakeCluster, c *Client) {
		for range 5 {
			appendOne(t, c.Log("log"))
		}
		must(t, latest.Load().Close())
	})
}

func TestACrowdEndsWithItsLastWriter(t *testing.T) {
	led := func() bool {
		stacks := make([]byte, 16<<20)
		return bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("(*crowd).lead"))
	}
	gatherCrowd(t)
	c := startFake(t, 1).dial(t)
	// A writer joins only at an answer that finds it not sending, which no one append ensures.
	for appends := 0; !led(); appends++ {
		require.Less(t, appends, 1000, "the writer has not joined the crowd")
		appendOne(t, c.Log("log"))
	}
	c.Close()
	require.Eventually(t, func() bool { return !led() }, time.Minute, 10*ms)
}
