package client

import (
	"context"

	"github.com/switchyard-log/switchyard/api"
)

// A QuotaLimit is one of the limits that [Client.SetQuota] changes.
type QuotaLimit func(*api.SetQuotaRequest)

// BytesPerSecond limits the rate of appends. Zero removes that limit.
func BytesPerSecond(bytes uint64) QuotaLimit {
	return func(r *api.SetQuotaRequest) { r.BytesPerSecond = &bytes }
}

// StoredBytes limits the space that one copy of the logs takes. Zero removes that limit.
func StoredBytes(bytes uint64) QuotaLimit {
	return func(r *api.SetQuotaRequest) { r.StoredBytes = &bytes }
}

// SetQuota creates or changes the quota of a log, or with "PREFIX*" of all logs with that prefix together.
// A limit that is not given stays as it is. Beyond a quota, appends are refused, and retried until their contexts end.
func (c *Client) SetQuota(ctx context.Context, logs string, limits ...QuotaLimit) (*api.Quota, error) {
	response, err := changeCluster(ctx, c, func(ctx context.Context, to *conn, a *api.Attempt) (*api.SetQuotaResponse, error) {
		request := &api.SetQuotaRequest{Logs: logs, Attempt: a}
		for _, limit := range limits {
			limit(request)
		}
		return api.NewAdminClient(to).SetQuota(ctx, request)
	})
	return response.GetQuota(), err
}

// DeleteQuota removes a quota, if it exists.
func (c *Client) DeleteQuota(ctx context.Context, logs string) error {
	_, err := changeCluster(ctx, c, func(ctx context.Context, to *conn, a *api.Attempt) (*api.DeleteQuotaResponse, error) {
		return api.NewAdminClient(to).DeleteQuota(ctx, &api.DeleteQuotaRequest{Logs: logs, Attempt: a})
	})
	return err
}

// Quotas lists the quotas that the caller may see, with their use.
func (c *Client) Quotas(ctx context.Context) ([]*api.Quota, error) {
	response, err := query(ctx, c, func(ctx context.Context, to *conn) (*api.ListQuotasResponse, error) {
		return api.NewAdminClient(to).ListQuotas(ctx, &api.ListQuotasRequest{})
	})
	return response.GetQuotas(), err
}
