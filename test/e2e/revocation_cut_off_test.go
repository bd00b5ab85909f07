package e2e

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

// forwardUntilCut passes connections on to an address, and returns its own.
func forwardUntilCut(t *testing.T, to string) (address string, cut func()) {
	ctx, cut := context.WithCancel(t.Context())
	listener := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			called, err := new(net.Dialer).DialContext(ctx, "tcp", to)
			if err != nil {
				caller.Close()
				continue
			}
			context.AfterFunc(ctx, func() { _, _ = caller.Close(), called.Close() })
			go io.Copy(caller, called)
			go io.Copy(called, caller)
		}
	}()
	return listener.Addr().String(), cut
}

// startWithStoreCut starts the secure nodes a, b and c on an etcd of their own, from which cut takes c for good.
func startWithStoreCut(t *testing.T) (endpoints []string, asNode *tls.Config, operator *client.Client, cut func()) {
	run, dir, first := command{t: t}, t.TempDir(), localtest.Ports(t)
	run.ok("certs", "--dir", dir, "a=127.0.0.1", "b=127.0.0.1", "c=127.0.0.1", "etcd=127.0.0.1")
	store, peer := fmt.Sprint("127.0.0.1:", first+100), fmt.Sprint("http://127.0.0.1:", first+101)
	binary := localtest.Tool(t, "etcd", "server")
	etcd := exec.CommandContext(t.Context(), binary, "--data-dir", t.TempDir(), "--listen-client-urls", "https://"+store, "--advertise-client-urls", "https://"+store,
		"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--initial-cluster", "default="+peer, "--client-cert-auth",
		"--trusted-ca-file", dir+"/ca.crt", "--cert-file", dir+"/etcd/tls.crt", "--key-file", dir+"/etcd/tls.key")
	require.NoError(t, etcd.Start())
	t.Cleanup(func() { _ = etcd.Wait() }) // the end of the test has killed it

	forwarded, cut := forwardUntilCut(t, store)
	for i, name := range []string{"a", "b", "c"} {
		endpoints = append(endpoints, fmt.Sprint("127.0.0.1:", first+10*i))
		run.start("node", "--name", name, "--dir", t.TempDir(), "--listen", endpoints[i], "--certs", filepath.Join(dir, name),
			"--metadata", "https://"+[]string{store, store, forwarded}[i])
	}
	asNode = must(certs.Load(dir+"/a", nil))(t).Config()
	operator = must(client.Dial(endpoints, client.WithTLS(asNode)))(t)
	t.Cleanup(func() { operator.Close() })
	await(t, "all three have joined", func() bool { return len(must(operator.Status(bounded(t)))(t).Nodes) == 3 })
	return endpoints, asNode, operator, cut
}

func TestANodeThatIsCutOffFromTheStoreRefusesARevokedToken(t *testing.T) {
	t.Parallel()
	endpoints, asNode, _, cut := startWithStoreCut(t)
	atA := api.NewAccessClient(dialTLS(t, endpoints[0], asNode))
	issue := func(principal string) (token accessToken) {
		await(t, "a makes a token", func() bool {
			made, err := atA.CreateAccessToken(bounded(t), &api.CreateAccessTokenRequest{Principal: principal, Grants: []string{"read:orders"}})
			token = accessToken{made.GetAccessToken().GetId(), made.GetText()}
			return err == nil
		})
		return token
	}
	kept, revoked := issue("shop"), issue("guest")
	atC := grpc_health_v1.NewHealthClient(dialTLS(t, endpoints[2], &tls.Config{RootCAs: asNode.RootCAs}))
	check := func(token accessToken) error {
		_, err := atC.Check(token.on(bounded(t)), new(grpc_health_v1.HealthCheckRequest))
		return err
	}
	await(t, "c knows the tokens", func() bool { return check(kept) == nil && check(revoked) == nil })
	var stream grpc_health_v1.Health_WatchClient
	await(t, "c is ready", func() bool { // It answers a check before that, but no watch.
		stream = must(atC.Watch(revoked.on(bounded(t)), new(grpc_health_v1.HealthCheckRequest)))(t)
		_, err := stream.Recv()
		return err == nil
	})

	cut()
	await(t, "c has lost the store", func() bool {
		_, err := api.NewAccessClient(dialTLS(t, endpoints[2], asNode)).ListAccessTokens(bounded(t), new(api.ListAccessTokensRequest))
		return err != nil
	})
	must(atA.RevokeAccessToken(bounded(t), &api.RevokeAccessTokenRequest{Id: revoked.id}))(t)
	_, err := stream.Recv()
	require.ErrorContains(t, err, "revoked", "an open stream")
	require.ErrorContains(t, check(revoked), "revoked")
	require.NoError(t, check(kept))
	_, err = api.NewAccessClient(dialTLS(t, endpoints[2], asNode)).MirrorAccessTokens(bounded(t), &api.MirrorAccessTokensRequest{Log: "orders"})
	require.ErrorContains(t, err, "ask another", "what a database replica asks")
}

// Neither would hear of a revocation, if the others were only cut off.
func TestTheLastNodeAndItsDatabaseTakeNoAccessTokenUntilTheOthersAreBack(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	c.createLog(t, "config", nil)
	token, last := c.issue(t, "app", "db-read:config", "read:config"), c.Node("n1")
	db := localcluster.Database("db1", t.TempDir(), localtest.Ports(t))
	tokenFile := filepath.Join(t.TempDir(), "db.token")
	require.NoError(t, os.WriteFile(tokenFile, []byte(c.issue(t, "db", "admin:config").text), 0o600))
	db.Command = []string{
		localtest.Binary(t), "db", "--log", "config", "--listen", db.Endpoint, "--endpoints", last.Endpoint,
		"--dir", t.TempDir(), "--single-replica", "--certs", last.Certs, "--access-token-file", tokenFile,
	}
	require.NoError(t, db.Start())
	t.Cleanup(db.Kill)
	atNode, atDatabase := grpc_health_v1.NewHealthClient(dialTLS(t, last.Endpoint, c.trust)), pb.NewKVClient(dialTLS(t, db.Endpoint, c.trust))
	answers := func() (node, database error) {
		_, node = atNode.Check(token.on(bounded(t)), new(grpc_health_v1.HealthCheckRequest))
		_, database = atDatabase.Range(token.on(bounded(t)), &pb.RangeRequest{Key: []byte("key"), Serializable: true})
		return node, database
	}
	accepted := func() bool { return errors.Join(answers()) == nil }
	await(t, "both take the token", accepted)
	stream := must(atNode.Watch(token.on(bounded(t)), new(grpc_health_v1.HealthCheckRequest)))(t)

	c.Node("n2").Kill()
	c.Node("n3").Kill()
	const refusal = "would not hear of a revocation"
	var err error
	for err == nil {
		_, err = stream.Recv()
	}
	require.ErrorContains(t, err, refusal, "an open stream")
	requireError(t, api.Error_UNKNOWN, err) // A client would stay at a node that said REFUSED.
	await(t, "both refuse it", func() bool {
		node, database := answers()
		return strings.Contains(fmt.Sprint(node), refusal) && strings.Contains(fmt.Sprint(database), refusal)
	})
	_, err = atDatabase.Put(token.on(bounded(t)), &pb.PutRequest{Key: []byte("key")})
	require.EqualError(t, err, "rpc error: code = Unavailable desc = there is no connection available", "etcd's client sends a write to another replica only after that")
	c.restart(t, c.Node("n2"), c.Node("n3"))
	await(t, "both take it again", accepted)
}
