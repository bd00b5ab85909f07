package client

import (
	"context"

	"github.com/switchyard-log/switchyard/api"
)

// ConfirmUpgrade raises the cluster version once every node has been upgraded, and returns it.
// It must be [Confirmed] unless there is nothing to do, since no node can go back to an older build afterwards.
func (c *Client) ConfirmUpgrade(ctx context.Context, options ...ChangeOption) (uint32, error) {
	response, err := change(ctx, c, func(ctx context.Context, to *conn) (*api.ConfirmUpgradeResponse, error) {
		return api.NewAdminClient(to).ConfirmUpgrade(ctx, &api.ConfirmUpgradeRequest{Confirmed: confirmed(options)})
	})
	return response.GetClusterVersion(), err
}

// ClusterVersion returns the version of the log's cluster, as far as the node that answers has heard. It needs no grant beyond one on the log.
func (l *Log) ClusterVersion(ctx context.Context) (uint32, error) {
	response, err := query(ctx, l.client, func(ctx context.Context, to *conn) (*api.IdentifyResponse, error) {
		return api.NewLogClient(to).Identify(ctx, &api.IdentifyRequest{Log: l.name})
	})
	return max(1, response.GetClusterVersion()), err
}
