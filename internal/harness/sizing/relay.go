package sizing

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/bench"
	"github.com/switchyard-log/switchyard/internal/transport/tcp"
)

// The bare relay moves frames of entries, with no disk, no order and no checksum:
//
//	| payload length (4) | route (1) | unused (1) | writer (2) | due (8) | payload |
//
// A frame without a payload is an acknowledgement. It goes back through the first server.
const (
	frameHead    = 16
	framePayload = 64 << 10
	// What a writer may have unanswered, as in package bench: with a rate, and without.
	pacedFrames, unpacedFrames = 512 << 20 / framePayload, 32 << 20 / framePayload
	// queuedFrames may wait for one edge of a route before the edges above it are held up.
	queuedFrames = 2048
)

type frame struct {
	bytes []byte
	users atomic.Int32
}

func (f *frame) writer() int        { return int(binary.LittleEndian.Uint16(f.bytes[6:])) }
func (f *frame) due() time.Duration { return time.Duration(binary.LittleEndian.Uint64(f.bytes[8:])) }

type relay struct {
	*Run
	all     []Machine
	me      int
	routes  []route
	entries int // in a frame
	frames  sync.Pool
	workers sync.WaitGroup

	// An edge is a queue that some connections share. Each route has its own, so no two wait for each other.
	down    [][]chan *frame // by route
	back    map[int]chan *frame
	started chan struct{}

	turn     atomic.Uint64
	mu       sync.Mutex
	halfway  map[[2]int64]int // acknowledgements so far, by writer and due time
	window   chan struct{}
	latency  bench.Latencies
	measured atomic.Uint64 // entries
}

// Relay plays this machine's part in a relay that does nothing but move the plan's load over TCP, in
// the plan's shape. No log on the same machines and links can carry more, or answer sooner.
func (r *Run) Relay(ctx context.Context) (*Report, error) {
	return r.conduct(ctx, kindRelay, func(ctx context.Context) error {
		b := &relay{
			Run: r, all: r.Plan.machines(), routes: r.Plan.routes(), entries: max(framePayload/r.Plan.Size, 1),
			back: map[int]chan *frame{}, started: make(chan struct{}), halfway: map[[2]int64]int{},
			window: make(chan struct{}, unpacedFrames), latency: bench.NewLatencies(),
		}
		b.me = slices.Index(b.all, r.Me)
		if r.Plan.Rate > 0 {
			b.window = make(chan struct{}, pacedFrames)
		}
		defer b.workers.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if err := r.accept(ctx, &b.workers, func(conn net.Conn) { b.receive(ctx, conn) }); err != nil {
			return err
		}
		if _, err := r.meet(ctx, stepCreated); err != nil {
			return err
		}
		if err := b.connect(ctx); err != nil {
			return err
		}
		if _, err := r.begin(ctx); err != nil {
			return err
		}
		close(b.started)
		var writing sync.WaitGroup
		if r.Me.Role == Writer {
			writing.Go(func() { b.write(ctx) })
		}
		r.watchUsage(ctx)
		writing.Wait()
		_, err := r.meet(ctx, stepDone)
		if r.Me.Role == Reader {
			r.report.Counts = []bench.Count{{Lag: b.latency.Quantiles()}}
		}
		return err
	})
}

// accept serves the machine's port for bare connections until ctx ends.
func (r *Run) accept(ctx context.Context, workers *sync.WaitGroup, serve func(net.Conn)) error {
	listener, err := tcp.Listen(r.Me.at(barePort))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	workers.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			context.AfterFunc(ctx, func() { conn.Close() })
			workers.Go(func() { serve(conn) })
		}
	})
	return nil
}

// dial returns a bare connection that is closed when ctx ends.
func dial(ctx context.Context, to Machine) (net.Conn, error) {
	conn, err := tcp.Dial(ctx, to.at(barePort))
	if err == nil {
		context.AfterFunc(ctx, func() { conn.Close() })
	}
	return conn, err
}

func (b *relay) connect(ctx context.Context) (err error) {
	edge := func(to, connections int) chan *frame {
		queue := make(chan *frame, queuedFrames)
		for range connections {
			conn, failure := dial(ctx, b.all[to])
			if err = errors.Join(err, failure); failure == nil {
				b.workers.Go(func() { b.send(ctx, conn, queue) })
			}
		}
		return queue
	}
	b.down = make([][]chan *frame, len(b.routes))
	for i, route := range b.routes {
		for _, to := range route.next[b.me] {
			b.down[i] = append(b.down[i], edge(to, b.Plan.Connections))
		}
	}
	switch {
	case b.Me.Role == Writer:
		b.down[0] = append(b.down[0], edge(0, b.Plan.Connections))
	case b.me == 0:
		for i := range b.Plan.Writers {
			b.back[i] = edge(len(b.Plan.Servers)+i, 1)
		}
	case b.Me.Role == Server:
		b.back[0] = edge(0, 1)
	}
	return err
}

