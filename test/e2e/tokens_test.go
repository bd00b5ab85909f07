package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

// plantTokens writes access tokens straight into the store, as the API would but many at a time. It returns their secrets.
func (c *secureCluster) plantTokens(t *testing.T, count int, like metastore.AccessToken) (secrets []string) {
	identity := must(certs.Load(c.Node("n1").Certs, nil))(t)
	store := must(etcd.NewClient(etcd.Data, nil, []string{port(c.Node("n1"), 4)}, identity.DialNode))(t)
	defer store.Close()
	put := func(key string, value []byte) *pb.RequestOp { // The nodes would rewrite a value that had no checksum.
		return etcd.Put(key, etcd.WithChecksum(key, value))
	}
	for len(secrets) < count {
		txn := new(pb.TxnRequest)
		for range min(120, count-len(secrets)) {
			secret, digest := auth.NewSecret()
			like.Digest, like.Principal, secrets = digest, fmt.Sprint("service", len(secrets)), append(secrets, secret)
			txn.Success = append(txn.Success, put("switchyard/access/tokens/"+digest, append([]byte("2"), must(json.Marshal(like))(t)...)))
		}
		txn.Success = append(txn.Success, put("switchyard/access/version", []byte("1")))
		await(t, "the store takes the tokens", func() bool {
			_, err := store.Write(t.Context(), txn)
			return err == nil
		})
	}
	return secrets
}

// An access token for each of 60,000 services, and database replicas that follow them. Each of
// their polls once copied and sorted all the tokens on the loop, and a new replica could not start.
func TestAnAccessTokenForEachService(t *testing.T) {
	t.Parallel()
	localtest.EachBinary(t, accessTokenForEachService)
}

func accessTokenForEachService(t *testing.T, binary string) {
	const services, replicas, polls = 60_000, 12, 50
	c := startSecure(t, localcluster.Config{Binary: binary, Nodes: 3})
	log := c.createLog(t, "config", nil, "first")
	own := c.issue(t, "db", "admin:config")
	secrets := c.plantTokens(t, services, metastore.AccessToken{Grants: []string{"db-write:config"}, Expires: time.Now().Add(90 * 24 * time.Hour)})
	last := c.issue(t, "last", "db-read:config")

	// One replica starts now, and reads them all.
	first, cluster := new(auth.Keyring), c.as(t, own.option())
	require.NoError(t, first.Refresh(bounded(t), cluster, "config"))
	for _, text := range []string{first.Text(1, secrets[0]), first.Text(1, secrets[services-1]), last.text} {
		must(first.Authenticate(text))(t)
	}

	// The others have caught up. What they poll for costs only the news.
	revision := int64(0)
	_, err := fmt.Sscan(strings.Split(last.text, "_")[2], &revision)
	require.NoError(t, err)
	c.revoke(t, last)
	meter, nodes := localcluster.CPUMeter{}, localcluster.PIDs(c.Nodes())
	meter.Used(nodes)
	began := time.Now()
	for i := range replicas {
		replica := c.as(t, own.option(), c.Endpoints()[i%3])
		for range polls {
			require.NoError(t, replica.Do(bounded(t), func(ctx context.Context, conn grpc.ClientConnInterface) error {
				news, err := api.NewAccessClient(conn).MirrorAccessTokens(ctx, &api.MirrorAccessTokensRequest{Log: "config", After: revision})
				require.Less(t, proto.Size(news), 1000)
				return err
			}))
		}
		requireAppend(t, log, "meanwhile", 1+i)
	}
	// Processor time is bounded and not latency, since a busy machine hardly changes it.
	seconds, _ := meter.Used(nodes)
	took := time.Since(began)
	t.Logf("with %d polls the nodes used %.2f s of processor time in %v", replicas*polls, seconds, took)
	next := 1 + replicas
	if binary == localtest.PlainBinary(t) {
		// The heartbeats of a log in use cost by the second, so the same appends are made without polls for as long.
		for range replicas {
			time.Sleep(took / replicas)
			requireAppend(t, log, "without polls", next)
			next++
		}
		control, _ := meter.Used(nodes)
		t.Logf("without them they used %.2f s", control)
		require.Less(t, seconds-control, replicas*polls*0.006, "a poll costs as much as a walk through all the tokens")
	}
	await(t, "the replica has the revocation", func() bool {
		require.NoError(t, first.Refresh(bounded(t), cluster, "config"))
		_, err := first.Authenticate(last.text)
		return err != nil
	})

	listing := c.command(t).ok("access", "list", "--ca="+c.Manifest().CA, "--access-token-file="+c.Manifest().AccessTokenFile)
	require.Equal(t, services, strings.Count(listing, " db-write:config "))

	c.Node("n2").Kill()
	c.restart(t, c.Node("n2"))
	requireAppend(t, c.as(t, own.option(), c.Node("n2").Endpoint).Log("config"), "after a restart", next)
}

func TestAReplicaThatMissedARevocationFindsOutAfterTheTokenIsDeleted(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	cluster, away := c.as(t, c.issue(t, "db", "admin:config").option()), new(auth.Keyring)
	kept, doomed := c.issue(t, "kept", "db-read:config"), c.issue(t, "doomed", "db-read:config")
	require.NoError(t, away.Refresh(bounded(t), cluster, "config"))
	caller := must(away.Authenticate(doomed.text))(t)

	// This is what a revocation that is an hour old looks like.
	identity := must(certs.Load(c.Node("n1").Certs, nil))(t)
	store := must(etcd.NewClient(etcd.Data, nil, []string{port(c.Node("n1"), 4)}, identity.DialNode))(t)
	defer store.Close()
	prefix := "switchyard/access/tokens/" + doomed.id
	find := func() *pb.RangeResponse {
		return must(store.Read(bounded(t), &pb.RangeRequest{Key: []byte(prefix), RangeEnd: etcd.PrefixEnd(prefix)}, time.Second))(t)
	}
	var token metastore.AccessToken
	require.NoError(t, json.Unmarshal(find().Kvs[0].Value[1:], &token))
	token.Revoked = time.Now().Add(-time.Hour)
	must(store.Write(bounded(t), &pb.TxnRequest{Success: []*pb.RequestOp{
		etcd.Put("switchyard/access/tokens/"+token.Digest, append([]byte("2"), must(json.Marshal(token))(t)...)),
		etcd.Put("switchyard/access/version", []byte("1")),
	}}))(t)
	await(t, "the token is deleted", func() bool { return len(find().Kvs) == 0 })
	c.issue(t, "barrier", "metrics") // Every node has now heard of the deletion.

	require.NoError(t, away.Refresh(bounded(t), cluster, "config"))
	require.Error(t, caller.Require(auth.Known, ""))
	_, err := away.Authenticate(doomed.text)
	requireError(t, api.Error_UNAUTHENTICATED, err)
	must(away.Authenticate(kept.text))(t)
}
