package server

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/access"
	"github.com/switchyard-log/switchyard/internal/batch"
	"github.com/switchyard-log/switchyard/internal/virtuallog"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	maxWriterName = 256
	// A writer of the node's own is not used again after this long idle, which is
	// well before a log would forget it.
	ownWriterIdle = time.Minute
	maxIdleOwn    = 4096
)

// A writer gives batches their tokens: the caller's, or for a caller that sends
// none the node's own, which cover only its own resends.
type writer struct {
	id    batch.WriterID
	birth batch.Position
	born  bool

	own  bool
	next uint64
	used time.Time
}

func callersWriter(ctx context.Context, w *api.Writer) (*writer, error) {
	if w.Name == "" || len(w.Name) > maxWriterName {
		return nil, api.Errorf(api.Error_INVALID, "a writer's name has 1 to %d bytes", maxWriterName)
	}
	return &writer{id: batch.NameWriter(access.From(ctx).Principal(), w.Name), birth: batch.Position(w.GetBirth()), born: w.Birth != nil}, nil
}

func (s *Server) newOwnWriter(ctx context.Context, log *virtuallog.Log) (*writer, error) {
	return call(ctx, s, func(t *loop.Task) (*writer, error) {
		tail, err := s.Engine.Gateway.Tail(t, log)
		if err != nil {
			return nil, err
		}
		w := &writer{birth: tail.Mark.Position, born: true, own: true, used: time.Now()}
		rand.Read(w.id[:])
		return w, nil
	})
}

func (w *writer) stale() bool { return w.own && time.Since(w.used) > ownWriterIdle }

// stamp gives a record its token.
func (w *writer) stamp(r *batch.Record, settled uint64) {
	r.Writer, r.Birth, r.Born, r.Settled = w.id, w.birth, w.born, settled
	if w.own {
		r.Sequence, w.next, w.used = w.next, w.next+1, time.Now()
	}
}

// explain turns an answer about one of the node's own tokens, which the caller
// knows nothing of, into one that it can act on.
func (w *writer) explain(err *api.Error) *api.Error {
	if w.own && err != nil && err.Code != api.Error_WRONG_TAIL && err.Code != api.Error_FENCED {
		return api.Errorf(api.Error_UNKNOWN, "the log has lost track of this append, which had no token of yours")
	}
	return err
}

// A writerPool keeps the node's own writers between single appends, so that the
// log's table grows with how many are made at once rather than in all.
type writerPool struct {
	mu   sync.Mutex
	idle []idleWriter // oldest first
}

type idleWriter struct {
	log *virtuallog.Log
	*writer
}

func (p *writerPool) take(log *virtuallog.Log) *writer {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, w := range slices.Backward(p.idle) {
		if w.log == log && !w.stale() {
			p.idle = slices.Delete(p.idle, i, i+1)
			return w.writer
		}
	}
	return nil
}

func (p *writerPool) put(log *virtuallog.Log, w *writer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, idleWriter{log, w})
	for len(p.idle) > maxIdleOwn || p.idle[0].stale() && len(p.idle) > 1 {
		p.idle = p.idle[1:]
	}
}
