package client

import (
	"context"

	"github.com/switchyard-log/switchyard/api"
)

// ConfirmUpgrade raises the cluster version once every node has been upgraded, and returns it.
// It must be [Confirmed] unless there is nothing to do, since no node can go back to an older build afterwards.
func (c *Client) ConfirmUpgrade(ctx context.Context, options ...ChangeOption) (uint32, error) {
	return c.ConfirmUpgradeKeepingFast(ctx, nil, options...)
}

// ConfirmUpgradeKeepingFast is [Client.ConfirmUpgrade], and names logs that are to keep the rule
// [api.CommitFast]. Only nodes of release 94f429be would take it from the others.
func (c *Client) ConfirmUpgradeKeepingFast(ctx context.Context, logs []string, options ...ChangeOption) (uint32, error) {
	response, err := changeCluster(ctx, c, func(ctx context.Context, to *conn, a *api.Attempt) (*api.ConfirmUpgradeResponse, error) {
		return api.NewAdminClient(to).ConfirmUpgrade(ctx, &api.ConfirmUpgradeRequest{Attempt: a, Confirmed: confirmed(options), KeepFast: logs})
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

// requireRelease2 refuses to send a node from before release 0.2.0 a field that it would drop without a word.
func requireRelease2(ctx context.Context, to *conn, purpose string) error {
	node, err := api.NewLogClient(to).GetRevision(ctx, &api.GetRevisionRequest{})
	if err == nil && node.ClusterId == "" {
		return api.Errorf(api.Error_INVALID, "the cluster is too old to %s: upgrade every node, and run 'switchyard upgrade confirm' unless one is down", purpose)
	}
	return err
}

// requireLayout refuses to send a node a layout of which it would drop a part without a word.
func requireLayout(ctx context.Context, to *conn, layout *api.Layout) error {
	if codec := layout.GetCompress(); codec == "" || codec == api.CompressNone {
		return requireCommitRule(ctx, to, layout)
	}
	node, err := api.NewLogClient(to).GetRevision(ctx, &api.GetRevisionRequest{})
	if err == nil && node.ClusterVersion == 0 {
		return api.Errorf(api.Error_INVALID, "the cluster is too old to compress: upgrade every node, and run 'switchyard upgrade confirm'")
	}
	return err
}

// requireCommitRule is [requireRelease2] for a layout's commit rule. Such a node's logs are all witnessed.
func requireCommitRule(ctx context.Context, to *conn, layout *api.Layout) error {
	if rule := layout.GetCommit(); rule == "" || rule == api.CommitWitnessed {
		return nil
	}
	return requireRelease2(ctx, to, "have any commit rule but "+api.CommitWitnessed)
}

// requireVersionGuard is for a change that is unsafe at cluster version 1. Only a node that supports version 3 knows that.
func (l *Log) requireVersionGuard(ctx context.Context, to *conn, purpose string) error {
	node, err := api.NewLogClient(to).Identify(ctx, &api.IdentifyRequest{Log: l.name})
	if err == nil && node.ClusterVersion < 2 && node.SupportedVersion < 3 {
		return api.Errorf(api.Error_INVALID, "at cluster version 1, the node that answered is too old to %s safely: upgrade every node that is up", purpose)
	}
	return err
}
