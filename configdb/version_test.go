package configdb_test

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

const refused, opTake, opAttempt, opUpgrade, opStampedTake = 0, 15, 16, 17, 18

// opOfATake takes a lock with a transaction that also names a revision, and returns the operation of its command, or refused.
func opOfATake(t *testing.T, log *client.Log, c *clientv3.Client) byte {
	contents(t, c) // The replica has caught up.
	lease := must(c.Grant(testContext(t), 3600))(t)
	key := fmt.Sprintf("lock/%x", lease.ID)
	var err error
	ops := opsOf(t, log, func() {
		_, err = c.Txn(testContext(t)).If(clientv3.Compare(clientv3.CreateRevision(key), "=", 0)).
			Then(clientv3.OpPut(key, "", clientv3.WithLease(lease.ID)), clientv3.OpGet("key", clientv3.WithRev(lease.Revision))).
			Else(clientv3.OpGet(key)).Commit()
	})
	if err != nil {
		require.ErrorContains(t, err, "switchyard db upgrade")
		require.Empty(t, ops)
		return refused
	}
	require.Len(t, ops, 1)
	return ops[0]
}

// newOlderLog makes a log to which a replica of the last release has appended its first check.
func newOlderLog(t *testing.T, c *client.Client) *client.Log {
	log := newLog(t, c)
	must(log.Append(testContext(t), []byte("\xffSR\x02{}")))(t)
	return log
}

func TestANewDatabaseBeginsAtTheNewestVersionUnlessItsClusterCanGoBack(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		cluster, config := bubbletest.Start(t), configdb.Config{LogTimeout: testTimeout}
		log := newLog(t, cluster.Client())
		require.EqualValues(t, opStampedTake, opOfATake(t, log, connect(t, serve(t, log, config))))

		unconfirmed := grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, opts ...grpc.CallOption) error {
			err := call(ctx, method, req, reply, conn, opts...)
			if identity, ok := reply.(*api.IdentifyResponse); ok {
				identity.ClusterVersion = 1
			}
			return err
		})
		log = newLog(t, cluster.Client(client.WithDialOptions(unconfirmed)))
		require.EqualValues(t, refused, opOfATake(t, log, connect(t, serve(t, log, config))))
	})
}

func TestNewCommandsWaitForTheVersionWhichASnapshotKeeps(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		log, dir := newOlderLog(t, bubbletest.Start(t).Client()), t.TempDir()
		config := configdb.Config{LogTimeout: testTimeout}
		c := connect(t, serve(t, log, config))
		require.EqualValues(t, refused, opOfATake(t, log, c))
		require.NoError(t, configdb.Upgrade(testContext(t), log))
		require.EqualValues(t, opStampedTake, opOfATake(t, log, c))

		config.Replica = replica.Config{Snapshots: blob.Directory(dir), SnapshotBytes: 1, ReportInterval: 50 * time.Millisecond}
		writer, _ := serveDB(t, log, config)
		require.Eventually(t, func() bool { return len(must(filepath.Glob(filepath.Join(dir, "snapshot-*")))(t)) > 0 }, testTimeout, time.Millisecond)
		writer.Close()
		restored, endpoint := serveDB(t, log, config)
		require.Equal(t, 1, restored.Status().Restores)
		require.EqualValues(t, opStampedTake, opOfATake(t, log, connect(t, endpoint)))
	})
}

func TestAReplicaRaisesTheVersionAgainIfThatEntryIsLeftOut(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, log := testContext(t), newLog(t, bubbletest.Start(t).Client())
		require.NoError(t, configdb.Upgrade(ctx, log))
		c := connect(t, serve(t, log, configdb.Config{LogTimeout: testTimeout}))
		contents(t, c)
		consentToAll(t, log)
		correction := must(replica.Skip(ctx, log, 0, 1))(t)
		for e, err := range log.Read(ctx, client.From(correction), client.Follow()) {
			if require.NoError(t, err); bytes.HasPrefix(e.Data, []byte("\xffSR\x01")) && e.Data[20] == opUpgrade {
				break
			}
		}
		require.EqualValues(t, opStampedTake, opOfATake(t, log, c))
	})
}

func TestAReplicaStopsAtAVersionThatItDoesNotKnow(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		log := newLog(t, bubbletest.Start(t).Client())
		must(replica.Submit(testContext(t), log, []byte{opUpgrade, configdb.Version + 1, 0, 0, 0, 0, 0, 0, 0}))(t)
		_, err := configdb.Start(testContext(t), configdb.Config{Replica: replica.Config{Log: log}})
		require.ErrorContains(t, err, "needs a newer version")
	})
}
