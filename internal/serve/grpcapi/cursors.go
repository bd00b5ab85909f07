package grpcapi

import (
	"context"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// Identify implements [api.LogServer].
func (s *Server) Identify(ctx context.Context, req *api.IdentifyRequest) (*api.IdentifyResponse, error) {
	return call(ctx, s, func(t *loop.Task) (*api.IdentifyResponse, error) {
		log, err := s.Engine.Logs.Latest(t, req.Log)
		if err == nil {
			err = s.loadMirror(t)
		}
		if err != nil {
			return nil, err
		}
		return &api.IdentifyResponse{
			LogId: log.Chain.ID, Revision: s.Engine.Store.ForClient(s.Engine.Store.LastRead()),
			ClusterVersion: uint32(s.Engine.Store.ClusterVersion()), SupportedVersion: uint32(version.Newest),
		}, nil
	})
}

// SetCursor implements [api.LogServer].
func (s *Server) SetCursor(ctx context.Context, req *api.SetCursorRequest) (*api.SetCursorResponse, error) {
	if err := ownCursor(ctx, req.Log, req.Name); err != nil {
		return nil, err
	}
	return change(ctx, s, metastore.CursorChange, req.Log, req, recorded[api.SetCursorResponse](s, ref(req)), func(t *loop.Task) (*api.SetCursorResponse, error) {
		if err := s.Engine.CheckPast(t, ref(req), batch.Position(req.Position), req.AfterSegmentId); err != nil {
			return nil, err
		}
		return &api.SetCursorResponse{}, s.Engine.SetCursor(t, ref(req), req.Name, batch.Position(req.Position))
	})
}

// DeleteCursor implements [api.LogServer].
func (s *Server) DeleteCursor(ctx context.Context, req *api.DeleteCursorRequest) (*api.DeleteCursorResponse, error) {
	if err := ownCursor(ctx, req.Log, req.Name); err != nil {
		return nil, err
	}
	return change(ctx, s, metastore.CursorChange, req.Log, req, recorded[api.DeleteCursorResponse](s, ref(req)), func(t *loop.Task) (*api.DeleteCursorResponse, error) {
		return &api.DeleteCursorResponse{}, s.Engine.DeleteCursor(t, ref(req), req.Name)
	})
}

// listCursors adds a log's cursors to its chain.
func (s *Server) listCursors(log uint64, prefix string, response *api.GetChainResponse) {
	response.Cursors = map[string]uint64{}
	for _, c := range s.Engine.Store.Cursors.Of(log, prefix) {
		response.Cursors[c.Name] = uint64(c.Position)
	}
}
