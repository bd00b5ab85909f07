package grpcapi

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/serve/overload"
)

// One TCP connection may carry less than a busy log takes in, and its follower would then never catch up.
// So a client may join further streams to a read, and each chunk goes to whichever has waited longest for one.
const (
	maxJoined = 8
	// A joined stream that still holds a chunk this long after its read has ended loses its connection.
	joinedGrace = 500 * time.Millisecond
)

type readKey struct {
	log string
	id  uint64
}

// A parallelRead is a read that other streams may join.
type parallelRead struct {
	// ctx ends with the read, or with any stream that has joined it, since that may have lost a chunk.
	ctx    context.Context
	cancel context.CancelFunc
	joined atomic.Int32
	chunks chan *gateway.Chunk
}

var errStreamLost = api.Errorf(api.Error_UNKNOWN, "a stream that had joined the read has ended")

type parallelReads struct{ sync.Map } // of *parallelRead, by readKey

// share returns a send that prefers the streams which join the read to its own. The caller must call end.
func (ps *parallelReads) share(ctx context.Context, req *api.ReadRequest, send func(*gateway.Chunk) error) (shared func(*gateway.Chunk) error, end func()) {
	if req.ReadId == 0 {
		return send, func() {}
	}
	key, p := readKey{req.Log, req.ReadId}, &parallelRead{chunks: make(chan *gateway.Chunk)}
	p.ctx, p.cancel = context.WithCancel(ctx)
	ps.LoadOrStore(key, p)
	shared = func(chunk *gateway.Chunk) error {
		if p.ctx.Err() != nil {
			return errStreamLost
		} else if chunk.Count == 0 || p.joined.Load() == 0 {
			return send(chunk)
		}
		own := *chunk
		own.Spans = slices.Clone(own.Spans)
		select {
		case p.chunks <- &own:
			return nil
		case <-p.ctx.Done():
			return errStreamLost
		}
	}
	return shared, func() {
		ps.CompareAndDelete(key, p)
		p.cancel()
	}
}

// join serves a stream that joins a read. An empty response tells the client that chunks may now come this way.
func (ps *parallelReads) join(ctx context.Context, req *api.ReadRequest, send func(*gateway.Chunk) error) error {
	found, ok := ps.Load(readKey{req.Log, req.ReadId})
	if !ok {
		return api.Errorf(api.Error_INVALID, "this node has no such read of log %q to join", req.Log)
	}
	p := found.(*parallelRead)
	if p.joined.Add(1) > maxJoined {
		p.joined.Add(-1)
		return api.Errorf(api.Error_INVALID, "at most %d streams may join a read", maxJoined)
	}
	defer p.cancel()
	returned := make(chan struct{})
	defer close(returned)
	defer context.AfterFunc(p.ctx, func() {
		select {
		case <-returned:
		case <-time.After(joinedGrace):
			overload.From(ctx).Evict()
		}
	})()

	for chunk := new(gateway.Chunk); ; {
		if err := send(chunk); err != nil {
			return err
		}
		select {
		case chunk = <-p.chunks:
		case <-p.ctx.Done():
			return nil
		case <-ctx.Done():
			return public(ctx.Err())
		}
	}
}
