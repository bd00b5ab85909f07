package replica_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

// A family is one cluster that passes for each of several, which are restored from one another.
type family struct {
	*database
	nodes   *bubbletest.Cluster
	ignored []string
}

// newFamily has a store with a snapshot of three commands by the cluster "first", and one of six by "lost", whose position it returns.
func newFamily(t *testing.T) (f family, lost uint64) {
	f.nodes = bubbletest.Start(t)
	f.database = newDatabase(t, f.nodes.Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), SingleReplica: true})
	for _, line := range [][]string{{"first"}, {"lost", "first"}} {
		f.passFor(line[0], line[1:]...)
		m := f.start(new(tally))
		m.add(3)
		lost = m.snapshot()
		m.Close()
	}
	return f, lost
}

func (f family) passFor(id string, ancestors ...string) {
	rename := func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, call grpc.UnaryInvoker, opts ...grpc.CallOption) error {
		err := call(ctx, method, request, response, conn, opts...)
		if tail, ok := response.(*api.TailResponse); ok {
			tail.ClusterId, tail.AncestorIds, tail.IgnoredIds = id, ancestors, f.ignored
		}
		return err
	}
	f.config.Log = f.nodes.Client(client.WithDialOptions(grpc.WithChainUnaryInterceptor(rename))).Log(f.config.Log.Name())
}

// restores returns how many commands the snapshot has from which a new replica starts.
func (f family) restores() int {
	f.Helper()
	machine := new(tally)
	f.start(machine).Close()
	return int(machine.restored)
}

func (f family) requireAsks() {
	f.Helper()
	_, err := replica.Start(f.ctx, new(tally), f.config)
	require.ErrorIs(f, err, replica.ErrUnplacedSnapshots)
}

func (f family) place(position uint64, standing replica.Standing) error {
	return replica.PlaceOrigin(f.ctx, f.config.Log, f.config.Snapshots, position, standing)
}

func TestAReplicaAsksAboutTheSnapshotsOfAnUnknownCluster(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f, lost := newFamily(t)
		f.passFor("first")
		require.Equal(t, 3, f.restores(), "a cluster that was never restored has nothing to ask")

		f.passFor("restored", "first")
		f.requireAsks()
		require.ErrorContains(t, f.place(lost+1, replica.Chosen), "no readable snapshot")
		require.NoError(t, f.place(lost, replica.Ignored))
		require.Equal(t, 3, f.restores())
		require.NoError(t, f.place(lost, replica.Chosen))
		require.Equal(t, 6, f.restores())

		f.passFor("restored again", "first", "restored")
		require.Equal(t, 6, f.restores(), "an answer holds for later restores of that cluster")

		f.passFor("sibling", "first")
		f.requireAsks()
		require.NoError(t, f.place(lost, replica.Ignored))
		f.start(new(tally)).snapshot()
		require.ErrorContains(t, f.place(lost, replica.Chosen), "has gone on without")
		require.Len(t, f.snapshotsAfter(0), 3, "no other cluster's snapshot is deleted")
	})
}

func TestAReplicaDoesNotAskAboutAClusterThatTheRestoreIgnored(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f, _ := newFamily(t)
		f.ignored = []string{"lost"}
		f.passFor("restored", "first")
		require.Equal(t, 3, f.restores())
	})
}

func TestAReplicaDoesNotGuessWhichClusterItWasRestoredFrom(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f, lost := newFamily(t)
		require.NoError(t, f.config.Snapshots.Delete(f.ctx, f.snapshotsAfter(0)[0]))
		f.passFor("restored from an archive", "")
		f.requireAsks()
		require.NoError(t, f.place(lost, replica.Chosen))
		require.Equal(t, 6, f.restores())
	})
}

func TestARestoredClustersReplicaDoesNotPassOverAnUnreadableSnapshot(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f, lost := newFamily(t)
		store := badSectorStore{f.config.Snapshots, new(atomic.Value)}
		store.bad.Store(fmt.Sprintf("snapshot-%020d", lost))
		f.config.Snapshots = store
		f.passFor("restored", "first")
		f.requireAsks()
	})
}
