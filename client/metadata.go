package client

import (
	"context"
	"io"

	"github.com/switchyard-log/switchyard/api"
)

// VouchNode gives the caller's word that a node's data directory is as that node left it.
// If it is an older copy, acknowledged entries may be lost.
func (c *Client) VouchNode(ctx context.Context, name string) error {
	vouch := func(run uint64) (*api.VouchNodeResponse, error) {
		return change(ctx, c, func(ctx context.Context, to *conn) (*api.VouchNodeResponse, error) {
			return api.NewAdminClient(to).VouchNode(ctx, &api.VouchNodeRequest{Node: name, Run: &run})
		})
	}
	// The store may be down, so the node's own run takes the place of a revision.
	_, err := untilTimely(ctx, c, func() (*api.VouchNodeResponse, error) {
		present, err := vouch(0)
		if err != nil {
			return nil, err
		}
		return vouch(present.Run)
	})
	return err
}

// BackupMetadata returns a file for 'switchyard metadata restore'. With storeLost it
// does without a majority of the metadata store, and fails if there is one.
func (c *Client) BackupMetadata(ctx context.Context, storeLost bool) ([]byte, error) {
	return change(ctx, c, func(ctx context.Context, to *conn) (file []byte, err error) {
		stream, err := api.NewAdminClient(to).BackupMetadata(ctx, &api.BackupMetadataRequest{StoreLost: storeLost})
		for err == nil {
			var part *api.BackupMetadataResponse
			part, err = stream.Recv()
			file = append(file, part.GetPart()...)
		}
		if err == io.EOF {
			return file, nil
		}
		return nil, err
	})
}
