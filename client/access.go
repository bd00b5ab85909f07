package client

import (
	"context"
	"crypto/rand"

	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
)

// CreateAccessToken makes one access token, however often the request is retried or repeated on its way.
// It sets the seed and the revision itself.
func (c *Client) CreateAccessToken(ctx context.Context, request *api.CreateAccessTokenRequest) (*api.CreateAccessTokenResponse, error) {
	request = proto.CloneOf(request)
	request.Seed = []byte(rand.Text())
	return changeCluster(ctx, c, func(ctx context.Context, to *conn, a *api.Attempt) (*api.CreateAccessTokenResponse, error) {
		request.Revision = a.Revision
		return api.NewAccessClient(to).CreateAccessToken(ctx, request)
	})
}
