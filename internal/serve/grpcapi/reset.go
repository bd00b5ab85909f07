package grpcapi

import (
	"context"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// ResetFence implements [api.LogServer].
func (s *Server) ResetFence(ctx context.Context, req *api.ResetFenceRequest) (*api.ResetFenceResponse, error) {
	reset := engine.Reset{Generation: req.Generation, Resumes: req.Fence != api.StopFence, Heir: chain.HeirOf(req.Heir)}
	var heir *chain.Heir
	if req.Heir != nil && reset.Resumes {
		return nil, api.Errorf(api.Error_INVALID, "only a stop has an heir")
	} else if req.Heir != nil {
		heir = &reset.Heir
	}
	err := s.whenReady(ctx, metastore.NewGeneration, req.Log, req.Attempt, func(t *loop.Task) error {
		log, err := s.findPinned(t, ref(req))
		if err != nil {
			return err
		}
		return log.CheckGenerationBegun(t, req.Generation)
	})
	if err != nil {
		return nil, err
	}
	log, err := s.findFor(ctx, req.Log, &api.Writer{LogId: req.LogId})
	if err != nil {
		return nil, err
	}
	records, err := write(ctx, s, func(t *loop.Task) (bool, error) { return log.PrepareReset(t, heir) })
	if err != nil {
		return nil, s.unlessReplaced(ctx, log, err)
	} else if err := s.appendReset(ctx, log, req, records); err != nil && api.AsError(err).Code != api.Error_FENCED { // It is fenced if it is a retry.
		return nil, err
	}
	response, err := write(ctx, s, func(t *loop.Task) (*api.ResetFenceResponse, error) {
		if records {
			generation, hasHeir, err := log.RecordReset(t, reset)
			return &api.ResetFenceResponse{Generation: generation, HasHeir: hasHeir}, err
		}
		tail, err := loop.Await(t, log.CheckTail)
		if err != nil {
			return nil, err
		}
		return &api.ResetFenceResponse{Generation: tail.Generation}, nil
	})
	if err != nil {
		return nil, s.unlessReplaced(ctx, log, err)
	} else if response.Generation <= req.Generation {
		return nil, engine.FutureGeneration(response.Generation, req.Generation)
	}
	return response, nil
}

// appendReset appends a reset, under a token of the node's own unless it may be bare.
func (s *Server) appendReset(ctx context.Context, log engine.Log, req *api.ResetFenceRequest, bare bool) error {
	share, err := s.awaitCredit(ctx, req.Log, 0)
	if err != nil {
		return err
	}
	defer share.drop()
	record := batch.Record{Fence: req.Fence, Generation: req.Generation, HasGeneration: true, EndsGeneration: true}
	if record.Sign(); !bare {
		_, err := s.appendRecord(ctx, log, &api.AppendRequest{Log: req.Log}, record, share)
		return err
	}
	answer, err := s.appendOne(ctx, log, req.Log, record, share)
	if err != nil {
		return s.unlessReplaced(ctx, log, err)
	} else if answer.Failed() {
		return answer.Err()
	}
	return nil
}

// describeStop returns nil unless the log is stopped.
func describeStop(s chain.Stop) *api.Stop {
	if !s.InForce() {
		return nil
	} else if s.Heir == (chain.Heir{}) {
		return new(api.Stop)
	}
	return &api.Stop{Heir: &api.Heir{ClusterId: s.Heir.Cluster, Log: s.Heir.Log, LogId: s.Heir.ID}}
}
