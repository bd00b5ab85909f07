package mesh

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
)

// testTimeout is how long something that must happen is given.
const testTimeout = time.Minute

type node struct {
	*Mesh
	address string
	frames  chan rpc.Frame
	broken  chan string
}

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// start starts a node that takes a frame from a connection only when the test does.
func start(t *testing.T, cluster, name string) *node {
	listener := listen(t)
	n := &node{address: listener.Addr().String(), frames: make(chan rpc.Frame), broken: make(chan string, 1)}
	n.Mesh = New(Config{
		Cluster: cluster, Name: name, Address: n.address, Listener: listener, Logger: slog.New(slog.DiscardHandler),
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
		Receive: func(_ string, f rpc.Frame) {
			select {
			case n.frames <- f:
			case <-t.Context().Done():
			}
		},
		Broken: func(name string) {
			select {
			case n.broken <- name:
			default:
			}
		},
	})
	n.Serve()
	t.Cleanup(n.Close)
	return n
}

func next[T any](t *testing.T, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(testTimeout):
		t.Fatal("nothing came")
		panic("unreachable")
	}
}

// reach sends until a frame arrives, since the mesh may lose those that meet a failing connection.
func reach(t *testing.T, from, to *node, name string) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); {
		from.Send(name, rpc.Frame{Head: []byte("hello")})
		select {
		case f := <-to.frames:
			if string(f.Head) != "hello" {
				t.Fatalf("a frame came with the head %q", f.Head)
			}
			return
		case <-time.After(50 * time.Millisecond):
		}
	}
	t.Fatalf("%s cannot be reached", name)
}

func equal(a, b rpc.Frame) bool {
	return bytes.Equal(a.Head, b.Head) && slices.EqualFunc(a.Blobs, b.Blobs, bytes.Equal)
}

func TestFramesArriveWholeAndInOrder(t *testing.T) {
	a, b := start(t, "c", "a"), start(t, "c", "b")
	a.SetAddress("b", b.address)
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	noise := func() []byte {
		part := make([]byte, random.IntN(1<<random.IntN(19)))
		_, _ = source.Read(part)
		return part
	}
	for range 30 {
		sent := make([]rpc.Frame, 1+random.IntN(20))
		for i := range sent {
			sent[i] = rpc.Frame{Lane: rpc.Stream, Head: noise()}
			for range random.IntN(5) {
				sent[i].Blobs = append(sent[i].Blobs, noise())
			}
			a.Send("b", sent[i])
		}
		got := make([]rpc.Frame, len(sent))
		for i := range got {
			got[i] = next(t, b.frames)
		}
		if !slices.EqualFunc(got, sent, equal) {
			t.Fatal("what came is not what was sent")
		}
		// Nobody has told b where a is, and a would hang up on a peer that never spoke.
		b.Send("a", rpc.Frame{Head: []byte("thanks")})
		next(t, a.frames)
	}
}

// Small frames that come one at a time take a short cut, which the socket may accept only in part.
func TestSmallFramesSurviveAFullSocket(t *testing.T) {
	t.Parallel()
	const frames = 3000 // more than the sockets hold
	a, b := start(t, "c", "a"), start(t, "c", "b")
	a.deafLimit = time.Hour // On a busy machine the socket stays full for so long that a would rightly take b for deaf.
	a.SetAddress("b", b.address)
	b.SetAddress("a", a.address)
	frame := func(i int) rpc.Frame { return rpc.Frame{Head: bytes.Repeat([]byte{byte(i), byte(i >> 8), 0}, 1300)} }
	// So that a does not hang up on b. While b takes no frames it hangs up on a, and may lose one of these.
	talk := func() { reach(t, b, a, "a") }
	for i := range frames {
		a.Send("b", frame(i))
		talk()
		time.Sleep(150 * time.Microsecond)
	}
	for i := range frames {
		if talk(); !equal(next(t, b.frames), frame(i)) {
			t.Fatalf("frame %d is not what was sent", i)
		}
	}
}

