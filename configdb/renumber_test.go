package configdb_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

// docs/configdb.md: "no revision is used twice". The writes behind one that is left out move up when they are replayed.
func TestNoWriteBehindASkippedOneTakesARevisionThatWasGivenOut(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, log := testContext(t), newLog(t, bubbletest.Start(t).Client())
		config := configdb.Config{LogTimeout: testTimeout}
		db, endpoint := serveDB(t, log, config)
		c := connect(t, endpoint)
		put := func(key, value string, options ...clientv3.OpOption) (positions [2]uint64) {
			from := must(log.Tail(ctx))(t)
			must(c.Put(ctx, key, value, options...))(t)
			return [2]uint64{from, must(log.Tail(ctx))(t)}
		}
		lease := must(c.Grant(ctx, 3600))(t).ID
		put("early", "")
		put("k", "first")
		skips := [][2]uint64{put("x", ""), put("y", "")}
		put("k", "A")
		put("k", "B")
		put("new", "", clientv3.WithLease(lease))
		before := must(c.Get(ctx, "", clientv3.WithPrefix()))(t)

		// The second skip reaches back before the first, so the same writes move again.
		consentToAll(t, log)
		givenOut := before.Header.Revision
		for i := range skips {
			must(replica.Skip(ctx, log, skips[1-i][0], skips[1-i][1]))(t)
			require.Eventually(t, func() bool {
				resp, err := c.Get(ctx, "early")
				return err == nil && resp.Header.Revision > givenOut
			}, testTimeout, time.Millisecond)
			now := must(c.Get(ctx, "", clientv3.WithPrefix()))(t)
			early, k, added := now.Kvs[0], now.Kvs[1], now.Kvs[2]
			require.Equal(t, before.Kvs[0].ModRevision, early.ModRevision)
			require.Equal(t, []any{"B", before.Kvs[1].CreateRevision, int64(3)}, []any{string(k.Value), k.CreateRevision, k.Version})
			require.Greater(t, k.ModRevision, givenOut)
			require.Greater(t, added.CreateRevision, k.ModRevision)
			require.GreaterOrEqual(t, now.Header.Revision, added.ModRevision)
			givenOut = now.Header.Revision
		}

		fresh, _ := serveDB(t, log, config)
		must(c.Get(ctx, "k"))(t)
		require.Equal(t, db.Status().Checksum, fresh.Status().Checksum)
		must(c.Revoke(ctx, lease))(t)
		require.EqualValues(t, 2, must(c.Get(ctx, "", clientv3.WithPrefix()))(t).Count)
	})
}

// Both of the first two skips lie before the first correction, so the keys behind them are moved twice in one replay.
func TestKeysThatMoveTwiceLeaveRoomForTheNextCorrection(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, log := testContext(t), newLog(t, bubbletest.Start(t).Client())
		c := connect(t, serve(t, log, configdb.Config{LogTimeout: testTimeout}))
		put := func(key string) (from, to uint64, revision int64) {
			from = must(log.Tail(ctx))(t)
			revision = must(c.Put(ctx, key, ""))(t).Header.Revision
			return from, must(log.Tail(ctx))(t), revision
		}
		skip := func(key string, from, to uint64) {
			must(replica.Skip(ctx, log, from, to))(t)
			require.Eventually(t, func() bool {
				resp, err := c.Get(ctx, key)
				return err == nil && resp.Count == 0
			}, testTimeout, time.Millisecond)
		}
		consentToAll(t, log)
		fromA, toA, _ := put("a")
		fromB, toB, _ := put("b")
		put("later")
		skip("a", fromA, toA)
		skip("b", fromB, toB)

		from, _, _ := put("x")
		_, to, givenOut := put("x")
		skip("x", from, to)
		_, _, next := put("x")
		require.Greater(t, next, givenOut)
	})
}

