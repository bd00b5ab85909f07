package client

import (
	"context"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/api"
)

// ListLogs lists the cluster's logs.
func (c *Client) ListLogs(ctx context.Context) ([]*api.LogSummary, error) {
	response, err := c.ListLogsPage(ctx, &api.ListLogsRequest{})
	return response.GetLogs(), err
}

// ListLogsPage lists some of the cluster's logs, in order of name.
func (c *Client) ListLogsPage(ctx context.Context, request *api.ListLogsRequest) (*api.ListLogsResponse, error) {
	response, err := query(ctx, c, func(ctx context.Context, to *conn) (*api.ListLogsResponse, error) {
		return api.NewAdminClient(to).ListLogs(ctx, request)
	})
	if err == nil {
		cutPage(request, &response.Logs, &response.MoreLogs)
	}
	return response, err
}

// Status reports the cluster's health, as the first node to answer sees it.
func (c *Client) Status(ctx context.Context) (*api.StatusResponse, error) {
	return c.StatusPage(ctx, &api.StatusRequest{})
}

// StatusPage is [Client.Status] with only some of the logs listed, which is far cheaper where there are thousands.
func (c *Client) StatusPage(ctx context.Context, request *api.StatusRequest) (*api.StatusResponse, error) {
	response, err := query(ctx, c, func(ctx context.Context, to *conn) (*api.StatusResponse, error) {
		return api.NewAdminClient(to).Status(ctx, request)
	})
	if err == nil {
		response.LogCount = max(response.LogCount, uint64(len(response.Logs)))
		if request.GetBusiest() { // The first by name are not the busiest, so all of an earlier release's logs stay.
			request = &api.StatusRequest{Prefix: request.Prefix, After: request.After}
		}
		cutPage(request, &response.Logs, &response.MoreLogs)
	}
	return response, err
}

type pageRequest interface {
	GetPrefix() string
	GetAfter() string
	GetLimit() uint32
}

// cutPage leaves only the logs that were asked for. A node of 110b5a70 lists them all.
func cutPage(request pageRequest, logs *[]*api.LogSummary, more *bool) {
	*logs = slices.DeleteFunc(*logs, func(log *api.LogSummary) bool {
		return !strings.HasPrefix(log.Name, request.GetPrefix()) || log.Name <= request.GetAfter()
	})
	if limit := request.GetLimit(); limit > 0 && uint64(len(*logs)) > uint64(limit) {
		*logs, *more = (*logs)[:limit], true
	}
}
