package grpcapi

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// Append implements [api.LogServer].
func (s *Server) Append(ctx context.Context, req *api.AppendRequest) (*api.AppendResponse, error) {
	// The request takes memory from here on, whatever it goes on to wait for.
	share, err := s.awaitCredit(ctx, req.Log, proto.Size(req))
	if err != nil {
		return nil, err
	}
	defer share.drop()

	record, err := newRecord(nil, 0, 0, packTags(req.Batch.GetTags()), req.Batch)
	if err == nil && hasTags(record) {
		err = s.requireTags(ctx)
	}
	if err != nil {
		return nil, err
	}
	log, err := s.findFor(ctx, req.Log, req.Writer)
	if err != nil {
		return nil, err
	}
	position, err := s.appendRecord(ctx, log, req, record, share)
	if req.NextAsPosition && record.Sequence >= api.AskSinceLapse && api.AsError(err).GetCode() == api.Error_OUT_OF_SEQUENCE {
		position = api.AsError(err).Value
	} else if err != nil {
		return nil, err
	}
	return &api.AppendResponse{Position: position}, nil
}

// appendRecord appends a record under the request's token or, if it has none, one of the node's own.
func (s *Server) appendRecord(ctx context.Context, log engine.Log, req *api.AppendRequest, record batch.Record, share *share) (position uint64, _ error) {
	terms := terms{
		settled: req.Settled, pipelineStart: req.GetPipelineStart(), independent: req.PipelineStart == nil,
		mayRaiseFence: auth.From(ctx).May(auth.Fence, req.Log), isAdmin: auth.From(ctx).May(auth.Admin, req.Log),
	}
	for {
		w, err := s.writerFor(ctx, log, req.Writer)
		if err != nil {
			return 0, s.unlessReplaced(ctx, log, err)
		}
		if w.own { // Its callers share it unknowingly, so none may stop another.
			terms.settled, terms.independent = w.next, true
		}
		w.stamp(&record, terms)
		answer, err := s.appendOne(ctx, log, req.Log, record, share)
		if err != nil {
			return 0, s.unlessReplaced(ctx, log, err)
		}
		if w.own && answer.UsedToken() {
			s.writers.put(log, w)
		}
		switch failure := failureOf(answer, req.Log); {
		case failure == nil:
			return answer.Value, nil
		case w.own && failure.AttemptDidNotLand: // A promotion or an accepted loss has expired the node's writer, so another takes the record.
		default:
			return 0, w.explain(failure)
		}
	}
}

// writerFor returns the caller's writer or, if there is none, one of the node's own.
func (s *Server) writerFor(ctx context.Context, log engine.Log, callers *api.Writer) (w *writer, err error) {
	if callers != nil {
		return callersWriter(auth.From(ctx), callers)
	} else if w = s.writers.take(log); w == nil {
		for again := true; again; again = worthWaiting(ctx, err) {
			earlier := err
			w, err = call(ctx, s, func(t *loop.Task) (*writer, error) { return newOwnWriter(t, auth.From(ctx), log) })
			if err != nil && ctx.Err() != nil {
				return nil, outOfTime(ctx, earlier)
			}
		}
	}
	return w, err
}

// appendOne sends a record until it is answered or ctx ends.
func (s *Server) appendOne(ctx context.Context, log engine.Log, name string, record batch.Record, share *share) (dedup.Answer, error) {
	type result struct {
		answers []dedup.Answer
		err     error
		unsent  bool // the log had been deleted already
	}
	isAdmin := auth.From(ctx).May(auth.Admin, name)
	var earlier error
	for attempt := 0; ; attempt++ {
		share.retain() // for the gateway, which keeps the record even if ctx ends
		done := make(chan result, 1)
		s.Loop.Post(func() {
			unsent := log.Deleted()
			answer := func(answers []dedup.Answer, err error) {
				share.drop()
				done <- result{answers, err, unsent}
			}
			if err := log.CheckAppender(isAdmin); err != nil {
				answer(nil, err)
			} else {
				log.Append([]batch.Record{record}, answer)
			}
		})
		select {
		case r := <-done:
			switch {
			case worthWaiting(ctx, r.err):
				earlier = r.err
				continue
			case isNoSuchLog(r.err) && (attempt > 0 || !r.unsent):
				return dedup.Answer{}, api.Errorf(api.Error_UNKNOWN, "log %q has been deleted, and this append may have landed before that", name)
			case r.err != nil && attempt == 0:
				return dedup.Answer{}, r.err
			case r.err != nil: // An earlier attempt may have landed.
				return dedup.Answer{}, api.Errorf(api.Error_UNKNOWN, "%v", r.err)
			case attempt > 0 && r.answers[0].Temporary(): // An earlier attempt may land yet.
				return dedup.Answer{}, api.Errorf(api.Error_UNKNOWN, "%v", failureOf(r.answers[0], name))
			case attempt > 0 && r.answers[0].Code == api.Error_EXPIRED:
				r.answers[0] = dedup.Expired
			}
			return r.answers[0], nil
		case <-ctx.Done():
			return dedup.Answer{}, outOfTime(ctx, earlier)
		}
	}
}

// outOfTime is the error of an append whose context has ended. It says why the gateway last gave up, if it has.
func outOfTime(ctx context.Context, earlier error) error {
	if earlier == nil {
		return ctx.Err()
	}
	return api.Errorf(api.Error_UNKNOWN, "no answer in time: %v", earlier)
}

// unlessReplaced returns an append's error, but does not say that there is no log
// if another has the name: this node may have been behind when it chose the old one.
func (s *Server) unlessReplaced(ctx context.Context, log engine.Log, failure error) error {
	if !isNoSuchLog(failure) {
		return public(failure)
	}
	_, err := call(ctx, s, func(t *loop.Task) (any, error) { return nil, s.whyMissing(t, log) })
	return err
}

func isNoSuchLog(err error) bool { return errors.Is(err, api.Errorf(api.Error_NO_SUCH_LOG, "")) }

// whyMissing asks the store what has become of the name of a log that has been deleted.
func (s *Server) whyMissing(t *loop.Task, log engine.Log) error {
	if _, err := s.Engine.LatestLog(t, log.Name()); err != nil {
		return err
	}
	return api.Errorf(api.Error_UNKNOWN, "log %q has been deleted, and another has its name", log.Name())
}

// worthWaiting reports whether the gateway gave up before the caller's deadline did.
func worthWaiting(ctx context.Context, err error) bool {
	_, bounded := ctx.Deadline()
	return bounded && ctx.Err() == nil && errors.Is(err, api.Errorf(api.Error_UNKNOWN, ""))
}
