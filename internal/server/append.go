package server

import (
	"context"
	"errors"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/batch"
	"github.com/switchyard-log/switchyard/internal/virtuallog"
	"github.com/switchyard-log/switchyard/internal/writers"
	"github.com/switchyard-log/switchyard/loop"
)

// Append implements [api.LogServer].
func (s *Server) Append(ctx context.Context, req *api.AppendRequest) (*api.AppendResponse, error) {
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
	}
	if err != nil {
		return nil, err
	}
	record, err := w.record(req.Batch, settled)
	if err != nil {
		return nil, err
	}
	answer, err := s.appendOne(ctx, log, record)
	if err != nil {
		return nil, public(err)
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
func (s *Server) appendOne(ctx context.Context, log *virtuallog.Log, record batch.Record) (writers.Answer, error) {
	type result struct {
		answers []writers.Answer
		err     error
	}
	cost := int64(len(record.Entries) + requestOverhead)
	for attempt := 0; ; attempt++ {
		if err := s.budget.acquire(ctx, cost); err != nil && attempt == 0 {
			return writers.Answer{}, err
		} else if err != nil {
			return writers.Answer{}, api.Errorf(api.Error_UNKNOWN, "the log makes no progress, and this node is overloaded")
		}
		done := make(chan result, 1)
		s.Loop.Post(func() {
			s.Engine.Gateway.Append(log, []batch.Record{record}, func(answers []writers.Answer, err error) {
				s.budget.release(cost)
				done <- result{answers, err}
			})
		})
		select {
		case r := <-done:
			if _, bounded := ctx.Deadline(); bounded && errors.Is(r.err, api.Errorf(api.Error_UNKNOWN, "")) {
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
