package configdb_test

// The recipes that run in etcd's client clean up after a call that is given up, and hide any failure to.
// That delete must not land once the same lease has been granted the lock at another replica.

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/internal/harness/partition"
)

// A recipe takes the lock "door".
type recipe func(context.Context, *concurrency.Session) error

func byMutex(ctx context.Context, s *concurrency.Session) error {
	return concurrency.NewMutex(s, "door").Lock(ctx)
}

func byElection(ctx context.Context, s *concurrency.Session) error {
	return concurrency.NewElection(s, "door").Campaign(ctx, "")
}

// A lockScene has two replicas, of which one can be kept from the log.
type lockScene struct {
	*testing.T
	ctx             context.Context
	log             *client.Log
	healthy, doomed *clientv3.Client
	doomedEndpoint  string
	// Each fault lasts until mend.
	cut, holdAppends func()
	undo             []func()
}

// holdingAppends keeps a client's appends back while the lock is held.
func holdingAppends(appends *gate) client.Option {
	return client.WithDialOptions(grpc.WithChainStreamInterceptor(func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, opts ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := open(ctx, desc, conn, method, opts...)
		if err == nil && strings.Contains(method, "Append") {
			stream = heldStream{stream, appends}
		}
		return stream, err
	}))
}

func newLockScene(t *testing.T) *lockScene {
	cluster, links, appends := bubbletest.Start(t), &partition.ClientLinks{Connect: bubbletest.Dial}, new(gate)
	log := newLog(t, cluster.Client())
	s := &lockScene{T: t, ctx: t.Context(), log: log, healthy: connect(t, serve(t, log, configdb.Config{LogTimeout: testTimeout}))}
	s.doomedEndpoint = serve(t, cluster.Client(client.WithDialer(links.Dial), holdingAppends(appends)).Log(log.Name()), configdb.Config{})
	s.doomed = connect(t, s.doomedEndpoint)
	s.cut = func() {
		for _, endpoint := range cluster.Endpoints() {
			s.undo = append(s.undo, links.Cut(endpoint, false))
		}
	}
	s.holdAppends = func() {
		appends.Lock()
		s.undo = append(s.undo, appends.Unlock)
	}
	t.Cleanup(s.mend)
	return s
}

func (s *lockScene) mend() {
	for _, undo := range s.undo {
		undo()
	}
	s.undo = nil
}

func (s *lockScene) session(c *clientv3.Client, lease clientv3.LeaseID) *concurrency.Session {
	session := must(concurrency.NewSession(c, concurrency.WithLease(lease)))(s.T)
	s.Cleanup(session.Orphan)
	return session
}

func (s *lockScene) lease() clientv3.LeaseID {
	return must(s.healthy.Grant(testContext(s.T), 3600))(s.T).ID
}

// requireHeld mends the faults, and looks for a key once all that the doomed replica had queued has landed.
func (s *lockScene) requireHeld(key string) {
	s.mend()
	c := connect(s.T, s.doomedEndpoint)
	awaitHealth(s.T, c, grpc_health_v1.HealthCheckResponse_SERVING)
	insist(s.T, func(ctx context.Context) (*clientv3.PutResponse, error) { return c.Put(ctx, "other", "") })
	require.Len(s, must(s.healthy.Get(testContext(s.T), key))(s.T).Kvs, 1, "the lock is free, though its holder has not unlocked it")
}

// giveUpAndRetry has a caller wait at the doomed replica, give up during a fault, and take the lock at the other.
func (s *lockScene) giveUpAndRetry(take recipe, fault func(giveUp func())) {
	first, caller := s.lease(), s.lease()
	key := fmt.Sprintf("door/%x", caller)
	require.NoError(s, take(testContext(s.T), s.session(s.healthy, first)))
	attempt, giveUp := context.WithCancel(s.ctx)
	defer giveUp()
	session, gaveUp := s.session(s.doomed, caller), make(chan error, 1)
	go func() { gaveUp <- take(attempt, session) }()
	require.Eventually(s, func() bool {
		resp, err := s.doomed.Get(s.ctx, key)
		return err == nil && resp.Count == 1
	}, testTimeout, time.Millisecond)
	time.Sleep(200 * time.Millisecond)

	fault(giveUp)
	select {
	case <-gaveUp:
	case <-time.After(12 * time.Second): // To wait for the fault to end is fine.
		s.mend()
		<-gaveUp
	}
	must(s.healthy.Revoke(testContext(s.T), first))(s.T)
	require.NoError(s, take(testContext(s.T), s.session(s.healthy, caller)))
	s.requireHeld(key)
}

func TestARecipesCleanUpFreesNoLockAfterACutMends(t *testing.T) {
	for name, take := range map[string]recipe{"mutex": byMutex, "election": byElection} {
		t.Run(name+" after the cut", func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				s := newLockScene(t)
				s.giveUpAndRetry(take, func(giveUp func()) {
					s.cut()
					giveUp()
				})
			})
		})
		t.Run(name+" on its way at the cut", func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				s := newLockScene(t)
				s.giveUpAndRetry(take, func(giveUp func()) {
					s.holdAppends()
					giveUp()
					time.Sleep(time.Second)
					s.cut()
				})
			})
		})
	}
}

