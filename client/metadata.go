package client

import (
	"context"

	"github.com/switchyard-log/switchyard/api"
)

// VouchNode gives the caller's word that a node's folder is as that node left it.
// If it is an older copy, acknowledged entries may be lost.
func (c *Client) VouchNode(ctx context.Context, name string) error {
	_, err := change(ctx, c, func(ctx context.Context, to *conn) (*api.VouchNodeResponse, error) {
		return api.NewAdminClient(to).VouchNode(ctx, &api.VouchNodeRequest{Node: name})
	})
	return err
}
