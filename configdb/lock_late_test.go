package configdb_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
)

// giveUpLock leaves a Lock's put on its way at the doomed replica, whose appends must be held.
func (s *lockScene) giveUpLock(req *v3lockpb.LockRequest) {
	soon, cancel := context.WithTimeout(s.ctx, 500*time.Millisecond)
	defer cancel()
	_, err := v3lockpb.NewLockClient(s.doomed.ActiveConnection()).Lock(soon, req)
	require.Error(s, err)
}

// settle mends the faults, and leaves time for what the doomed replica had queued, and for what that sets off.
func (s *lockScene) settle() {
	s.mend()
	for range 3 {
		insist(s.T, func(ctx context.Context) (*clientv3.PutResponse, error) { return s.doomed.Put(ctx, "other", "") })
	}
	time.Sleep(100 * time.Millisecond) // Those puts take less simulated time than a call needs to queue again.
}

func TestLockCallsThatLandAfterTheUnlockLeaveTheLockFree(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		s := newLockScene(t)
		locks, req := v3lockpb.NewLockClient(s.healthy.ActiveConnection()), &v3lockpb.LockRequest{Name: []byte("door"), Lease: int64(s.lease())}
		s.holdAppends()
		s.giveUpLock(req)
		s.giveUpLock(req)
		held := must(locks.Lock(testContext(t), req))(t)
		must(locks.Unlock(testContext(t), &v3lockpb.UnlockRequest{Key: held.Key}))(t)
		s.settle()
		must(locks.Lock(testContext(t), &v3lockpb.LockRequest{Name: req.Name, Lease: int64(s.lease())}))(t)
	})
}

func TestALockCallThatLandsLateLeavesItsRetryInTheQueue(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		s := newLockScene(t)
		locks, req := v3lockpb.NewLockClient(s.healthy.ActiveConnection()), &v3lockpb.LockRequest{Name: []byte("door"), Lease: int64(s.lease())}
		held := must(locks.Lock(testContext(t), &v3lockpb.LockRequest{Name: req.Name, Lease: int64(s.lease())}))(t)
		s.holdAppends()
		s.giveUpLock(req)
		ctx, retried := testContext(t), make(chan error, 1)
		go func() {
			_, err := locks.Lock(ctx, req)
			retried <- err
		}()
		require.Eventually(t, func() bool {
			resp, err := s.healthy.Get(ctx, fmt.Sprintf("door/%x#", req.Lease), clientv3.WithPrefix())
			return err == nil && resp.Count == 1
		}, testTimeout, time.Millisecond)
		s.settle()
		must(locks.Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key}))(t)
		require.NoError(t, <-retried)
	})
}

// wait starts a Lock call, and returns once it has put its key, for that time in all.
func (s *lockScene) wait(ctx context.Context, at *clientv3.Client, req *v3lockpb.LockRequest, version int64) <-chan error {
	ended := make(chan error, 1)
	go func() {
		_, err := v3lockpb.NewLockClient(at.ActiveConnection()).Lock(ctx, req)
		ended <- err
	}()
	require.Eventually(s, func() bool {
		resp, err := s.healthy.Get(s.ctx, fmt.Sprintf("door/%x#", req.Lease), clientv3.WithPrefix())
		return err == nil && resp.Count == 1 && resp.Kvs[0].Version == version
	}, testTimeout, time.Millisecond)
	return ended
}

