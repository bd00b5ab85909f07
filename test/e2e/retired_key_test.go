package e2e

import (
	"context"
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

func TestARetiredMachinesKeyOpensNothing(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{Nodes: 4})
	n1, n4 := c.Node("n1"), c.Node("n4")
	own, leaked := must(certs.Load(n1.Certs, nil))(t).Config(), must(certs.Load(n4.Certs, nil))(t).Config()
	// Each keeps its connection, or makes another when that is closed.
	doors := func(key *tls.Config) map[string]func(context.Context) error {
		access, store := api.NewAccessClient(dialTLS(t, n1.Endpoint, key)), pb.NewKVClient(dialTLS(t, port(n1, 4), key))
		return map[string]func(context.Context) error{
			"the clients' port": func(ctx context.Context) error {
				_, err := access.MirrorAccessTokens(ctx, &api.MirrorAccessTokensRequest{Log: "log"})
				return err
			},
			"the metadata store": func(ctx context.Context) error {
				_, err := store.Range(ctx, &pb.RangeRequest{Key: []byte("k"), Serializable: true})
				return err
			},
		}
	}
	open := doors(leaked)
	for name, try := range open {
		await(t, name+" opens", func() bool { return try(bounded(t)) == nil })
	}

	_, complaint, code := c.command(t).run([]string{"node", "retire", "n4", "--wait", "--as-node", n1.Certs})
	require.Zero(t, code, complaint)
	n4.Kill()
	for name, try := range open {
		await(t, name+" is shut", func() bool { return try(bounded(t)) != nil })
	}

	n1.Kill()
	c.restart(t, n1)
	for name, try := range doors(own) {
		await(t, name+" opens to a node that serves", func() bool { return try(bounded(t)) == nil })
	}
	for name := range open {
		await(t, name+" is shut after a restart", func() bool { return doors(leaked)[name](bounded(t)) != nil })
	}
	require.True(t, n1.Running())
}
