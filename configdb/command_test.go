package configdb_test

import (
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

func TestCommandWithADirectoryOfItsOwn(t *testing.T) {
	t.Parallel()
	binary, cluster := localtest.Binary(t), switchyardtest.Start(t)
	ctx, log := testContext(t), newLog(t, cluster.Client())
	command := func(dir string) []string {
		return []string{binary, "db", "--log", log.Name(), "--dir", dir, "--endpoints", strings.Join(cluster.Endpoints(), ",")}
	}
	db := localcluster.Database("db", t.TempDir(), localtest.Ports(t))
	db.Command = append(command(db.Dir), "--listen", db.Endpoint, "--snapshot-every", "1KB", "--single-replica")
	start := func() {
		require.NoError(t, db.Start())
		require.NoError(t, db.WaitReady(ctx))
	}
	start()
	t.Cleanup(db.Kill)

	// One port speaks both gRPC and HTTP.
	health := must(http.Get("http://" + db.Endpoint + "/health"))(t)
	health.Body.Close()
	require.Equal(t, http.StatusOK, health.StatusCode)

	// It lets the log be trimmed behind its snapshots, but does not ask for that.
	c := connect(t, db.Endpoint)
	watch := must(pb.NewWatchClient(c.ActiveConnection()).Watch(ctx))(t)
	require.NoError(t, watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("quiet"), ProgressNotify: true}}}))
	must(watch.Recv())(t)
	var revision int64
	for i := range 3 {
		before := must(filepath.Glob(filepath.Join(db.Dir, "snapshot-*")))(t)
		revision = must(c.Put(ctx, fmt.Sprint("key", i), strings.Repeat("x", 1000)))(t).Header.Revision
		require.Eventually(t, func() bool {
			now, _ := filepath.Glob(filepath.Join(db.Dir, "snapshot-*"))
			return len(now) > 0 && !slices.Contains(before, now[len(now)-1])
		}, testTimeout, time.Millisecond)
	}
	require.Zero(t, must(log.Bounds(ctx))(t).TrimPoint)
	require.NotZero(t, must(log.Trim(ctx, must(log.Tail(ctx))(t)))(t))

	// As it shuts down, it tells a quiet watch where to resume.
	db.Stop()
	var last *pb.WatchResponse
	resp, err := watch.Recv()
	for ; err == nil; resp, err = watch.Recv() {
		last = resp
	}
	require.ErrorIs(t, rpctypes.Error(err), rpctypes.ErrStopped)
	require.Equal(t, revision, last.GetHeader().GetRevision())

	start()
	require.EqualValues(t, 3, must(c.Get(ctx, "key", clientv3.WithPrefix()))(t).Count)

	fresh := command(t.TempDir())
	output, err := exec.CommandContext(ctx, fresh[0], append(fresh[1:], "--listen", "127.0.0.1:0")...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "no snapshot reaches the log's trim point")
}
