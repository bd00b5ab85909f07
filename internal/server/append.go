package server

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/batch"
	"github.com/switchyard-log/switchyard/internal/virtuallog"
	"github.com/switchyard-log/switchyard/internal/writers"
	"github.com/switchyard-log/switchyard/loop"
)

// Append implements [api.LogServer].
func (s *Server) Append(ctx context.Context, req *api.AppendRequest) (*api.AppendResponse, error) {
	// The request takes memory from here on, whatever it goes on to wait for.
	share, err := s.budget.share(ctx, int64(proto.Size(req)+requestOverhead))
	if err != nil {
		return nil, err
	}
	defer share.drop()

	record, err := newRecord(nil, 0, 0, req.Batch)
	if err != nil {
		return nil, err
	}
	log, err := call(ctx, s, func(t *loop.Task) (*virtuallog.Log, error) { return s.find(t, req.Log) })
	if err != nil {
		return nil, err
	}
	var w *writer
	var settled uint64
	if req.Writer != nil {
		w, err = callersWriter(ctx, req.Writer)
	} else if w = s.writers.take(log); w != nil {
		settled = w.next
	} else {
		w, err = s.newOwnWriter(ctx, log)
		for worthWaiting(ctx, err) {
			w, err = s.newOwnWriter(ctx, log)
		}
	}
	if err != nil {
		return nil, s.unlessReplaced(ctx, log, err)
	}
	w.stamp(&record, settled)
	answer, err := s.appendOne(ctx, log, record, share)
	if err != nil {
		return nil, s.unlessReplaced(ctx, log, err)
	}
	failure := w.explain(answer.Err())
	if w.own && !failure.Retryable() {
		s.writers.put(log, w)
	}
	if failure != nil {
		return nil, failure
	}
	return &api.AppendResponse{Position: answer.Value}, nil
}

// appendOne sends a record until it is answered or ctx ends.
func (s *Server) appendOne(ctx context.Context, log *virtuallog.Log, record batch.Record, share *share) (writers.Answer, error) {
	type result struct {
		answers []writers.Answer
		err     error
	}
	for attempt := 0; ; attempt++ {
		share.hold() // for the gateway, which keeps the record even if ctx ends
		done := make(chan result, 1)
		s.Loop.Post(func() {
			s.Engine.Gateway.Append(log, []batch.Record{record}, func(answers []writers.Answer, err error) {
				share.drop()
				done <- result{answers, err}
			})
		})
		select {
		case r := <-done:
			if worthWaiting(ctx, r.err) {
				continue
			} else if r.err != nil {
				return writers.Answer{}, r.err
			}
			if attempt > 0 && r.answers[0].Code == api.Error_EXPIRED {
				r.answers[0].Value = 0
			}
			return r.answers[0], nil
		case <-ctx.Done():
			return writers.Answer{}, ctx.Err()
		}
	}
}

// unlessReplaced returns an append's error, but does not say that there is no log
// if another has the name: this node may have been behind when it chose the old one.
func (s *Server) unlessReplaced(ctx context.Context, log *virtuallog.Log, failure error) error {
	if !errors.Is(failure, api.Errorf(api.Error_NO_SUCH_LOG, "")) {
		return public(failure)
	}
	_, err := call(ctx, s, func(t *loop.Task) (*virtuallog.Log, error) {
		if _, err := s.Engine.Logs.Latest(t, log.Name()); err != nil {
			return nil, err
		}
		return nil, api.Errorf(api.Error_UNKNOWN, "log %q has been deleted, and another has its name", log.Name())
	})
	return err
}

// worthWaiting reports whether the gateway gave up before the caller's deadline did.
func worthWaiting(ctx context.Context, err error) bool {
	_, bounded := ctx.Deadline()
	return bounded && ctx.Err() == nil && errors.Is(err, api.Errorf(api.Error_UNKNOWN, ""))
}
