package grpcapi

import (
	"cmp"
	"context"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/loop"
)

// ConfirmUpgrade implements [api.AdminServer].
func (s *Server) ConfirmUpgrade(ctx context.Context, req *api.ConfirmUpgradeRequest) (*api.ConfirmUpgradeResponse, error) {
	return write(ctx, s, func(t *loop.Task) (*api.ConfirmUpgradeResponse, error) {
		store := s.Engine.Store
		err := store.Sync(t)
		switch {
		case err != nil || store.ClusterVersion() >= version.Newest:
		case req.Confirmed:
			err = s.Engine.ConfirmUpgrade(t)
		default:
			err = cmp.Or(s.Engine.CheckUpgrade(), unconfirmed("this raises the cluster version from %d to %d, after which no node can go back to an older build",
				store.ClusterVersion(), version.Newest))
		}
		return &api.ConfirmUpgradeResponse{ClusterVersion: uint32(store.ClusterVersion())}, err
	})
}
