package configdb_test

// A proxy may deliver a request at any time after its caller has given up, and the replica cannot tell.
// To the replica that is a plain call, and so it is in these tests.

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
)

// A locker takes the lock "door". It returns the key, and a way to send the request that unlocks it.
type locker func(*testing.T, *concurrency.Session) (key string, unlock func())

func byLockService(t *testing.T, s *concurrency.Session) (string, func()) {
	locks := v3lockpb.NewLockClient(s.Client().ActiveConnection())
	held := must(locks.Lock(testContext(t), &v3lockpb.LockRequest{Name: []byte("door"), Lease: int64(s.Lease())}))(t)
	return string(held.Key), func() { must(locks.Unlock(testContext(t), &v3lockpb.UnlockRequest{Key: held.Key}))(t) }
}

func byElectionService(t *testing.T, s *concurrency.Session) (string, func()) {
	elections := v3electionpb.NewElectionClient(s.Client().ActiveConnection())
	won := must(elections.Campaign(testContext(t), &v3electionpb.CampaignRequest{Name: []byte("door"), Lease: int64(s.Lease())}))(t)
	return string(won.Leader.Key), func() { must(elections.Resign(testContext(t), &v3electionpb.ResignRequest{Leader: won.Leader}))(t) }
}

func byMutexRecipe(t *testing.T, s *concurrency.Session) (string, func()) {
	mutex := concurrency.NewMutex(s, "door")
	require.NoError(t, mutex.Lock(testContext(t)))
	return mutex.Key(), func() { must(s.Client().Delete(testContext(t), mutex.Key()))(t) }
}

func newSession(t *testing.T, endpoint string) *concurrency.Session {
	s := must(concurrency.NewSession(connect(t, endpoint), concurrency.WithTTL(3600)))(t)
	t.Cleanup(s.Orphan)
	return s
}

// holds asks as etcd's documents say that a holder should.
func holds(t *testing.T, s *concurrency.Session, key string) bool {
	return must(s.Client().Txn(testContext(t)).If(clientv3.Compare(clientv3.CreateRevision(key), ">", 0)).Commit())(t).Succeeded
}

// heldAfterALateUnlock has a proxy hold an unlock until the lock has been taken again. The caller may have repeated the unlock meanwhile.
func heldAfterALateUnlock(t *testing.T, endpoint string, take locker, repeated bool) bool {
	s := newSession(t, endpoint)
	defer s.Close()
	_, unlock := take(t, s)
	if repeated {
		unlock()
	}
	key, _ := take(t, s)
	require.True(t, holds(t, s, key))
	unlock()
	return holds(t, s, key)
}

func TestALateCopyOfAnUnlockSparesTheNextLock(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		endpoint := serve(t, newLog(t, bubbletest.Start(t).Client()), configdb.Config{LogTimeout: testTimeout})
		require.True(t, heldAfterALateUnlock(t, endpoint, byLockService, true), "the Lock service")
		require.True(t, heldAfterALateUnlock(t, endpoint, byElectionService, true), "the Election service")
	})
}

// A write that was never answered may land at any later time. These requests are also those of a caller that
// locks and unlocks twice, or of the one in the next test, so every server must free the lock.
func TestAnUnansweredUnlockThatLandsLateFreesTheLockAsInEtcd(t *testing.T) {
	t.Parallel()
	for name, endpoint := range map[string]string{"etcd": startEtcd(t), "the database": serve(t, newLog(t, startCluster(t)), configdb.Config{LogTimeout: testTimeout})} {
		require.False(t, heldAfterALateUnlock(t, endpoint, byMutexRecipe, true), "%s, after a recipe's unlock", name)
		require.False(t, heldAfterALateUnlock(t, endpoint, byLockService, false), "%s, after an Unlock that was not repeated", name)
	}
}

// etcd's API: "Calls to Lock with the same lease will be treated as a single acquisition".
func TestLockingTwiceWithOneLeaseIsOneGrant(t *testing.T) {
	t.Parallel()
	for _, endpoint := range []string{startEtcd(t), serve(t, newLog(t, startCluster(t)), configdb.Config{LogTimeout: testTimeout})} {
		s := newSession(t, endpoint)
		for _, takes := range [][2]locker{{byLockService, byLockService}, {byElectionService, byElectionService}, {byMutexRecipe, byLockService}} {
			first, unlock := takes[0](t, s)
			second, _ := takes[1](t, s)
			require.Equal(t, first, second)
			require.True(t, holds(t, s, first))
			unlock()
			require.False(t, holds(t, s, second))
		}
	}
}
