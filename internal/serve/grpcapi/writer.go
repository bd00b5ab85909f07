package grpcapi

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	maxWriterName = 256
	maxIdleOwn    = 4096
)

// A writer gives batches their tokens: the caller's, or for a caller that sends
// none the node's own, which cover only its own resends.
type writer struct {
	id              batch.WriterID
	epoch           uint64
	hasEpoch, named bool

	own  bool
	next uint64
	// One of the node's own is not used again once it has been idle for half of
	// the log's window, so the log never forgets it with an append unresolved.
	used   time.Time
	window time.Duration
}

func callersWriter(caller *auth.Caller, w *api.Writer) (*writer, error) {
	if w.Name == "" || len(w.Name) > maxWriterName {
		return nil, api.Errorf(api.Error_INVALID, "a writer's name has 1 to %d bytes", maxWriterName)
	}
	// A log knows a forgotten writer that is not named only by its epoch. So the name must show that no retry will come without one.
	random := strings.HasPrefix(w.Name, api.RandomWriter)
	if random && w.Epoch == nil {
		return nil, api.Errorf(api.Error_INVALID, "a writer whose name begins with %q needs an epoch, which a tail check gives", api.RandomWriter)
	}
	id := batch.NameWriter(caller.Principal(), w.Name)
	return &writer{id: id, epoch: w.GetEpoch(), hasEpoch: w.Epoch != nil, named: w.Replays || !random}, nil
}

func newOwnWriter(t *loop.Task, caller *auth.Caller, log engine.Log) (*writer, error) {
	id, began := batch.NameWriter(caller.Principal(), rand.Text()), time.Now()
	tail, err := log.TailForAppend(t)
	if err != nil {
		return nil, err
	}
	return &writer{id: id, epoch: tail.Epoch, hasEpoch: true, own: true, used: began, window: tail.Window}, nil
}

func (w *writer) stale() bool { return w.own && time.Since(w.used) > w.window/2 }

// terms are what a request says of all its batches.
type terms struct {
	settled, pipelineStart uint64
	independent            bool
	mayRaiseFence, isAdmin bool
}

// stamp gives a record its token, and its request's terms.
func (w *writer) stamp(r *batch.Record, t terms) {
	if w.own {
		r.Sequence, w.next, w.used = w.next, w.next+1, time.Now()
	}
	r.Writer, r.Epoch, r.HasEpoch, r.Named = w.id, w.epoch, w.hasEpoch, w.named
	r.Settled, r.PipelineStart, r.MayNotRaise = t.settled, t.pipelineStart, !t.mayRaiseFence
	if !t.isAdmin {
		r.Verdict = batch.FromNonAdmin
	}
	if t.independent && w.named && t.pipelineStart > 0 && r.Sequence < batch.Independent {
		r.PipelineStart |= batch.Independent
	} else if t.independent {
		r.PipelineStart = r.Sequence
	}
}

// explain turns an answer about one of the node's own tokens, which the caller
// knows nothing of, into one that it can act on.
func (w *writer) explain(err *api.Error) *api.Error {
	if w.own && err != nil && !err.FailedCondition() && err.Code != api.Error_STOPPED && err.Code != api.Error_REFUSED {
		return api.Errorf(api.Error_UNKNOWN, "the log has lost track of this append, which had no token of yours")
	}
	return err
}

// findFor returns the log that an append is for: the one in which its writer
// took its epoch, if the writer says which that was.
func (s *Server) findFor(ctx context.Context, name string, w *api.Writer) (engine.Log, error) {
	return call(ctx, s, func(t *loop.Task) (engine.Log, error) {
		return s.findWritersLog(t, name, w)
	})
}

// findWritersLog is findFor on the loop. In a copy, a writer that began in a log from which that may descend has expired.
// NO_SUCH_LOG would tell it that its append is not in this log, though an earlier attempt may have been copied here, through any number of copies.
func (s *Server) findWritersLog(t *loop.Task, name string, w *api.Writer) (engine.Log, error) {
	log, err := s.findPinned(t, engine.Ref{Name: name, ID: w.GetLogId()})
	if !isNoSuchLog(err) || w.GetName() == "" {
		return log, err
	}
	if other, known := s.Engine.Log(name); known && other.RequireCopy() == nil && other.MayDescendFrom(w.LogId) {
		err = api.Errorf(api.Error_EXPIRED, "log %q is a copy, which may have entries of the log in which this writer began, but has none of its tokens; read it to see what was copied, and use a new writer", name).With(1)
	}
	return log, err
}

// A writerPool keeps the node's own writers between single appends, so that the
// log's table grows with how many are made at once rather than in all.
type writerPool struct {
	mu   sync.Mutex
	idle []idleWriter // oldest first
}

type idleWriter struct {
	log engine.Log
	*writer
}

func (p *writerPool) take(log engine.Log) *writer {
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

func (p *writerPool) put(log engine.Log, w *writer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, idleWriter{log, w})
	for len(p.idle) > maxIdleOwn || p.idle[0].stale() && len(p.idle) > 1 {
		p.idle = p.idle[1:]
	}
}
