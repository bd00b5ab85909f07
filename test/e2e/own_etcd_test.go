package e2e

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// startStockEtcd starts one member of etcd as its makers ship it.
func startStockEtcd(t *testing.T, flags ...string) *grpc.ClientConn {
	port := localtest.Ports(t)
	endpoint, peer := fmt.Sprint("127.0.0.1:", port), fmt.Sprint("http://127.0.0.1:", port+1)
	binary := localtest.Tool(t, "etcd", "server")
	etcd := exec.CommandContext(t.Context(), binary, append(flags, "--data-dir", t.TempDir(),
		"--listen-client-urls", "http://"+endpoint, "--advertise-client-urls", "http://"+endpoint,
		"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--initial-cluster", "default="+peer)...)
	require.NoError(t, etcd.Start())
	conn := must(grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
	t.Cleanup(func() {
		conn.Close()
		_ = etcd.Wait() // The end of the test has killed it.
	})
	return conn
}

func TestAnOwnEtcdThatFillsIsReportedEarlyAndByName(t *testing.T) {
	t.Parallel()
	const quota = 8 << 20
	store := startStockEtcd(t, "--quota-backend-bytes", fmt.Sprint(quota), "--backend-batch-limit", "1")
	kv, maintenance := pb.NewKVClient(store), pb.NewMaintenanceClient(store)
	c := start(t, localcluster.Config{Nodes: 3, Metadata: []string{store.Target()}})
	log, run := c.createLog(t, "orders", nil, "first"), c.command(t)
	status := func() *pb.StatusResponse { return must(maintenance.Status(bounded(t), &pb.StatusRequest{}))(t) }
	write := func() error {
		_, err := kv.Put(bounded(t), &pb.PutRequest{Key: []byte("another program's"), Value: make([]byte, 128<<10)})
		return err
	}

	for status().DbSize <= quota/2 {
		require.NoError(t, write())
	}
	await(t, "status warns", func() bool {
		return strings.Contains(fmt.Sprint(must(c.client.Status(bounded(t)))(t).Warnings), "over 50% of its quota of 8.0 MiB")
	})
	for write() == nil {
	}
	c.awaitProblem(t, "the metadata store is full")
	for _, change := range []string{"log create other", "swap orders --to striped", "trim orders --before 1", "status --wait"} {
		await(t, change+" says why it fails", func() bool {
			stdout, stderr, exitCode := run.run(append(strings.Fields(change), "--timeout", "2s"))
			require.NotZero(t, exitCode, change)
			return strings.Contains(stdout+stderr, "the metadata store is full")
		})
	}

	// These are the steps in docs/production.md.
	must(kv.Compact(bounded(t), &pb.CompactionRequest{Revision: status().Header.Revision, Physical: true}))(t)
	must(maintenance.Defragment(bounded(t), &pb.DefragmentRequest{}))(t)
	must(maintenance.Alarm(bounded(t), &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: status().Header.MemberId, Alarm: pb.AlarmType_NOSPACE}))(t)
	swap(t, log, "striped")
	requireAppend(t, log, "second", 1)
	c.awaitAllHealthy(t)
}

func TestANodeDoesNotStartOnAnOwnEtcdWithLowLimits(t *testing.T) {
	t.Parallel()
	for flag, value := range map[string]string{"--max-txn-ops": "64", "--max-request-bytes": "262144"} {
		store := startStockEtcd(t, flag, value)
		require.Contains(t, command{t: t}.dies("node", "--name", "a", "--dir", t.TempDir(),
			"--listen", fmt.Sprint("127.0.0.1:", localtest.Ports(t)), "--metadata", store.Target()), "its "+flag+" must be")
	}
}

func TestAnOwnEtcdThatRefusesReadsIsNotSaidToBeSilent(t *testing.T) {
	t.Parallel()
	store := startStockEtcd(t)
	c := start(t, localcluster.Config{Nodes: 3, Metadata: []string{store.Target()}})
	c.createLog(t, "orders", nil, "first")
	auth := pb.NewAuthClient(store)
	must(auth.UserAdd(bounded(t), &pb.AuthUserAddRequest{Name: "root", Password: "secret"}))(t)
	must(auth.UserGrantRole(bounded(t), &pb.AuthUserGrantRoleRequest{User: "root", Role: "root"}))(t)
	must(auth.AuthEnable(bounded(t), &pb.AuthEnableRequest{}))(t)

	for _, call := range []string{"trim orders --before 1", "metadata backup " + t.TempDir() + "/backup", "status --wait"} {
		await(t, call+" says why it fails", func() bool {
			stdout, stderr, exitCode := c.command(t).run(append(strings.Fields(call), "--timeout", "4s"))
			require.NotZero(t, exitCode, call)
			require.NotContains(t, stdout+stderr, "store does not answer", call)
			return strings.Contains(stdout+stderr, "the metadata store refuses requests")
		})
	}
}

// A node would otherwise run on the first endpoint alone, until that member of etcd was down.
func TestAMalformedEndpointAmongGoodOnesIsRefused(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ flag, bad string }{
		{"--metadata", "http://127.0.0.2:1/"}, {"--metadata", "127.0.0.2"}, {"--metadata", " 127.0.0.2:1"}, {"--join", " 127.0.0.2:1"},
	} {
		port := localtest.Ports(t)
		require.Contains(t, command{t: t}.dies("node", "--name", "a", "--dir", t.TempDir(), "--listen", fmt.Sprint("127.0.0.1:", port),
			c.flag, fmt.Sprintf("127.0.0.1:%d,%s", port+10, c.bad)), fmt.Sprintf("%q is not", c.bad))
	}
}
