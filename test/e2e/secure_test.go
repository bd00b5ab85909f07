package e2e

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

// A secureCluster has TLS and access control. Its client may do anything.
type secureCluster struct {
	*cluster
	trust *tls.Config
	// options are for the clients that tests dial.
	options []client.Option
}

func startSecure(t *testing.T, config localcluster.Config) *secureCluster {
	t.Helper()
	config.Secure = true
	c := localtest.Start(t, config)
	admin := must(client.Dial(c.Endpoints(), c.ClientOptions()...))(t)
	t.Cleanup(func() { admin.Close() })
	return &secureCluster{&cluster{Cluster: c, client: admin}, &tls.Config{RootCAs: must(certs.ReadAuthorities(c.Manifest().CA))(t)}, nil}
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		require.NoError(t, err)
		return value
	}
}

type accessToken struct{ id, text string }

func (c *secureCluster) issue(t *testing.T, principal string, grants ...string) accessToken {
	t.Helper()
	return c.issueFor(t, time.Hour, principal, grants...)
}

// issueFor returns once every running node has heard of the token.
func (c *secureCluster) issueFor(t *testing.T, ttl time.Duration, principal string, grants ...string) (token accessToken) {
	t.Helper()
	require.NoError(t, c.client.Do(bounded(t), func(ctx context.Context, conn grpc.ClientConnInterface) error {
		request := &api.CreateAccessTokenRequest{Principal: principal, Grants: grants, Ttl: durationpb.New(ttl)}
		response, err := api.NewAccessClient(conn).CreateAccessToken(ctx, request)
		token = accessToken{response.GetAccessToken().GetId(), response.GetText()}
		return err
	}))
	for _, node := range c.Nodes() {
		await(t, node.Name+" has heard of the token", func() bool {
			if !node.Running() {
				return true
			}
			_, body := c.fetch(t, node, token, "GET /v1/logs/-/tail", "")
			return !strings.Contains(body, "not yet heard")
		})
	}
	return token
}

func (c *secureCluster) revoke(t *testing.T, token accessToken) (unconfirmed []string) {
	t.Helper()
	require.NoError(t, c.client.Do(bounded(t), func(ctx context.Context, conn grpc.ClientConnInterface) error {
		response, err := api.NewAccessClient(conn).RevokeAccessToken(ctx, &api.RevokeAccessTokenRequest{Id: token.id})
		unconfirmed = response.GetUnconfirmed()
		return err
	}))
	return unconfirmed
}

// strangers returns what no endpoint may accept, by what the refusal says. Each would grant everything.
func (c *secureCluster) strangers(t *testing.T) map[string]accessToken {
	expired, revoked := c.issueFor(t, time.Nanosecond, "late", "cluster"), c.issue(t, "gone", "cluster")
	await(t, "every node confirms a revocation", func() bool { return len(c.revoke(t, revoked)) == 0 })
	return map[string]accessToken{
		"needs an access token": {}, "not an access token": {text: "hunter2"}, "not known": {text: expired.text + "A"},
		"another cluster": {text: "sy_0_1_A"}, "expired": expired, "revoked": revoked,
	}
}

func (c *secureCluster) as(t *testing.T, credentials client.Option, endpoints ...string) *client.Client {
	t.Helper()
	if endpoints == nil {
		endpoints = c.Endpoints()
	}
	dialed := must(client.Dial(endpoints, append([]client.Option{client.WithTLS(c.trust), credentials}, c.options...)...))(t)
	t.Cleanup(func() { dialed.Close() })
	return dialed
}

func (a accessToken) option() client.Option { return client.WithAccessToken(a.text) }

// on returns a context for calls on a bare connection.
func (a accessToken) on(ctx context.Context) context.Context {
	if a.text == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+a.text)
}

func dialTLS(t *testing.T, endpoint string, config *tls.Config, options ...grpc.DialOption) *grpc.ClientConn {
	t.Helper()
	conn := must(grpc.NewClient(endpoint, append(options, grpc.WithTransportCredentials(credentials.NewTLS(config)))...))(t)
	t.Cleanup(func() { conn.Close() })
	return conn
}

// request sends "METHOD /path" to a node's HTTP port.
func (c *secureCluster) request(t *testing.T, node *localcluster.Process, token accessToken, line, body string) *http.Response {
	t.Helper()
	return must(c.tryRequest(t, node, token, line, body))(t)
}

// tryRequest is request for a caller whose connection the node may close.
func (c *secureCluster) tryRequest(t *testing.T, node *localcluster.Process, token accessToken, line, body string) (*http.Response, error) {
	t.Helper()
	method, path, _ := strings.Cut(line, " ")
	request := must(http.NewRequestWithContext(bounded(t), method, node.HTTP+path, strings.NewReader(body)))(t)
	request.Header.Set("Authorization", "Bearer "+token.text)
	response, err := (&http.Transport{TLSClientConfig: c.trust, DisableKeepAlives: true}).RoundTrip(request)
	if err == nil {
		t.Cleanup(func() { response.Body.Close() })
	}
	return response, err
}

func (c *secureCluster) fetch(t *testing.T, node *localcluster.Process, token accessToken, line, body string) (int, string) {
	t.Helper()
	response := c.request(t, node, token, line, body)
	return response.StatusCode, string(must(io.ReadAll(response.Body))(t))
}