func TestAPeerThatDiesIsReportedAndFoundAtItsNewAddress(t *testing.T) {
	a, b := start(t, "c", "a"), start(t, "c", "b")
	a.SetAddress("b", b.address)
	a.Send("b", rpc.Frame{Head: []byte("hello")})
	next(t, b.frames)
	if b.Close(); next(t, a.broken) != "b" {
		t.Error("the wrong node was reported")
	}
	b = start(t, "c", "b")
	a.SetAddress("b", b.address)
	reach(t, a, b, "b")
}

func TestStrangersAreHungUpOnAndHarmNothing(t *testing.T) {
	t.Parallel()
	greeting := func(cluster, to string) []byte {
		var b bytes.Buffer
		_ = writeHello(&b, hello{Cluster: cluster, From: "a", To: to})
		return b.Bytes()
	}
	const frame = "\x01\x00\x00\x00\x03\x00\x00\x00bad"
	b := start(t, "c", "b")
	for name, sent := range map[string][]byte{
		"silence":          nil,
		"a browser":        []byte("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n"),
		"another cluster":  append(greeting("other", "b"), frame...),
		"another node":     append(greeting("c", "other"), frame...),
		"another version":  append(bytes.Replace(greeting("c", "b"), []byte(magic), []byte("switchyard mesh 0\n"), 1), frame...),
		"a huge hello":     []byte(magic + "\x01\x00\x00\x00\x00\x00\x10\x00"),
		"a huge frame":     append(greeting("c", "b"), "\x01\x00\x00\x00\xff\xff\xff\xff"...),
		"countless parts":  append(greeting("c", "b"), "\xff\xff\xff\xff"...),
		"a headless frame": append(greeting("c", "b"), "\x00\x00\x00\x00"...),
	} {
		conn, err := net.Dial("tcp", b.address)
		if err != nil {
			t.Fatal(err)
		}
		conn.SetDeadline(time.Now().Add(testTimeout))
		_, _ = conn.Write(sent)
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s was not hung up on", name)
		}
		conn.Close()
	}
	a := start(t, "c", "a")
	a.SetAddress("b", b.address)
	reach(t, a, b, "b")
}

func TestAPeerThatNeverAnswersIsDialledAnew(t *testing.T) {
	t.Parallel()
	a, silent := start(t, "c", "a"), listen(t)
	a.SetAddress("b", silent.Addr().String())
	silent.(*net.TCPListener).SetDeadline(time.Now().Add(testTimeout))
	for range 2 {
		a.Send("b", rpc.Frame{Head: []byte("anyone?")})
		conn, err := silent.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		next(t, a.broken)
	}
}

func TestLargeFramesOfTheSpreadLaneTakeSeveralConnections(t *testing.T) {
	a, b, listener := start(t, "c", "a"), start(t, "c", "b"), listen(t)
	a.SetAddress("b", b.address)
	a.SetAddress("c", listener.Addr().String())
	for i := range 3 * spreadLinks {
		large := rpc.Frame{Lane: rpc.Spread, Head: []byte{byte(i)}, Blobs: [][]byte{make([]byte, minSpread)}}
		a.Send("b", large)
		a.Send("c", large)
	}
	arrived := map[byte]bool{}
	for range 3 * spreadLinks {
		arrived[next(t, b.frames).Head[0]] = true
	}
	if len(arrived) != 3*spreadLinks {
		t.Errorf("only %v arrived", arrived)
	}
	_ = listener.(*net.TCPListener).SetDeadline(time.Now().Add(testTimeout))
	for range spreadLinks {
		conn, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
	}
}

func TestTheConnectionsForAppendsAreMadeBeforeTheyAreNeeded(t *testing.T) {
	a, listener := start(t, "c", "a"), listen(t)
	a.config.Preconnect = true
	a.SetAddress("b", listener.Addr().String())
	a.Send("b", rpc.Frame{Head: []byte("ping")})
	_ = listener.(*net.TCPListener).SetDeadline(time.Now().Add(testTimeout))
	for range 3 + spreadLinks {
		conn, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
	}
}

