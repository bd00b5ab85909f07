package configdb_test

// Waiters and observers on one replica must not hold each other up, however many come and go at once.

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"github.com/switchyard-log/switchyard/configdb"
)

// lockPatience is far more than the grant of a free lock takes.
const lockPatience = 15 * time.Second

// One service holds several locks under one lease, and another waits for each. The first goes away.
func TestEveryWaiterGetsItsLockWhenTheHolderGoes(t *testing.T) {
	t.Parallel()
	c := connect(t, serve(t, newLog(t, startCluster(t)), configdb.Config{}))
	const locks, rounds = 16, 10
	ctx, service := t.Context(), v3lockpb.NewLockClient(c.ActiveConnection())
	holder := must(c.Grant(ctx, 600))(t).ID
	for i := range locks {
		must(service.Lock(ctx, &v3lockpb.LockRequest{Name: fmt.Append(nil, "shard", i), Lease: int64(holder)}))(t)
	}
	for round := range rounds {
		next := must(c.Grant(ctx, 600))(t).ID
		waiting, giveUp := context.WithCancel(ctx)
		defer giveUp()
		var waiters sync.WaitGroup
		var granted atomic.Int64
		for i := range locks {
			waiters.Go(func() {
				if _, err := service.Lock(waiting, &v3lockpb.LockRequest{Name: fmt.Append(nil, "shard", i), Lease: int64(next)}); err == nil {
					granted.Add(1)
				}
			})
		}
		require.Eventually(t, func() bool {
			return must(c.Get(ctx, "shard", clientv3.WithPrefix(), clientv3.WithCountOnly()))(t).Count == 2*locks
		}, testTimeout, time.Millisecond)
		time.Sleep(100 * time.Millisecond) // All of them wait by now.

		must(c.Revoke(ctx, holder))(t)
		timer := time.AfterFunc(lockPatience, giveUp)
		waiters.Wait()
		timer.Stop()
		require.EqualValues(t, locks, granted.Load(), "round %d: locks granted %v after their holder's lease was revoked", round, lockPatience)
		holder = next
	}
}

// Pairs of clients take turns at a lock each. Nothing fails, and nobody gives up.
// Neither this test nor the last is run on etcd, whose own Lock service can deadlock in the same way on a busy machine.
func TestContendedLocksKeepBeingGranted(t *testing.T) {
	t.Parallel()
	c := connect(t, serve(t, newLog(t, startCluster(t)), configdb.Config{}))
	const locks, turns = 16, 200
	ctx, service := t.Context(), v3lockpb.NewLockClient(c.ActiveConnection())
	var clients sync.WaitGroup
	var granted atomic.Int64
	for i := range 2 * locks {
		lease := must(c.Grant(ctx, 600))(t).ID
		clients.Go(func() {
			for range turns {
				patient, cancel := context.WithTimeout(ctx, lockPatience)
				held, err := service.Lock(patient, &v3lockpb.LockRequest{Name: fmt.Append(nil, "door", i/2), Lease: int64(lease)})
				if err == nil {
					granted.Add(1)
					_, err = service.Unlock(patient, &v3lockpb.UnlockRequest{Key: held.Key})
				}
				cancel()
				if err != nil {
					return
				}
			}
		})
	}
	clients.Wait()
	require.EqualValues(t, 2*locks*turns, granted.Load(), "locks granted before the callers had waited for %v", lockPatience)
}

// Observe takes only db-read, and shares that stream.
func TestObserversThatLeaveTogetherStopNoLock(t *testing.T) {
	t.Parallel()
	c := connect(t, serve(t, newLog(t, startCluster(t)), configdb.Config{}))
	ctx, elections, service := t.Context(), v3electionpb.NewElectionClient(c.ActiveConnection()), v3lockpb.NewLockClient(c.ActiveConnection())
	must(elections.Observe(ctx, &v3electionpb.LeaderRequest{Name: []byte("stays")}))(t)
	for range 20 {
		observing, leave := context.WithCancel(ctx)
		for i := range 50 {
			must(elections.Observe(observing, &v3electionpb.LeaderRequest{Name: fmt.Append(nil, "chair", i)}))(t)
		}
		time.Sleep(200 * time.Millisecond)
		leave()
	}

	first, second := must(c.Grant(ctx, 600))(t).ID, must(c.Grant(ctx, 600))(t).ID
	must(service.Lock(ctx, &v3lockpb.LockRequest{Name: []byte("door"), Lease: int64(first)}))(t)
	defer time.AfterFunc(time.Second, func() { c.Revoke(ctx, first) }).Stop()
	patient, cancel := context.WithTimeout(ctx, lockPatience)
	defer cancel()
	_, err := service.Lock(patient, &v3lockpb.LockRequest{Name: []byte("door"), Lease: int64(second)})
	require.NoError(t, err, "a lock that has been free for %v", lockPatience-time.Second)
}

// Such calls borrow each other's puts, and only the call whose put was the last withdraws the key.
func TestWaitersWithOneLeaseThatAllGiveUpLeaveNoKey(t *testing.T) {
	t.Parallel()
	log, config := newLog(t, startCluster(t)), configdb.Config{LogTimeout: testTimeout}
	c := connect(t, serve(t, log, config), serve(t, log, config))
	ctx, service := t.Context(), v3lockpb.NewLockClient(c.ActiveConnection())
	must(service.Lock(ctx, &v3lockpb.LockRequest{Name: []byte("door"), Lease: int64(must(c.Grant(ctx, 600))(t).ID)}))(t)
	for round := range 40 {
		lease := must(c.Grant(ctx, 600))(t).ID
		var waiters sync.WaitGroup
		for i := range 8 {
			waiters.Go(func() {
				soon, cancel := context.WithTimeout(ctx, time.Duration(round*(i+1))*200*time.Microsecond)
				defer cancel()
				_, _ = service.Lock(soon, &v3lockpb.LockRequest{Name: []byte("door"), Lease: int64(lease)})
			})
		}
		waiters.Wait()
	}
	require.Eventually(t, func() bool {
		return must(c.Get(ctx, "door/", clientv3.WithPrefix(), clientv3.WithCountOnly()))(t).Count == 1
	}, testTimeout, 10*time.Millisecond)
}