// Two calls wait with one lease. The second is given up, and its withdrawal lands once the key is at the head of the queue.
func TestALateWithdrawalFreesTheLockUnlessItWasGranted(t *testing.T) {
	for name, granted := range map[string]bool{"both are given up": false, "the first is granted": true} {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				s := newLockScene(t)
				locks, req := v3lockpb.NewLockClient(s.healthy.ActiveConnection()), &v3lockpb.LockRequest{Name: []byte("door"), Lease: int64(s.lease())}
				rival := &v3lockpb.LockRequest{Name: req.Name, Lease: int64(s.lease())}
				held := must(locks.Lock(testContext(t), rival))(t)
				attempt, giveUp := context.WithCancel(s.ctx)
				defer giveUp()
				ctx, at := attempt, s.doomed
				if granted {
					ctx, at = testContext(t), s.healthy
				}
				first := s.wait(ctx, at, req, 1)
				second := s.wait(attempt, s.doomed, req, 2)
				s.holdAppends()
				giveUp()
				require.Error(t, <-second)
				time.Sleep(time.Second) // The replica has seen the calls end.
				must(locks.Unlock(testContext(t), &v3lockpb.UnlockRequest{Key: held.Key}))(t)
				require.Equal(t, granted, <-first == nil)
				s.settle()
				if granted {
					require.Len(t, must(s.healthy.Get(testContext(t), "door/", clientv3.WithPrefix()))(t).Kvs, 1, "the lock is free, though its holder has not unlocked it")
				} else {
					must(locks.Lock(testContext(t), rival))(t)
				}
			})
		})
	}
}

func TestAHoldersSecondLockCallThatIsGivenUpFreesNothing(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		s := newLockScene(t)
		req := &v3lockpb.LockRequest{Name: []byte("door"), Lease: int64(s.lease())}
		held := must(v3lockpb.NewLockClient(s.healthy.ActiveConnection()).Lock(testContext(t), req))(t)
		s.holdAppends()
		s.giveUpLock(req)
		s.settle()
		s.requireHeld(string(held.Key))
	})
}

// The recipes do not clean up after their first transaction.
func TestARecipesLockThatLandsAfterTheUnlockLeavesTheLockFree(t *testing.T) {
	for name, take := range map[string]recipe{"mutex": byMutex, "election": byElection} {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				s := newLockScene(t)
				caller := s.lease()
				key, doomed := fmt.Sprintf("door/%x", caller), s.session(s.doomed, caller)
				s.holdAppends()
				for range 2 {
					soon, cancel := context.WithTimeout(s.ctx, 500*time.Millisecond)
					require.Error(t, take(soon, doomed))
					cancel()
				}
				require.NoError(t, take(testContext(t), s.session(s.healthy, caller)))
				must(s.healthy.Delete(testContext(t), key))(t)
				if name == "election" { // That removes every trace of the key.
					must(s.healthy.Compact(testContext(t), must(s.healthy.Put(testContext(t), "other", ""))(t).Header.Revision))(t)
				}
				s.settle()
				require.Empty(t, must(s.healthy.Get(testContext(t), key))(t).Kvs, "nobody holds the lock, and nobody can get it")
			})
		})
	}
}

// The retry's put is void, since that of the call before it lands first. It waits on that one, which is then withdrawn.
func TestALockCallThatBorrowsAWithdrawnPutQueuesAgain(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		s := newLockScene(t)
		locks, req := v3lockpb.NewLockClient(s.healthy.ActiveConnection()), &v3lockpb.LockRequest{Name: []byte("door"), Lease: int64(s.lease())}
		held := must(locks.Lock(testContext(t), &v3lockpb.LockRequest{Name: req.Name, Lease: int64(s.lease())}))(t)
		s.holdAppends()
		s.giveUpLock(req)
		ctx, retried := testContext(t), make(chan error, 1)
		go func() {
			_, err := v3lockpb.NewLockClient(s.doomed.ActiveConnection()).Lock(ctx, req)
			retried <- err
		}()
		time.Sleep(500 * time.Millisecond) // Its put is on its way too.
		s.settle()
		require.Empty(t, retried, "another holds the lock")
		must(locks.Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key}))(t)
		require.NoError(t, <-retried)
		s.settle()
		require.EqualValues(t, 1, must(s.healthy.Get(ctx, "door/", clientv3.WithPrefix()))(t).Count)
	})
}
