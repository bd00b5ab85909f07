package mesh

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/internal/transport/tcp"
	"github.com/switchyard-log/switchyard/loop"
)

// A looped is a mesh with a loop and an endpoint, as a node has them.
type looped struct {
	*Mesh
	live     *loop.Live
	endpoint *rpc.Endpoint
}

// startPair starts the nodes a and b, with TLS if secure is set.
func startPair(t testing.TB, secure bool, adjustB ...func(*Config)) (a, b *looped) {
	authority, err := certs.OpenAuthority(t.TempDir())
	require.NoError(t, err)
	logger := slog.New(slog.DiscardHandler)
	start := func(name string, adjustments ...func(*Config)) *looped {
		var identity *certs.Identity
		if secure {
			dir, err := authority.Issue(certs.Request{Name: name, Hosts: []string{"127.0.0.1"}, Node: true, Expires: time.Now().Add(time.Hour)})
			require.NoError(t, err)
			identity, err = certs.Load(dir, logger)
			require.NoError(t, err)
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		n := &looped{live: loop.Start()}
		config := Config{
			Name: name, Address: listener.Addr().String(), Listener: identity.ForNodes(tcp.RawListener(listener)), Dial: identity.DialNode, Logger: logger,
			Post:    n.live.Post,
			Aside:   n.live.Aside,
			Receive: func(from string, f rpc.Frame) { n.endpoint.Receive(from, f) },
			Broken:  func(node string) { n.live.Post(func() { n.endpoint.Broken(node) }) },
		}
		for _, adjust := range adjustments {
			adjust(&config)
		}
		n.Mesh = New(config)
		n.endpoint = rpc.NewEndpoint(n.live.Loop, name, n.Mesh)
		n.Serve()
		t.Cleanup(n.Close)
		t.Cleanup(n.live.Stop)
		return n
	}
	a, b = start("a"), start("b", adjustB...)
	a.SetAddress("b", b.config.Address)
	return a, b
}

type parcel struct {
	Number int
	rpc.Payload
}

var parcelMethod = rpc.Method[parcel, parcel]{Name: "parcel", Lane: rpc.Stream}

// Each buffer is released as soon as it is sent, so a reference that the mesh failed to take would show as poison.
func TestPooledFramesOfEverySizeComeBackWhole(t *testing.T) {
	for _, secure := range []bool{false, true} {
		// Each of b's flushes has a goroutine of its own, so they overlap each other, the loop and the links.
		a, b := startPair(t, secure, func(c *Config) { c.Aside = func(f func()) { go f() } })
		b.live.Post(func() {
			parcelMethod.Handle(b.endpoint, func(_ string, p *parcel, reply func(*parcel, error)) {
				reply(p, nil)
				p.Refs.Release()
			})
		})
		source := rand.NewChaCha8([32]byte{})
		random := rand.New(source)
		require.NoError(t, a.live.Do(context.Background(), func(task *loop.Task) error {
			for range 100 {
				err := loop.Each(task, make([]int, 1+random.IntN(10)), func(task *loop.Task, i, _ int) error {
					sent, want := &parcel{Number: i}, []byte(nil)
					for range 1 + random.IntN(1<<random.IntN(5)) {
						blob := buffer.Get(random.IntN(1 << random.IntN(20)))
						_, _ = source.Read(blob.B)
						sent.Blobs, sent.Refs, want = append(sent.Blobs, blob.B), append(sent.Refs, blob), append(want, blob.B...)
					}
					got, err := loop.Await(task, func(done func(*parcel, error)) {
						parcelMethod.Go(a.endpoint, "b", sent, testTimeout, done)
						sent.Refs.Release()
					})
					if err == nil && (got.Number != i || !bytes.Equal(bytes.Join(got.Blobs, nil), want)) {
						return fmt.Errorf("with TLS %v, a parcel of %d bytes came back changed", secure, len(want))
					}
					return err
				})
				if err != nil {
					return err
				}
			}
			return nil
		}))
	}
}

// A write from the loop that the kernel takes only in part must neither block the loop nor lose the rest.
func TestTheLoopWritesToAFullSocketWithoutBlocking(t *testing.T) {
	for _, secure := range []bool{false, true} {
		// Node b reads from its socket only as fast as the test takes frames.
		frames := make(chan rpc.Frame)
		a, _ := startPair(t, secure, func(c *Config) {
			c.Post, c.Aside = nil, nil
			c.Receive = func(_ string, f rpc.Frame) {
				select {
				case frames <- f:
				case <-t.Context().Done():
				}
			}
		})
		a.deafLimit = time.Hour
		frame := func(i int) rpc.Frame { return rpc.Frame{Head: bytes.Repeat([]byte{byte(i), byte(i >> 8), 0}, 10_000)} }
		a.Send("b", frame(0))
		require.True(t, equal(next(t, frames), frame(0)))
		const count = 1000 // more than the sockets hold
		for i := range count {
			a.peer("b").unanswered.Store(0) // As if b had spoken.
			require.NoError(t, a.live.Do(t.Context(), func(*loop.Task) error { a.Send("b", frame(i)); return nil }))
		}
		require.NotZero(t, a.peer("b").links[rpc.Control].backlog.Load(), "the socket never filled")
		for i := range count {
			a.peer("b").unanswered.Store(0)
			require.True(t, equal(next(t, frames), frame(i)), "frame %d", i)
		}
	}
}

func TestFlushesThatOverlapKeepTheOrderOfFrames(t *testing.T) {
	for _, secure := range []bool{false, true} {
		const count = 20_000
		frames := make(chan rpc.Frame, count)
		a, _ := startPair(t, secure, func(c *Config) { c.Receive = func(_ string, f rpc.Frame) { frames <- f } })
		a.unflushed.postToLoop = func(f func()) { go f() }
		frame := func(i int) rpc.Frame {
			return rpc.Frame{Head: bytes.Repeat([]byte{byte(i), byte(i >> 8)}, 1+i%1000/999*inlineBudget)}
		}
		a.Send("b", frame(0))
		require.True(t, equal(next(t, frames), frame(0)))
		for i := range count {
			a.peer("b").unanswered.Store(0) // As if the peer had spoken.
			a.Send("b", frame(i))
			runtime.Gosched()
		}
		for i := range count {
			require.True(t, equal(next(t, frames), frame(i)), "frame %d", i)
		}
	}
}

// BenchmarkCall makes one call after another, which is the dearest way: each frame wakes a thread.
func BenchmarkCall(b *testing.B) {
	for _, size := range []int{0, 8 << 10, 128 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			caller, callee := startPair(b, true)
			callee.live.Post(func() {
				parcelMethod.Handle(callee.endpoint, func(_ string, p *parcel, reply func(*parcel, error)) {
					reply(&parcel{Number: p.Number}, nil)
					p.Refs.Release()
				})
			})
			sent, left, ended := &parcel{}, b.N, make(chan error)
			if size > 0 {
				sent.Blobs = [][]byte{make([]byte, size)}
			}
			var again func(*parcel, error)
			again = func(_ *parcel, err error) {
				if left--; left < 0 || err != nil {
					ended <- err
				} else {
					parcelMethod.Go(caller.endpoint, "b", sent, testTimeout, again)
				}
			}
			b.ReportAllocs()
			b.ResetTimer()
			before := processorTime()
			caller.live.Post(func() { again(nil, nil) })
			require.NoError(b, <-ended)
			b.ReportMetric(float64(processorTime()-before)/float64(b.N), "cpu-ns/op")
		})
	}
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
