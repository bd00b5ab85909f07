package client

import (
	"context"

	"github.com/switchyard-log/switchyard/api"
)

// GivenUp lists the copies that an accepted loss or a restore has set aside.
func (c *Client) GivenUp(ctx context.Context) (*api.ListGivenUpResponse, error) {
	return query(ctx, c, func(ctx context.Context, to *conn) (*api.ListGivenUpResponse, error) {
		return api.NewAdminClient(to).ListGivenUp(ctx, &api.ListGivenUpRequest{})
	})
}

// SaveGivenUp has a node write the intact entries of something that [Client.GivenUp] lists to a file.
// That may be gigabytes, so only ctx bounds the wait.
func (c *Client) SaveGivenUp(ctx context.Context, name string) (*api.SaveGivenUpResponse, error) {
	return retryCall(ctx, c, func(ctx context.Context, to *conn, _ retrier) (*api.SaveGivenUpResponse, error) {
		return api.NewAdminClient(to).SaveGivenUp(ctx, &api.SaveGivenUpRequest{Name: name})
	})
}

// PurgeGivenUp deletes something that [Client.GivenUp] lists, for good. It must be [Confirmed].
func (c *Client) PurgeGivenUp(ctx context.Context, name string, options ...ChangeOption) error {
	_, err := change(ctx, c, func(ctx context.Context, to *conn) (*api.PurgeGivenUpResponse, error) {
		return api.NewAdminClient(to).PurgeGivenUp(ctx, &api.PurgeGivenUpRequest{Name: name, Confirmed: confirmed(options)})
	})
	return err
}