// A recipe that waits asks for the keys before its own revision. Once all have moved beyond that there are none, and it would take the lock.
func TestARecipeWhoseKeyHasMovedIsNotToldThatNobodyIsAhead(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		log := newLog(t, bubbletest.Start(t).Client())
		endpoint := serve(t, log, configdb.Config{LogTimeout: testTimeout})
		c, asks, skipped := connect(t, endpoint), make(chan struct{}, 1), make(chan struct{})
		slow := must(clientv3.New(clientv3.Config{Endpoints: []string{endpoint}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{anywhere, grpc.WithChainUnaryInterceptor(
			func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
				if read, ok := req.(*pb.RangeRequest); ok && read.MaxCreateRevision > 0 && len(asks) == 0 {
					asks <- struct{}{}
					<-skipped
				}
				return invoke(ctx, method, req, reply, conn, opts...)
			})}}))(t)
		defer slow.Close()
		skip := shiftLater(t, log, c, shifts["down"])
		holder, waiter := must(concurrency.NewSession(c, concurrency.WithTTL(600)))(t), must(concurrency.NewSession(slow, concurrency.WithTTL(600)))(t)
		holder.Orphan()
		waiter.Orphan()
		require.NoError(t, byMutex(testContext(t), holder))
		ctx, ended := testContext(t), make(chan error, 1)
		go func() { ended <- byMutex(ctx, waiter) }()
		<-asks
		skip()
		close(skipped)
		require.ErrorIs(t, <-ended, rpctypes.ErrCompacted, "the lock has two holders")
	})
}

func TestAResignOfAKeyThatHasMovedDoesNotPassForDone(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		log := newLog(t, bubbletest.Start(t).Client())
		c := connect(t, serve(t, log, configdb.Config{LogTimeout: testTimeout}))
		skip := shiftLater(t, log, c, shifts["down"])
		session := must(concurrency.NewSession(c, concurrency.WithTTL(600)))(t)
		session.Orphan()
		recipe, service := concurrency.NewElection(session, "recipe"), v3electionpb.NewElectionClient(c.ActiveConnection())
		campaign := func() *v3electionpb.ResignRequest {
			require.NoError(t, recipe.Campaign(testContext(t), ""))
			resp := must(service.Campaign(testContext(t), &v3electionpb.CampaignRequest{Name: []byte("service"), Lease: int64(session.Lease())}))(t)
			return &v3electionpb.ResignRequest{Leader: resp.Leader}
		}
		resign := campaign()
		skip()
		require.ErrorContains(t, recipe.Resign(testContext(t)), "campaign again")
		_, err := service.Resign(testContext(t), resign)
		require.ErrorContains(t, err, "campaign again")

		must(service.Resign(testContext(t), campaign()))(t)
		require.NoError(t, recipe.Resign(testContext(t)))
		require.Empty(t, contents(t, c))
	})
}

// RWMutex asks for the keys that were put before its own.
func TestAReadWriteLockWhoseKeyHasMovedIsNotToldThatNobodyIsAhead(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		log := newLog(t, bubbletest.Start(t).Client())
		c := connect(t, serve(t, log, configdb.Config{LogTimeout: testTimeout}))
		put := func(key string) int64 { return must(c.Put(testContext(t), key, ""))(t).Header.Revision }
		ahead := func(prefix string, own int64) (*clientv3.GetResponse, error) {
			return c.Get(testContext(t), prefix, append(clientv3.WithLastRev(), clientv3.WithMaxModRev(own-1))...)
		}
		skip := shiftLater(t, log, c, shifts["down"])
		put("lock/write/1")
		waiters := map[string]int64{"lock/": put("lock/write/2"), "lock/write": put("lock/read/1")}
		skip()
		for prefix, own := range waiters {
			_, err := ahead(prefix, own)
			require.ErrorIs(t, err, rpctypes.ErrCompacted)
			require.Len(t, must(ahead(prefix, put("lock/read/2")))(t).Kvs, 1)
		}
	})
}
