package mesh

import (
	"context"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/internal/rpc"
)

const (
	// maxQueued bounds what waits for one connection. A peer that lets it fill is cut off.
	maxQueued   = 96 << 20
	dialTimeout = time.Second
	redialPause = 5 * time.Millisecond
)

// A link is one lane to one peer: a queue, and the goroutine that writes it.
type link struct {
	mesh *Mesh
	peer *peer
	wake chan struct{}

	mu     sync.Mutex
	queue  []rpc.Frame
	queued int
	hangUp context.CancelFunc // ends the current connection
}

func (l *link) send(f rpc.Frame) {
	l.mu.Lock()
	l.queue = append(l.queue, f)
	l.queued += frameSize(f)
	full := l.queued > maxQueued
	l.mu.Unlock()
	if full {
		l.reset()
	}
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *link) reset() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hangUp != nil {
		l.hangUp()
	}
}

// take swaps the queue for an empty one.
func (l *link) take(empty []rpc.Frame) []rpc.Frame {
	l.mu.Lock()
	defer l.mu.Unlock()
	frames := l.queue
	l.queue, l.queued = empty, 0
	return frames
}

func (l *link) run() {
	for l.await(l.mesh.ctx) {
		l.connect()
		l.take(nil)
		l.mesh.config.Broken(l.peer.name)
		time.Sleep(redialPause)
	}
}

func (l *link) await(ctx context.Context) bool {
	select {
	case <-l.wake:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// connect dials, and writes the queue until the connection fails.
func (l *link) connect() {
	config := &l.mesh.config
	ctx, hangUp := context.WithCancel(l.mesh.ctx)
	defer hangUp()
	l.mu.Lock()
	l.hangUp = hangUp
	l.mu.Unlock()

	address := l.peer.address.Load()
	if address == nil {
		return
	}
	dialing, cancel := context.WithTimeout(ctx, dialTimeout)
	conn, err := config.Dial(dialing, *address)
	cancel()
	if err != nil {
		config.Logger.Debug("cannot reach a peer", "peer", l.peer.name, "error", err)
		return
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	l.mesh.workers.Go(func() {
		// Nothing comes this way, so a read returns only when the peer has gone.
		_, _ = conn.Read(make([]byte, 1))
		hangUp()
	})
	if writeHello(conn, hello{config.Cluster, config.Name, l.peer.name, config.Address}) != nil {
		return
	}
	var (
		e      encoder
		frames []rpc.Frame
	)
	for ok := true; ok; ok = l.await(ctx) {
		if frames = l.take(frames[:0]); len(frames) == 0 {
			continue
		}
		for _, f := range frames {
			e.add(f)
		}
		clear(frames)
		if e.flush(conn) != nil {
			return
		}
	}
}
