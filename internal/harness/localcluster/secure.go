package localcluster

import (
	"context"
	"crypto/tls"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

const (
	certsDir       = "certs"
	adminTokenFile = "admin.token"
)

// secure gives every process a new certificate.
func (c *Cluster) secure() error {
	authority, err := certs.OpenAuthority(filepath.Join(c.dir, certsDir))
	if err != nil {
		return err
	}
	for _, p := range c.Processes() {
		request := certs.Request{Name: p.Name, Hosts: []string{"127.0.0.1", "localhost"}, Node: true, Expires: time.Now().AddDate(1, 0, 0)}
		if p.Certs, err = authority.Issue(request); err != nil {
			return err
		}
		p.Command = append(p.Command, "--certs", p.Certs)
	}
	identity, err := certs.Load(c.nodes[0].Certs, nil)
	if err == nil {
		c.asNode = identity.Config()
	}
	return err
}

// makeAdminToken leaves an access token that may do anything in the directory, unless one is there.
func (c *Cluster) makeAdminToken(ctx context.Context) error {
	path := filepath.Join(c.dir, adminTokenFile)
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	node, err := client.Dial(c.Endpoints(), client.WithTLS(c.asNode))
	if err != nil {
		return err
	}
	defer node.Close()
	var response *api.CreateAccessTokenResponse
	err = node.Do(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
		response, err = api.NewAccessClient(conn).CreateAccessToken(ctx, &api.CreateAccessTokenRequest{Principal: "admin", Grants: []string{"cluster"}})
		return err
	})
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, []byte(response.Text+"\n"), 0o600)
}

// ClientOptions are those with which a client may do anything to the cluster.
func (c *Cluster) ClientOptions() []client.Option {
	if c.asNode == nil {
		return nil
	}
	return []client.Option{
		client.WithTLS(&tls.Config{RootCAs: c.asNode.RootCAs}), client.WithAccessTokenFile(filepath.Join(c.dir, adminTokenFile)),
	}
}

// ClientFlags are [Cluster.ClientOptions] for a command of the binary.
func (c *Cluster) ClientFlags() []string {
	if c.asNode == nil {
		return nil
	}
	m := c.Manifest()
	return []string{"--ca", m.CA, "--access-token-file", m.AccessTokenFile}
}

// DialOptions are [Cluster.ClientOptions] for a caller that speaks gRPC itself.
func (c *Cluster) DialOptions() ([]grpc.DialOption, error) {
	if c.asNode == nil {
		return []grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())}, nil
	}
	text, err := os.ReadFile(filepath.Join(c.dir, adminTokenFile))
	return []grpc.DialOption{
		grpc.WithTransportCredentials(credentials.NewTLS(&tls.Config{RootCAs: c.asNode.RootCAs})),
		grpc.WithPerRPCCredentials(bearer(strings.TrimSpace(string(text)))),
	}, err
}

// A bearer shows an access token with every call.
type bearer string

func (b bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(b)}, nil
}

func (bearer) RequireTransportSecurity() bool { return true }
