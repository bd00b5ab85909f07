package grpcapi

import (
	"context"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/loop"
)

// ListGivenUp implements [api.AdminServer].
func (s *Server) ListGivenUp(ctx context.Context, _ *api.ListGivenUpRequest) (*api.ListGivenUpResponse, error) {
	return call(ctx, s, func(t *loop.Task) (*api.ListGivenUpResponse, error) {
		all, unanswered, err := s.Engine.Repairer.ListGivenUp(t)
		response := &api.ListGivenUpResponse{Unanswered: unanswered}
		for _, g := range all {
			response.Items = append(response.Items, &api.GivenUp{Name: g.Name, Log: g.Log, Segment: g.Segment, Place: g.Place, Bytes: g.Bytes})
		}
		return response, err
	})
}

// SaveGivenUp implements [api.AdminServer].
func (s *Server) SaveGivenUp(ctx context.Context, req *api.SaveGivenUpRequest) (*api.SaveGivenUpResponse, error) {
	return call(ctx, s, func(t *loop.Task) (*api.SaveGivenUpResponse, error) {
		saved, err := s.Engine.Repairer.SaveGivenUp(t, req.Name)
		if err != nil {
			return nil, err
		}
		return &api.SaveGivenUpResponse{Entries: saved.Entries, SavedTo: saved.Path}, nil
	})
}

// PurgeGivenUp implements [api.AdminServer].
func (s *Server) PurgeGivenUp(ctx context.Context, req *api.PurgeGivenUpRequest) (*api.PurgeGivenUpResponse, error) {
	if !req.Confirmed {
		return nil, unconfirmed("%.100q may be the last copy of entries that were acknowledged", req.Name)
	}
	return call(ctx, s, func(t *loop.Task) (*api.PurgeGivenUpResponse, error) {
		return &api.PurgeGivenUpResponse{}, s.Engine.Repairer.PurgeGivenUp(t, req.Name)
	})
}
