package configdb_test

// A replica that is cut off sends its callers' writes when the link mends. None of them may take a lock
// from a session that has been granted it elsewhere meanwhile.

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/internal/harness/partition"
)

// severable returns a client of a log, and a way to cut all its links in both directions.
func severable(cluster *bubbletest.Cluster, name string) (_ *client.Log, cut func() (mend func())) {
	links := &partition.ClientLinks{Connect: bubbletest.Dial}
	return cluster.Client(client.WithDialer(links.Dial)).Log(name), func() func() {
		var heals []func()
		for _, endpoint := range cluster.Endpoints() {
			heals = append(heals, links.Cut(endpoint, false))
		}
		return sync.OnceFunc(func() {
			for _, heal := range heals {
				heal()
			}
		})
	}
}

func TestALockHasOneHolderAfterACutMends(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, cluster := testContext(t), bubbletest.Start(t)
		log := newLog(t, cluster.Client())
		fragile, cut := severable(cluster, log.Name())
		healthy, doomed := connect(t, serve(t, log, configdb.Config{})), connect(t, serve(t, fragile, configdb.Config{}))
		lock := func(ctx context.Context, at *clientv3.Client, lease clientv3.LeaseID) (*v3lockpb.LockResponse, error) {
			return v3lockpb.NewLockClient(at.ActiveConnection()).Lock(ctx, &v3lockpb.LockRequest{Name: []byte("door"), Lease: int64(lease)})
		}
		first, caller, rival := must(healthy.Grant(ctx, 600))(t).ID, must(healthy.Grant(ctx, 600))(t).ID, must(healthy.Grant(ctx, 600))(t).ID
		must(lock(ctx, healthy, first))(t)

		// A caller waits at a replica that is then cut off. Its call times out, and it calls another replica.
		attempt, giveUp := context.WithCancel(ctx)
		defer giveUp()
		gaveUp := make(chan error)
		go func() {
			_, err := lock(attempt, doomed, caller)
			gaveUp <- err
		}()
		require.Eventually(t, func() bool {
			return must(doomed.Get(ctx, fmt.Sprintf("door/%x#", caller), clientv3.WithPrefix()))(t).Count == 1
		}, testTimeout, time.Millisecond)
		time.Sleep(200 * time.Millisecond)
		mend := cut()
		defer mend()
		giveUp()
		require.Error(t, <-gaveUp)
		time.Sleep(20 * time.Second) // Nothing that it asked for can still be under way in etcd, whose requests last 7 s.
		ctx = testContext(t)         // That wait is the test's own.

		must(healthy.Revoke(ctx, first))(t)
		must(lock(ctx, healthy, caller))(t)

		// The caller holds the lock, has a lease of ten minutes, and never unlocks.
		mend()
		awaitHealth(t, doomed, grpc_health_v1.HealthCheckResponse_SERVING)
		soon, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		_, err := lock(soon, healthy, rival)
		require.Positive(t, must(healthy.TimeToLive(ctx, caller))(t).TTL)
		require.Error(t, err, "the second caller has been granted the lock that the first holds")
	})
}

// The replica sends the put of the caller's key only once the caller has gone, and must then tell whether the key is its own to withdraw.
func TestALockCallThatLandsLateNeitherFreesNorBlocksALock(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, s := testContext(t), newLockScene(t)
		healthy, doomed := s.healthy, s.doomed
		caller := int64(must(healthy.Grant(ctx, 600))(t).ID)
		withdrawals := healthy.Watch(ctx, "left/", clientv3.WithPrefix(), clientv3.WithRev(2), clientv3.WithFilterPut())

		s.holdAppends() // A replica that is cut off gets no further than its tail check.
		for _, name := range []string{"held", "left"} {
			soon, cancel := context.WithTimeout(ctx, 3*time.Second)
			_, err := v3lockpb.NewLockClient(doomed.ActiveConnection()).Lock(soon, &v3lockpb.LockRequest{Name: []byte(name), Lease: caller})
			cancel()
			require.Error(t, err)
		}
		held := must(v3lockpb.NewLockClient(healthy.ActiveConnection()).Lock(ctx, &v3lockpb.LockRequest{Name: []byte("held"), Lease: caller}))(t)
		time.Sleep(3 * time.Second) // The replica has seen both calls end.
		s.mend()
		require.NotEmpty(t, (<-withdrawals).Events, "the key of a call that was given up still blocks its lock")
		must(doomed.Put(ctx, "other", "this follows all that the replica had queued"))(t)
		require.Len(t, must(doomed.Get(ctx, string(held.Key)))(t).Kvs, 1)
	})
}

