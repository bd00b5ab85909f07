package configdb_test

import (
	"crypto/rand"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

// Snapshots fall between the parts of a request, and new replicas start from them.
// It does not run beside other tests: under the race detector it takes a quarter of its minute even alone.
func TestLargeRequestsAreAtomicOnEveryReplica(t *testing.T) {
	ctx, log := testContext(t), newLog(t, startCluster(t))
	config := configdb.Config{HistoryBytes: 1 << 20, Replica: replica.Config{Snapshots: blob.Directory(t.TempDir()), SnapshotBytes: 1, ReportInterval: 100 * time.Millisecond}}
	clients := []*clientv3.Client{connect(t, serve(t, log, config)), connect(t, serve(t, log, config))}
	var writers errgroup.Group
	values := make([]string, 6)
	for i := range values {
		c, key := clients[i%2], fmt.Sprint("secret", i)
		writers.Go(func() error {
			for version := range 4 {
				values[i] = strings.Repeat(rand.Text(), 50_000)
				resp, err := c.Txn(ctx).If(clientv3.Compare(clientv3.Version(key), "=", version)).Then(clientv3.OpPut(key, values[i])).Commit()
				if err != nil || !resp.Succeeded {
					return fmt.Errorf("version %d of %s: %v", version, key, err)
				}
			}
			return nil
		})
	}
	for range 3 {
		must(clients[0].Put(ctx, "other", strings.Repeat("x", 1<<20)))(t)
		clients = append(clients, connect(t, serve(t, log, config)))
	}
	require.NoError(t, writers.Wait())

	for _, c := range clients {
		kv, req := pb.NewKVClient(c.ActiveConnection()), &pb.RangeRequest{Key: []byte("secret"), RangeEnd: []byte("t")}
		stream, merged := must(kv.RangeStream(ctx, req))(t), new(pb.RangeResponse)
		for { // The whole would be over gRPC's default limit on a message.
			piece, err := stream.Recv()
			if err == io.EOF {
				break
			}
			require.NoError(t, err)
			require.Nil(t, merged.Header, "only the last piece has a header")
			proto.Merge(merged, piece.RangeResponse)
		}
		require.EqualValues(t, len(values), merged.Count)
		for i, value := range values {
			require.True(t, value == string(merged.Kvs[i].Value))
		}
	}
}

func TestTheLargestRequestIsEachReplicasOwnSetting(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, log, value := testContext(t), newLog(t, bubbletest.Start(t).Client()), strings.Repeat("x", 3<<20)
		roomy, strict := connect(t, serve(t, log, configdb.Config{MaxRequestBytes: 4 << 20})), connect(t, serve(t, log, configdb.Config{MaxRequestBytes: 100}))
		must(roomy.Put(ctx, "k", value))(t)
		require.True(t, value == string(must(strict.Get(ctx, "k"))(t).Kvs[0].Value))
		_, err := strict.Put(ctx, "k", value[:100])
		require.ErrorIs(t, err, rpctypes.ErrRequestTooLarge)
	})
}

func TestAFullDatabaseRefusesPutsUntilSomethingIsDeleted(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, c := testContext(t), connect(t, serve(t, newLog(t, bubbletest.Start(t).Client()), configdb.Config{QuotaBytes: 100 << 10}))
		_, err := c.Put(ctx, "large", strings.Repeat("x", 100<<10))
		require.ErrorIs(t, err, rpctypes.ErrNoSpace, "a request counts towards the quota before it is applied")
		require.Len(t, must(c.AlarmList(ctx))(t).Alarms, 1)
		// With what an empty database and a key take, this fills it.
		must(c.Put(ctx, "large", strings.Repeat("x", 96<<10-100)))(t)
		require.Eventually(t, func() bool {
			_, err = c.Put(ctx, "k", "v")
			return err != nil
		}, testTimeout, time.Millisecond)
		require.ErrorIs(t, err, rpctypes.ErrNoSpace)
		_, err = c.Txn(ctx).Else(clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpPut("k", "v")}, nil)).Commit()
		require.ErrorIs(t, err, rpctypes.ErrNoSpace)
		_, err = c.Grant(ctx, 60)
		require.ErrorIs(t, err, rpctypes.ErrNoSpace)

		// These are the steps of etcd's runbook for NOSPACE.
		deleted := must(c.Txn(ctx).Then(clientv3.OpGet("large"), clientv3.OpDelete("large")).Commit())(t)
		must(c.Compact(ctx, deleted.Header.Revision))(t)
		must(c.Defragment(ctx, c.Endpoints()[0]))(t)
		must(c.AlarmDisarm(ctx, &clientv3.AlarmMember{MemberID: deleted.Header.MemberId, Alarm: pb.AlarmType_NOSPACE}))(t)
		require.Eventually(t, func() bool { return len(must(c.AlarmList(ctx))(t).Alarms) == 0 }, testTimeout, time.Millisecond)
		must(c.Put(ctx, "k", "v"))(t)
	})
}

func TestHistoryIsKeptByAgeAsFarAsTheQuotaAllows(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, cluster := testContext(t), bubbletest.Start(t).Client()
		// fill writes 20 revisions of 10 KiB, from 2 on, and waits until the first is compacted.
		fill := func(config configdb.Config) (*clientv3.Client, time.Duration) {
			config.HistoryBytes = 1
			c, began := connect(t, serve(t, newLog(t, cluster), config)), time.Now()
			for range 20 {
				must(c.Put(ctx, "k", strings.Repeat("x", 10<<10)))(t)
			}
			require.Eventually(t, func() bool {
				_, err := c.Get(ctx, "k", clientv3.WithRev(2))
				return err == rpctypes.ErrCompacted
			}, testTimeout, 10*time.Millisecond)
			return c, time.Since(began)
		}
		_, kept := fill(configdb.Config{HistoryAge: time.Second})
		require.GreaterOrEqual(t, kept, time.Second)
		c, _ := fill(configdb.Config{HistoryAge: time.Hour, QuotaBytes: 100 << 10})
		must(c.Get(ctx, "k", clientv3.WithRev(15)))(t)
	})
}