func TestARecipesUnlockThatIsGivenUpSparesTheNextLock(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		s := newLockScene(t)
		caller := s.lease()
		mutex := concurrency.NewMutex(s.session(s.healthy, caller), "door")
		require.NoError(t, mutex.Lock(testContext(t)))
		key := mutex.Key()

		s.holdAppends()
		soon, cancel := context.WithTimeout(s.ctx, time.Second)
		defer cancel()
		_, err := pb.NewKVClient(s.doomed.ActiveConnection()).DeleteRange(soon, &pb.DeleteRangeRequest{Key: []byte(key)})
		require.Error(t, err)
		time.Sleep(3 * time.Second) // The replica has seen the call end.
		require.NoError(t, mutex.Unlock(testContext(t)))
		require.NoError(t, mutex.Lock(testContext(t)))
		s.requireHeld(key)
	})
}

func TestARecipesCleanUpFreesNoLockAfterItsConnectionBreaks(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		s := newLockScene(t)
		s.giveUpAndRetry(byMutex, func(giveUp func()) {
			s.holdAppends()
			giveUp()
			time.Sleep(time.Second)
			s.doomed.ActiveConnection().Close()
		})
	})
}

// A laggard connection holds back what is written to it, and lets it go when it is told to.
type laggard struct {
	net.Conn
	mu      sync.Mutex
	holding bool
	held    []byte
}

func (l *laggard) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.holding {
		return l.Conn.Write(p)
	}
	l.held = append(l.held, p...)
	return len(p), nil
}

// take returns what has been held back so far, and says whether to hold back what follows.
func (l *laggard) take(holding bool) (held []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	held, l.held, l.holding = l.held, nil, holding
	return held
}

// The replica reads the delete only after the lock has been taken again, and hears later still that its caller has gone.
func TestAnUnlockThatTheNetworkHoldsUpSparesTheNextLock(t *testing.T) {
	for name, unlock := range map[string]func(context.Context, *grpc.ClientConn, []byte) error{
		"mutex": func(ctx context.Context, conn *grpc.ClientConn, key []byte) error {
			_, err := pb.NewKVClient(conn).DeleteRange(ctx, &pb.DeleteRangeRequest{Key: key})
			return err
		},
		"election": func(ctx context.Context, conn *grpc.ClientConn, key []byte) error {
			deletion := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}}
			_, err := pb.NewKVClient(conn).Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{deletion}})
			return err
		},
		"service": func(ctx context.Context, conn *grpc.ClientConn, key []byte) error {
			_, err := v3lockpb.NewLockClient(conn).Unlock(ctx, &v3lockpb.UnlockRequest{Key: key})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				s := newLockScene(t)
				link := &laggard{Conn: must(bubbletest.Dial(t.Context(), s.doomedEndpoint))(t)}
				conn := must(grpc.NewClient(s.doomedEndpoint, grpc.WithTransportCredentials(insecure.NewCredentials()),
					grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return link, nil })))(t)
				defer conn.Close()
				mutex := concurrency.NewMutex(s.session(s.healthy, s.lease()), "door")
				require.NoError(t, mutex.Lock(testContext(t)))
				key := []byte(mutex.Key())
				must(pb.NewKVClient(conn).Range(testContext(t), &pb.RangeRequest{Key: key}))(t)

				link.take(true)
				call, giveUp := context.WithCancel(s.ctx)
				defer giveUp()
				gaveUp := make(chan error, 1)
				go func() { gaveUp <- unlock(call, conn, key) }()
				var request []byte
				require.Eventually(t, func() bool {
					request = append(request, link.take(true)...)
					return strings.Contains(string(request), string(key))
				}, testTimeout, time.Millisecond)
				giveUp()
				require.Error(t, <-gaveUp)
				require.NoError(t, mutex.Lock(testContext(t)))

				must(link.Conn.Write(request))(t)
				time.Sleep(time.Second)
				must(link.Conn.Write(link.take(false)))(t)
				s.requireHeld(string(key))
			})
		})
	}
}

func TestARecipesUnlockOnItsWaySparesALockThatFindsItsKey(t *testing.T) {
	for name, take := range map[string]recipe{"mutex": byMutex, "election": byElection} {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				s := newLockScene(t)
				caller := s.lease()
				session, key := s.session(s.healthy, caller), fmt.Sprintf("door/%x", caller)
				require.NoError(t, take(testContext(t), session))
				s.holdAppends()
				soon, cancel := context.WithTimeout(s.ctx, time.Second)
				defer cancel()
				_, err := s.doomed.Txn(soon).Then(clientv3.OpDelete(key)).Commit()
				require.Error(t, err)
				require.NoError(t, take(testContext(t), session))
				s.requireHeld(key)
			})
		})
	}
}

func TestABusyKeyThatOnlyLooksLikeALocksIsDeleted(t *testing.T) {
	t.Parallel()
	const key = "orders/1700000000000"
	c := connect(t, serve(t, newLog(t, startCluster(t)), configdb.Config{LogTimeout: testTimeout}))
	ctx, stop := context.WithCancel(testContext(t))
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for range 32 {
		writers.Go(func() {
			for ctx.Err() == nil {
				_, _ = c.Put(ctx, key, "")
			}
		})
	}
	for range 50 {
		must(c.Delete(ctx, key))(t)
	}
}
