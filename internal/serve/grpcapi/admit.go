package grpcapi

import (
	"context"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/control/controller"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// AdmitNodes implements [api.AccessServer].
func (s *Server) AdmitNodes(ctx context.Context, req *api.AdmitNodesRequest) (*api.AdmitNodesResponse, error) {
	return write(ctx, s, func(t *loop.Task) (*api.AdmitNodesResponse, error) {
		store := s.Engine.Store
		if err := store.Sync(t); err != nil {
			return nil, err
		}
		for _, name := range req.Nodes {
			if err := controller.CheckName("node", name); err != nil {
				return nil, err
			}
			if n, _ := store.Node(name); n.State == metastore.Retired {
				return nil, api.Errorf(api.Error_INVALID, "node %s has been retired, and a name is never used again", name)
			}
		}
		if !s.AdmitsByName() { // A first name would shut out every other node.
			return &api.AdmitNodesResponse{}, nil
		}
		return &api.AdmitNodesResponse{}, store.Admit(t, req.Nodes)
	})
}
