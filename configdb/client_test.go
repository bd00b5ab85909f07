package configdb_test

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

// Each scenario has a database of its own, and a client of etcd's for each of two replicas.
func TestEtcdClient(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for name, scenario := range map[string]func(t *testing.T, a, b *clientv3.Client){
		"mutex": mutex, "election": election, "stm": stm, "lease": lease,
		"progress": progress, "fragments": fragments, "compaction": compaction, "limits": limits,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log := newLog(t, cluster)
			config := configdb.Config{HistoryBytes: 4 << 20, ProgressInterval: 20 * time.Millisecond, Replica: replica.Config{ReportInterval: 20 * time.Millisecond}}
			scenario(t, connect(t, serve(t, log, config)), connect(t, serve(t, log, config)))
		})
	}
}

func mutex(t *testing.T, a, b *clientv3.Client) {
	ctx := testContext(t)
	must(a.Put(ctx, "count", ""))(t)
	var holders errgroup.Group
	for _, c := range []*clientv3.Client{a, b, a, b} {
		lock := concurrency.NewMutex(must(concurrency.NewSession(c))(t), "/lock")
		holders.Go(func() error {
			for range 10 {
				if err := lock.Lock(ctx); err != nil {
					return err
				}
				got, err := c.Get(ctx, "count")
				if err == nil {
					_, err = c.Put(ctx, "count", string(got.Kvs[0].Value)+"|")
				}
				if err := errors.Join(err, lock.Unlock(ctx)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, holders.Wait())
	require.Len(t, must(b.Get(ctx, "count"))(t).Kvs[0].Value, 40)
}

func election(t *testing.T, a, b *clientv3.Client) {
	ctx := testContext(t)
	mortal := must(concurrency.NewSession(a, concurrency.WithTTL(2)))(t)
	first := concurrency.NewElection(mortal, "/leader")
	second := concurrency.NewElection(must(concurrency.NewSession(b))(t), "/leader")
	require.NoError(t, first.Campaign(ctx, "first"))
	leaders := second.Observe(ctx)
	require.Equal(t, "first", string((<-leaders).Kvs[0].Value))

	mortal.Orphan() // Its lease is left to expire.
	require.NoError(t, second.Campaign(ctx, "second"))
	require.Equal(t, "second", string((<-leaders).Kvs[0].Value))
	require.ErrorIs(t, first.Proclaim(ctx, "still first"), concurrency.ErrElectionNotLeader)
}

func stm(t *testing.T, a, b *clientv3.Client) {
	var adders errgroup.Group
	for i := range 20 {
		adders.Go(func() error {
			_, err := concurrency.NewSTM([]*clientv3.Client{a, b}[i%2], func(s concurrency.STM) error {
				n, _ := strconv.Atoi(s.Get("n"))
				s.Put("n", strconv.Itoa(n+1))
				return nil
			})
			return err
		})
	}
	require.NoError(t, adders.Wait())
	require.Equal(t, "20", string(must(a.Get(testContext(t), "n"))(t).Kvs[0].Value))
}

// A lease that is renewed at one replica is not expired by the other, and one that
// is not renewed goes, but not early.
func lease(t *testing.T, a, b *clientv3.Client) {
	ctx := testContext(t)
	kept := must(a.Grant(ctx, 4))(t).ID
	must(a.KeepAlive(ctx, kept))(t)
	must(a.Put(ctx, "kept", "", clientv3.WithLease(kept)))(t)
	granted := time.Now()
	left := must(a.Grant(ctx, 5))(t).ID
	put := must(a.Put(ctx, "left", "", clientv3.WithLease(left)))(t)

	gone := (<-b.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(put.Header.Revision+1))).Events
	require.GreaterOrEqual(t, time.Since(granted), 5*time.Second)
	require.Len(t, gone, 1)
	require.Equal(t, "DELETE left", fmt.Sprintf("%s %s", gone[0].Type, gone[0].Kv.Key))
	_, err := b.KeepAliveOnce(ctx, left)
	require.ErrorIs(t, err, rpctypes.ErrLeaseNotFound)
	require.EqualValues(t, 4, must(b.KeepAliveOnce(ctx, kept))(t).TTL)
	require.EqualValues(t, 2, must(b.Grant(ctx, 0))(t).TTL)
}

// A notice of progress, asked for or periodic, comes after every event that it covers.
func progress(t *testing.T, a, b *clientv3.Client) {
	ctx := testContext(t)
	const puts = 300
	events := b.Watch(ctx, "k", clientv3.WithRev(2), clientv3.WithProgressNotify())
	var writer errgroup.Group
	writer.Go(func() (err error) {
		for i := 0; i < puts && err == nil; i++ { // The even revisions are the watched key's.
			_, err = a.Put(ctx, []string{"k", "other"}[i%2], "")
			if i < puts/2 {
				err = errors.Join(err, b.RequestProgress(ctx))
			}
		}
		return err
	})
	next := int64(2)
	for resp := range events {
		for _, event := range resp.Events {
			require.Equal(t, next, event.Kv.ModRevision)
			next += 2
		}
		if resp.IsProgressNotify() {
			require.Less(t, resp.Header.Revision, next)
			if resp.Header.Revision == puts+1 {
				break
			}
		}
	}
	require.NoError(t, errors.Join(writer.Wait(), ctx.Err()))
}

func fragments(t *testing.T, a, b *clientv3.Client) {
	ctx := testContext(t)
	for i := range 5 {
		must(a.Put(ctx, fmt.Sprint("large/", i), strings.Repeat("x", 600<<10)))(t)
	}
	deleted := must(a.Delete(ctx, "large/", clientv3.WithPrefix()))(t)

	small := must(clientv3.New(clientv3.Config{Endpoints: b.Endpoints(), MaxCallSendMsgSize: 1 << 20, MaxCallRecvMsgSize: 2 << 20}))(t)
	defer small.Close()
	resp := <-small.Watch(ctx, "large/", clientv3.WithPrefix(), clientv3.WithRev(deleted.Header.Revision), clientv3.WithPrevKV(), clientv3.WithFragment())
	require.NoError(t, resp.Err())
	require.Len(t, resp.Events, 5)
}

// History is compacted without anyone asking, and on every replica.
func compaction(t *testing.T, a, b *clientv3.Client) {
	ctx := testContext(t)
	var last int64
	for range 100 {
		last = must(a.Put(ctx, "k", strings.Repeat("x", 200<<10)))(t).Header.Revision
	}
	for _, c := range []*clientv3.Client{a, b} {
		require.Eventually(t, func() bool {
			status, err := c.Status(ctx, c.Endpoints()[0])
			return err == nil && status.Header.Revision == last && status.DbSize < 5<<20
		}, testTimeout, 10*time.Millisecond)
		_, err := c.Get(ctx, "k", clientv3.WithRev(2))
		require.ErrorIs(t, err, rpctypes.ErrCompacted)
		overtaken := <-c.Watch(ctx, "k", clientv3.WithRev(2))
		require.ErrorIs(t, overtaken.Err(), rpctypes.ErrCompacted)
		must(c.Get(ctx, "k", clientv3.WithRev(last-10)))(t)
	}
}

func limits(t *testing.T, a, _ *clientv3.Client) {
	ctx := testContext(t)
	must(a.Put(ctx, "k", strings.Repeat("x", 3<<19-100)))(t)
	_, err := a.Put(ctx, "k", strings.Repeat("x", 3<<19))
	require.ErrorIs(t, err, rpctypes.ErrRequestTooLarge)
	_, err = a.MemberList(ctx)
	require.Equal(t, codes.Unimplemented, status.Code(err))
	_, err = a.AuthEnable(ctx)
	require.Equal(t, codes.Unimplemented, status.Code(err))
}

// A refusal carries the ID -1, which a client may also have given to a watch.
func TestARefusedWatchLeavesTheOthersAlone(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, c := testContext(t), connect(t, serve(t, newLog(t, bubbletest.Start(t).Client()), configdb.Config{}))
		stream := must(pb.NewWatchClient(c.ActiveConnection()).Watch(ctx))(t)
		create := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k"), WatchId: -1}}}
		for _, refused := range []bool{false, true} {
			require.NoError(t, stream.Send(create))
			require.Equal(t, refused, must(stream.Recv())(t).Canceled)
		}
		must(c.Put(ctx, "k", "v"))(t)
		require.Len(t, must(stream.Recv())(t).Events, 1)
	})
}