func TestAnUnlockThatIsGivenUpSparesTheNextLock(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, cluster := testContext(t), bubbletest.Start(t)
		log := newLog(t, cluster.Client())
		fragile, cut := severable(cluster, log.Name())
		healthy, doomed := connect(t, serve(t, log, configdb.Config{})), connect(t, serve(t, fragile, configdb.Config{LogTimeout: testTimeout}))
		locks, request := v3lockpb.NewLockClient(healthy.ActiveConnection()), &v3lockpb.LockRequest{Name: []byte("door"), Lease: int64(must(healthy.Grant(ctx, 600))(t).ID)}
		key := must(locks.Lock(ctx, request))(t).Key

		mend := cut()
		defer mend()
		soon, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, err := v3lockpb.NewLockClient(doomed.ActiveConnection()).Unlock(soon, &v3lockpb.UnlockRequest{Key: key})
		require.Error(t, err)
		must(locks.Unlock(ctx, &v3lockpb.UnlockRequest{Key: key}))(t)
		key = must(locks.Lock(ctx, request))(t).Key
		time.Sleep(3 * time.Second) // The replica has seen the call end.
		mend()
		must(doomed.Put(ctx, "other", "this follows all that the replica had queued"))(t)
		require.Len(t, must(healthy.Get(ctx, string(key)))(t).Kvs, 1)
	})
}

// docs/configdb.md: "Calls and streams made WithRequireLeader fail with ErrNoLeader. Other watches end with Unavailable."
func TestAnObserverOfAnElectionHearsThatItsReplicaIsCutOff(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, cluster := testContext(t), bubbletest.Start(t)
		log := newLog(t, cluster.Client())
		fragile, cut := severable(cluster, log.Name())
		healthy, doomed := connect(t, serve(t, log, configdb.Config{})), connect(t, serve(t, fragile, configdb.Config{LogTimeout: time.Second}))
		campaign := func(value string) clientv3.LeaseID {
			lease := must(healthy.Grant(ctx, 600))(t).ID
			must(v3electionpb.NewElectionClient(healthy.ActiveConnection()).Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte("chair"), Lease: int64(lease), Value: []byte(value)}))(t)
			return lease
		}
		observe := func(ctx context.Context) <-chan error {
			news := must(v3electionpb.NewElectionClient(doomed.ActiveConnection()).Observe(ctx, &v3electionpb.LeaderRequest{Name: []byte("chair")}))(t)
			require.Equal(t, "old", string(must(news.Recv())(t).Kv.Value))
			time.Sleep(100 * time.Millisecond)
			ended := make(chan error, 1)
			go func() {
				_, err := news.Recv()
				ended <- err
			}()
			return ended
		}
		old := campaign("old")
		observe(ctx)
		strict := observe(clientv3.WithRequireLeader(ctx))

		defer cut()()
		must(healthy.Revoke(ctx, old))(t)
		campaign("new")
		awaitHealth(t, doomed, grpc_health_v1.HealthCheckResponse_NOT_SERVING)
		select {
		case err := <-strict:
			require.ErrorIs(t, rpctypes.Error(err), rpctypes.ErrNoLeader)
		case <-time.After(10 * time.Second):
			t.Fatal("ten times the LogTimeout after its replica knew that it was cut off, an observer that requires a leader still takes the old one for the leader")
		}
	})
}
