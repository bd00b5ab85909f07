package configdb_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/harness/randtest"
	"github.com/switchyard-log/switchyard/replica"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

func runTool(t *testing.T, name string, args ...string) {
	binary := localtest.Tool(t, "etcd", name)
	output, err := exec.CommandContext(t.Context(), binary, args...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// scribble makes the same writes in each database.
func scribble(t *testing.T, firstLease int64, databases ...*clientv3.Client) (revision int64) {
	ctx, seed := testContext(t), randtest.Uint64()
	for _, c := range databases {
		random := rand.New(rand.NewPCG(seed, 0))
		for id := range int64(3) {
			must(pb.NewLeaseClient(c.ActiveConnection()).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: firstLease + id, TTL: 600 + id}))(t)
		}
		for n := range 60 {
			key := fmt.Sprint("key", random.IntN(10))
			put := clientv3.OpPut(key, fmt.Sprint(n), clientv3.WithLease(clientv3.LeaseID(firstLease+random.Int64N(3))))
			ops := [][]clientv3.Op{{put}, {put, clientv3.OpPut("also", key)}, {clientv3.OpDelete(key, clientv3.WithRange("key7"))}, {clientv3.OpPut(key, "")}}[random.IntN(4)]
			must(c.Txn(ctx).Then(ops...).Commit())(t)
		}
		must(c.Revoke(ctx, clientv3.LeaseID(firstLease)))(t)
		revision = must(c.Put(ctx, fmt.Sprint("large", firstLease), strings.Repeat("x", 1400<<10)))(t).Header.Revision
	}
	t.Log("scribbled with the seed", seed)
	return revision
}

// hashOf spares cmp from going through a large value byte by byte.
func hashOf(kv *mvccpb.KeyValue) string {
	return fmt.Sprintf("%s at %d: %x", kv.Key, kv.ModRevision, sha256.Sum256(fmt.Append(nil, string(kv.Value), kv.CreateRevision, kv.Version, kv.Lease)))
}

// requireSame compares every revision that is left, the events since, and the leases.
func requireSame(t *testing.T, compacted int64, a, b *clientv3.Client) {
	ctx, cancel := context.WithCancel(testContext(t))
	defer cancel()
	describe := func(c *clientv3.Client) (answers []any) {
		last := must(c.Get(ctx, "key"))(t).Header.Revision
		for revision := max(1, compacted); revision <= last; revision++ {
			answers = append(answers, (*pb.RangeResponse)(must(c.Get(ctx, "a", clientv3.WithRange("l"), clientv3.WithRev(revision)))(t)))
		}
		for _, kv := range must(c.Get(ctx, "large", clientv3.WithPrefix()))(t).Kvs {
			answers = append(answers, hashOf(kv))
		}
		if compacted > 1 {
			_, err := c.Get(ctx, "key", clientv3.WithRev(compacted-1))
			require.ErrorIs(t, err, rpctypes.ErrCompacted)
		}
		for resp := range c.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(compacted+1)) {
			require.NoError(t, resp.Err())
			for _, event := range resp.Events {
				answers = append(answers, event.Type, hashOf(event.Kv))
			}
			if resp.Events[len(resp.Events)-1].Kv.ModRevision == last {
				break
			}
		}
		for id := range int64(20) {
			answers = append(answers, must(pb.NewLeaseClient(c.ActiveConnection()).LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: id + 1, Keys: true}))(t))
		}
		return answers
	}
	require.Empty(t, cmp.Diff(describe(a), describe(b), sameAnswer))
}

func TestFromEtcdAndBack(t *testing.T) {
	t.Parallel()
	cluster := switchyardtest.Start(t)
	for _, compact := range []bool{false, true} {
		t.Run(fmt.Sprint("compacted ", compact), func(t *testing.T) {
			ctx, dir, log := testContext(t), t.TempDir(), newLog(t, cluster.Client())
			etcd, compacted := connect(t, startEtcd(t)), int64(0)
			if revision := scribble(t, 1, etcd); compact {
				compacted = revision / 2
				must(etcd.Compact(ctx, compacted))(t)
			}
			in, saved := filepath.Join(dir, "in"), must(io.ReadAll(must(etcd.Snapshot(ctx))(t)))(t)
			db, endpoint := serveDB(t, log, configdb.Config{})
			running := connect(t, endpoint)

			saved[len(saved)/2] ^= 1
			require.NoError(t, os.WriteFile(in, saved, 0o600))
			_, err := db.Import(ctx, in)
			require.ErrorContains(t, err, "checksum")
			saved[len(saved)/2] ^= 1
			require.NoError(t, os.WriteFile(in, saved, 0o600))
			output, err := exec.CommandContext(ctx, localtest.Binary(t), "db", "import", log.Name(), in, "--endpoints", strings.Join(cluster.Endpoints(), ",")).CombinedOutput()
			require.NoError(t, err, "%s", output)
			_, err = db.Import(ctx, in)
			require.ErrorContains(t, err, "only an empty one")
			requireSame(t, compacted, etcd, running)

			if revision := scribble(t, 11, etcd, running); compact {
				compacted = revision - 20
				must(etcd.Compact(ctx, compacted))(t)
				must(running.Compact(ctx, compacted))(t)
			}
			requireSame(t, compacted, etcd, connect(t, serve(t, log, configdb.Config{})))

			out, data := filepath.Join(dir, "out"), filepath.Join(dir, "data")
			runTool(t, "etcdctl", "--endpoints", endpoint, "--dial-timeout=1m", "snapshot", "save", out)
			runTool(t, "etcdutl", "snapshot", "restore", out, "--data-dir", data)
			restored := connect(t, startEtcdIn(t, data))
			requireSame(t, compacted, etcd, restored)
			scribble(t, 15, etcd, restored)
			requireSame(t, compacted, etcd, restored)
		})
	}
}

func TestACorrectionRaisesTheRevisionBeyondAnImport(t *testing.T) {
	t.Parallel()
	ctx, dir, log := testContext(t), t.TempDir(), newLog(t, startCluster(t))
	file, data := filepath.Join(dir, "snapshot"), filepath.Join(dir, "data")
	save := func(c *clientv3.Client) {
		must(c.Put(ctx, "k", "v"))(t)
		require.NoError(t, os.WriteFile(file, must(io.ReadAll(must(c.Snapshot(ctx))(t)))(t), 0o600))
	}
	save(connect(t, startEtcd(t)))
	runTool(t, "etcdutl", "snapshot", "restore", file, "--data-dir", data, "--bump-revision", "1000000000", "--mark-compacted")
	save(connect(t, startEtcdIn(t, data)))
	db, endpoint := serveDB(t, log, configdb.Config{})
	must(db.Import(ctx, file))(t)

	c, from, seen := connect(t, endpoint), must(log.Tail(ctx))(t), int64(0)
	for range 5 {
		seen = must(c.Put(ctx, "k", "taken back"))(t).Header.Revision
	}
	must(replica.Skip(ctx, log, from, must(log.Tail(ctx))(t)))(t)
	resp := must(c.Get(ctx, "k"))(t)
	require.Equal(t, "v", string(resp.Kvs[0].Value))
	require.Greater(t, resp.Header.Revision, seen)
}
