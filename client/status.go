package client

import (
	"context"

	"github.com/switchyard-log/switchyard/api"
)

// ListLogs lists the cluster's logs.
func (c *Client) ListLogs(ctx context.Context) ([]*api.LogSummary, error) {
	response, err := c.ListLogsPage(ctx, &api.ListLogsRequest{})
	return response.GetLogs(), err
}

// ListLogsPage lists some of the cluster's logs, in order of name.
func (c *Client) ListLogsPage(ctx context.Context, request *api.ListLogsRequest) (*api.ListLogsResponse, error) {
	return query(ctx, c, func(ctx context.Context, to *conn) (*api.ListLogsResponse, error) {
		return api.NewAdminClient(to).ListLogs(ctx, request)
	})
}

// Status reports the cluster's health, as the first node to answer sees it.
func (c *Client) Status(ctx context.Context) (*api.StatusResponse, error) {
	return c.StatusPage(ctx, &api.StatusRequest{})
}

// StatusPage is [Client.Status] with only some of the logs listed, which is far cheaper where there are thousands.
func (c *Client) StatusPage(ctx context.Context, request *api.StatusRequest) (*api.StatusResponse, error) {
	return query(ctx, c, func(ctx context.Context, to *conn) (*api.StatusResponse, error) {
		return api.NewAdminClient(to).Status(ctx, request)
	})
}