func (b *relay) send(ctx context.Context, conn net.Conn, queue chan *frame) {
	var taken []*frame
	for {
		select {
		case <-ctx.Done():
			return
		case f := <-queue:
			taken = append(taken[:0], f)
		}
		for more := true; more && len(taken) < 8; {
			select {
			case f := <-queue:
				taken = append(taken, f)
			default:
				more = false
			}
		}
		var buffers net.Buffers
		for _, f := range taken {
			buffers = append(buffers, f.bytes)
		}
		if _, err := buffers.WriteTo(conn); err != nil {
			return // What was lost is never answered, and so is reported.
		}
		for _, f := range taken {
			b.release(f)
		}
	}
}

func (b *relay) newFrame() *frame {
	f, ok := b.frames.Get().(*frame)
	if !ok {
		f = &frame{bytes: make([]byte, frameHead+b.entries*b.Plan.Size)}
		if b.Me.Role == Writer {
			rand.Read(f.bytes)
		}
	}
	f.users.Store(1)
	return f
}

func (b *relay) release(f *frame) {
	if f.users.Add(-1) == 0 && len(f.bytes) > frameHead {
		b.frames.Put(f)
	}
}

func pass(ctx context.Context, f *frame, queues ...chan *frame) {
	for _, queue := range queues {
		f.users.Add(1)
		select {
		case queue <- f:
		case <-ctx.Done():
		}
	}
}

func (b *relay) receive(ctx context.Context, conn net.Conn) {
	select {
	case <-b.started:
	case <-ctx.Done():
		return
	}
	for in := bufio.NewReader(conn); ; {
		head, err := in.Peek(frameHead)
		if err != nil {
			return
		}
		f := &frame{bytes: make([]byte, frameHead)}
		if binary.LittleEndian.Uint32(head) > 0 {
			f = b.newFrame()
		}
		if _, err := io.ReadFull(in, f.bytes); err != nil || int(f.bytes[4]) >= len(b.routes) {
			return
		}
		if len(f.bytes) == frameHead {
			b.acknowledged(ctx, f)
		} else {
			b.forward(ctx, f)
			b.release(f)
		}
	}
}

func (b *relay) forward(ctx context.Context, f *frame) {
	if b.me == 0 {
		f.bytes[4] = byte(b.turn.Add(1) % uint64(len(b.routes)))
	}
	route := f.bytes[4]
	pass(ctx, f, b.down[route]...)
	if slices.Contains(b.routes[route].last, b.me) {
		acknowledgement := &frame{bytes: slices.Clone(f.bytes[:frameHead])}
		clear(acknowledgement.bytes[:4])
		pass(ctx, acknowledgement, b.back[0])
	}
	if b.Me.Role == Reader && f.due() >= b.Plan.Warmup {
		b.latency.Record(time.Since(b.start) - f.due())
	}
}

func (b *relay) acknowledged(ctx context.Context, f *frame) {
	if b.Me.Role == Writer {
		now := time.Since(b.start)
		if f.due() >= b.Plan.Warmup {
			b.latency.Record(now - f.due())
		}
		if now >= b.Plan.Warmup && now < b.Plan.end() {
			b.measured.Add(uint64(b.entries))
		}
		<-b.window
		return
	}
	key := [2]int64{int64(f.writer()), int64(f.due())}
	b.mu.Lock()
	b.halfway[key]++
	whole := b.halfway[key] == len(b.routes[f.bytes[4]].last)
	if whole {
		delete(b.halfway, key)
	}
	b.mu.Unlock()
	if whole {
		pass(ctx, f, b.back[f.writer()])
	}
}

// write sends the machine's share of the load, and waits for the answers while they keep coming.
func (b *relay) write(ctx context.Context) {
	result := new(bench.Result)
	sending, stop := context.WithDeadline(ctx, b.start.Add(b.Plan.end()))
	defer stop()
	for due, n := time.Duration(0), 1; b.until(sending, due) && sending.Err() == nil; n++ {
		if b.Plan.Rate > 0 && len(b.window) == cap(b.window) {
			result.Refused += uint64(b.entries)
		} else {
			select {
			case b.window <- struct{}{}:
				f := b.newFrame()
				binary.LittleEndian.PutUint64(f.bytes, uint64(len(f.bytes)-frameHead)|uint64(b.Me.Index)<<48)
				binary.LittleEndian.PutUint64(f.bytes[8:], uint64(due))
				pass(ctx, f, b.down[0]...)
				b.release(f)
			case <-sending.Done():
			}
		}
		if b.Plan.Rate > 0 {
			due = time.Duration(float64(n*b.entries*len(b.Plan.Writers)) / b.Plan.Rate * float64(time.Second))
		} else {
			due = max(due+1, time.Since(b.start))
		}
	}
	for out, moved := len(b.window), time.Now(); out > 0 && time.Since(moved) < b.Timeout && ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if len(b.window) < out {
			out, moved = len(b.window), time.Now()
		}
	}
	result.Unacknowledged, result.Wait = uint64(len(b.window)*b.entries), b.latency.Quantiles()
	result.AppendsPerSecond = float64(b.measured.Load()) / b.Plan.Duration.Seconds()
	b.report.Load = result
}