// The peer keeps talking, so only the bound on the queue can end this.
func TestAPeerThatReadsNothingIsCutOff(t *testing.T) {
	t.Parallel()
	a, b := start(t, "c", "a"), start(t, "c", "b")
	b.SetAddress("a", a.address)
	a.SetAddress("b", listen(t).Addr().String())
	large := rpc.Frame{Lane: rpc.Bulk, Head: []byte("large"), Blobs: [][]byte{make([]byte, 1<<20)}}
	a.Send("b", large)
	for sent := 0; len(a.broken) == 0; sent += frameSize(large) {
		if sent > 4*maxQueued {
			t.Fatalf("%d bytes were taken for a peer that reads none", sent)
		}
		a.Send("b", large)
		reach(t, b, a, "a")
	}
}

// FuzzConnection gives a node anything at all after a good hello, and instead of one.
func FuzzConnection(f *testing.F) {
	var greeting bytes.Buffer
	_ = writeHello(&greeting, hello{Cluster: "c", From: "a", To: "b"})
	f.Add(greeting.Bytes())
	f.Add(append(greeting.Bytes(), "\x03\x00\x00\x00\x02\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00abc"...))
	f.Fuzz(func(t *testing.T, sent []byte) {
		received := 0
		m := New(Config{
			Cluster: "c", Name: "b", Listener: listenNowhere{}, Logger: slog.New(slog.DiscardHandler),
			Broken: func(string) {},
			Receive: func(_ string, f rpc.Frame) {
				received += len(f.Head) + len(bytes.Join(f.Blobs, nil))
				if !bytes.HasPrefix(sent, []byte(magic)) || received > len(sent) {
					t.Errorf("%d bytes were delivered from %q", received, sent)
				}
			},
		})
		defer m.Close()
		ours, theirs := net.Pipe()
		go func() {
			_, _ = theirs.Write(sent)
			theirs.Close()
		}()
		m.receive(ours)
	})
}

type listenNowhere struct{ net.Listener }

func (listenNowhere) Close() error { return nil }

func TestAConnectionThatOutlivesASilenceIsNotReportedAgain(t *testing.T) {
	t.Parallel()
	a, silent := start(t, "c", "a"), listen(t).Addr().String()
	conn, err := net.Dial("tcp", a.address)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if err := writeHello(conn, hello{Cluster: "c", From: "b", To: "a", Address: silent}); err != nil {
		t.Fatal(err)
	}
	a.SetAddress("b", silent)
	a.Send("b", rpc.Frame{Head: []byte("are you there?")})
	next(t, a.broken)

	conn.(*net.TCPConn).CloseWrite()
	if _, err := conn.Read(make([]byte, 1)); err != io.EOF {
		t.Fatalf("the connection ended with %v", err)
	}
	if len(a.broken) > 0 {
		t.Fatal("b was reported twice")
	}
}

// A standby fetches a deduplication table in one frame.
func TestTheLargestCheckpointFitsAFrame(t *testing.T) {
	a, b := start(t, "c", "a"), start(t, "c", "b")
	a.SetAddress("b", b.address)
	a.Send("b", rpc.Frame{Lane: rpc.Bulk, Head: []byte("table"), Blobs: [][]byte{make([]byte, dedup.MaxCheckpoint)}})
	select {
	case <-b.frames:
	case <-a.broken:
		t.Fatal("the frame broke the connection")
	case <-b.broken:
		t.Fatal("the frame broke the connection")
	case <-time.After(testTimeout):
		t.Fatal("nothing came")
	}
}

// The old machine's kernel keeps its connections open, and the new machine's frames keep the peer from seeming silent.
func TestFramesGoToAPeersNewAddressThoughTheOldStaysConnected(t *testing.T) {
	a, old, moved := start(t, "c", "a"), start(t, "c", "b"), start(t, "c", "b")
	a.SetAddress("b", old.address)
	reach(t, a, old, "b")
	a.SetAddress("b", moved.address)
	moved.SetAddress("a", a.address)
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); {
		a.Send("b", rpc.Frame{Head: []byte("hello")})
		reach(t, moved, a, "a")
		select {
		case <-moved.frames:
			return
		case <-time.After(10 * time.Millisecond):
		}
	}
	t.Fatal("the frames still go to the old address")
}
