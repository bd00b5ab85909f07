package server

import (
	"context"
	"slices"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/peers"
	"github.com/switchyard-log/switchyard/internal/vouch"
	"github.com/switchyard-log/switchyard/loop"
)

// VouchNode implements [api.AdminServer].
func (s *Server) VouchNode(ctx context.Context, req *api.VouchNodeRequest) (*api.VouchNodeResponse, error) {
	return call(ctx, s, func(t *loop.Task) (*api.VouchNodeResponse, error) {
		if !slices.ContainsFunc(s.Engine.Peers.All(), func(p *peers.Peer) bool { return p.Name == req.Node }) {
			return nil, api.Errorf(api.Error_NO_SUCH_NODE, "there is no node %q", req.Node)
		}
		return &api.VouchNodeResponse{}, vouch.ByHand(t, s.Engine.Endpoint, req.Node)
	})
}
