package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/replica"
)

func TestADatabaseServesACopyOnlyOnceItIsForkedThere(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	run, log := c.command(t), c.createLog(t, "config", nil)
	refusal := func(name string) string {
		return run.dies("db", "--log", name, "--dir", t.TempDir(), "--listen", "127.0.0.1:0")
	}
	live := c.serveDB(t, "config", t.TempDir())
	seen := live.put("alice", "allow")
	require.Zero(t, live.interrupt())
	copier := run.lasting().start("log", "copy", "config", "standby", "--follow")
	standby := c.client.Log("standby")
	awaitCopied(t, standby, must(log.Tail(bounded(t)))(t))
	require.Zero(t, copier.interrupt())
	require.Contains(t, refusal("standby"), "cannot run on a standby")

	must(standby.Promote(bounded(t), nil, client.Confirmed))(t)
	require.Contains(t, refusal("standby"), "'switchyard db fork standby'")

	// An earlier release would have served the copy, and taken this put.
	put := must(proto.MarshalOptions{}.MarshalAppend([]byte{1}, &pb.PutRequest{Key: []byte("bob"), Value: []byte("allow")}))(t)
	must(replica.Submit(bounded(t), standby, put))(t)
	require.Contains(t, refusal("standby"), "'switchyard db fork standby'")
	run.ok("db", "fork", "standby", "--custom")
	require.Contains(t, refusal("standby"), "'switchyard db fork standby'", "only the database's own fork raises its revision")

	// The second log has the first one's fork among its entries, and has entries of its own.
	store := t.TempDir()
	run.ok("db", "fork", "standby", "--snapshots", "file://"+store)
	run.ok("log", "copy", "standby", "second")
	must(replica.Submit(bounded(t), c.client.Log("second"), put))(t)
	require.Contains(t, refusal("second"), "'switchyard db fork second'")

	forked := c.serveDB(t, "standby", store)
	require.Len(t, forked.get("alice").Kvs, 1)
	require.Len(t, forked.get("bob").Kvs, 1)
	require.Greater(t, forked.put("carol", "allow"), seen+1000)
}
