package grpcapi

import (
	"bytes"
	"context"
	"slices"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// VouchNode implements [api.AdminServer].
func (s *Server) VouchNode(ctx context.Context, req *api.VouchNodeRequest) (*api.VouchNodeResponse, error) {
	return call(ctx, s, func(t *loop.Task) (*api.VouchNodeResponse, error) {
		if !slices.ContainsFunc(s.Engine.Peers.All(), func(p *health.Peer) bool { return p.Name == req.Node }) {
			return nil, api.Errorf(api.Error_NO_SUCH_NODE, "there is no node %q", req.Node)
		}
		if req.Run != nil {
			run, unmoved, err := vouch.ByHandInRun(t, s.Engine.Endpoint, req.Node, *req.Run)
			return &api.VouchNodeResponse{Run: run, Unmoved: unmoved}, err
		}
		return &api.VouchNodeResponse{}, vouch.ByHand(t, s.Engine.Endpoint, req.Node)
	})
}

// BackupMetadata implements [api.AdminServer].
func (s *Server) BackupMetadata(req *api.BackupMetadataRequest, stream api.Admin_BackupMetadataServer) error {
	backup, err := call(stream.Context(), s, func(t *loop.Task) (*metastore.Backup, error) { return s.Engine.Backup(t, req.StoreLost) })
	if err != nil {
		return err
	}
	backup.Cluster, backup.Ancestors = s.Cluster, s.Ancestors()
	var file bytes.Buffer
	if err := backup.Write(&file); err != nil {
		return public(err)
	}
	for part := range slices.Chunk(file.Bytes(), api.MaxBatchBytes) {
		if err := stream.Send(&api.BackupMetadataResponse{Part: part}); err != nil {
			return err
		}
	}
	return nil
}
