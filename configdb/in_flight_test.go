package configdb_test

// What happens between the making of a command and its entry.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
)

// A flight has two replicas. The slow one's append of a command with the word "delayed" waits until it may land.
type flight struct {
	*testing.T
	log            *client.Log
	quick, slow    *clientv3.Client
	leave, land    func()
	left, released chan struct{}
}

type flightStream struct {
	grpc.ClientStream
	*flight
}

func (s flightStream) SendMsg(m any) error {
	if data, _ := m.(mem.BufferSlice); bytes.Contains(data.Materialize(), []byte("delayed")) {
		s.leave()
		<-s.released
	}
	return s.ClientStream.SendMsg(m)
}

func newFlight(t *testing.T) *flight {
	cluster, config := bubbletest.Start(t), configdb.Config{LogTimeout: testTimeout}
	f := &flight{T: t, log: newOlderLog(t, cluster.Client()), left: make(chan struct{}), released: make(chan struct{})}
	f.leave, f.land = sync.OnceFunc(func() { close(f.left) }), sync.OnceFunc(func() { close(f.released) })
	delay := grpc.WithChainStreamInterceptor(func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, opts ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := open(ctx, desc, conn, method, opts...)
		if err == nil && strings.Contains(method, "Append") {
			stream = flightStream{stream, f}
		}
		return stream, err
	})
	f.quick = connect(t, serve(t, f.log, config))
	f.slow = connect(t, serve(t, cluster.Client(client.WithDialOptions(delay)).Log(f.log.Name()), config))
	t.Cleanup(f.land)
	return f
}

// start returns once a call's command is on its way. Its result waits for the call to end.
func (f *flight) start(call func() error) (wait func() error) {
	contents(f.T, f.slow) // It has caught up.
	ended := make(chan error, 1)
	go func() { ended <- call() }()
	select {
	case <-f.left:
	case err := <-ended:
		f.Fatalf("the call ended with %v before its command was on its way", err)
	}
	return func() error { return <-ended }
}

// txn starts a transaction that puts a key. Its result lets it land.
func (f *flight) txn(conditions []clientv3.Cmp, reads ...clientv3.Op) (land func() error) {
	txn := f.slow.Txn(testContext(f.T)).If(conditions...).Then(append(reads, clientv3.OpPut("delayed", ""))...)
	wait := f.start(func() error {
		resp, err := txn.Commit()
		if err == nil && !resp.Succeeded {
			return errors.New("its comparison failed")
		}
		return err
	})
	return func() error {
		f.land()
		return wait()
	}
}

func (f *flight) requireUnchangedBy(skip func()) {
	before := contents(f.T, f.quick)
	skip()
	require.Equal(f, before, contents(f.T, f.quick))
}

func TestASkipRevivesNoTransactionWhoseReadWasCompactedOnItsWay(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFlight(t)
		skip := shiftLater(t, f.log, f.quick, shifts["down"])
		revision := must(f.quick.Put(testContext(t), "key", "first"))(t).Header.Revision
		land := f.txn(nil, clientv3.OpGet("key", clientv3.WithRev(revision)))
		must(f.quick.Compact(testContext(t), must(f.quick.Put(testContext(t), "key", "second"))(t).Header.Revision))(t)
		require.ErrorIs(t, land(), rpctypes.ErrCompacted)
		f.requireUnchangedBy(skip)
	})
}

func TestASkipUndoesNoTransactionWhoseManyFailingKeysWereDeletedOnItsWay(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFlight(t)
		skip := shiftLater(t, f.log, f.quick, shifts["down"])
		revision := must(f.quick.Put(testContext(t), "key", ""))(t).Header.Revision
		for i := range 3 {
			var puts []clientv3.Op
			for j := range 85 {
				puts = append(puts, clientv3.OpPut(fmt.Sprint("key/", i, j), ""))
			}
			must(f.quick.Txn(testContext(t)).Then(puts...).Commit())(t)
		}
		land := f.txn([]clientv3.Cmp{clientv3.Compare(clientv3.ModRevision("key").WithPrefix(), "<", revision+1)})
		must(f.quick.Delete(testContext(t), "key/", clientv3.WithPrefix()))(t)
		require.NoError(t, land())
		f.requireUnchangedBy(skip)
	})
}

func TestASkipUndoesNoTransactionThatNamedARevisionYetToCome(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFlight(t)
		revision := must(f.quick.Put(testContext(t), "key", "first"))(t).Header.Revision
		land := f.txn([]clientv3.Cmp{clientv3.Compare(clientv3.ModRevision("key"), "=", revision+2)})
		skip := shiftLater(t, f.log, f.quick, shifts["down"])
		must(f.quick.Put(testContext(t), "key", "second"))(t)
		require.NoError(t, land())
		f.requireUnchangedBy(skip)
	})
}

// The caller gives up a recipe's campaign, and with the same lease campaigns and resigns through the service.
func TestARecipesCampaignThatLandsAfterTheServicesResignLeavesNoLeader(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFlight(t)
		lease := must(f.quick.Grant(testContext(t), 3600))(t).ID
		session := func(c *clientv3.Client) *concurrency.Session {
			s := must(concurrency.NewSession(c, concurrency.WithLease(lease)))(t)
			t.Cleanup(s.Orphan)
			return s
		}
		election := concurrency.NewElection(session(f.slow), "door")
		attempt, giveUp := context.WithCancel(testContext(t))
		defer giveUp()
		wait := f.start(func() error { return election.Campaign(attempt, "delayed") })
		giveUp()
		require.Error(t, wait())
		key, resign := byElectionService(t, session(f.quick))
		resign()
		f.land()
		must(f.slow.Put(testContext(t), "other", ""))(t) // That lands behind it.
		require.Empty(t, must(f.quick.Get(testContext(t), key))(t).Kvs, "the leader has resigned")
	})
}

// The caller gives up a recipe's campaign. With the same lease it wins and resigns after an older replica has reported.
func TestARecipesCampaignThatLandsAfterAResignDuringAnUpgradeLeavesNoLeader(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFlight(t)
		lease := must(f.quick.Grant(testContext(t), 3600))(t).ID
		election := func(c *clientv3.Client) *concurrency.Election {
			s := must(concurrency.NewSession(c, concurrency.WithLease(lease)))(t)
			t.Cleanup(s.Orphan)
			return concurrency.NewElection(s, "door")
		}
		late, prompt := election(f.slow), election(f.quick)
		attempt, giveUp := context.WithCancel(testContext(t))
		defer giveUp()
		wait := f.start(func() error { return late.Campaign(attempt, "delayed") })
		giveUp()
		require.Error(t, wait())

		must(f.log.Append(testContext(t), []byte("\xffSR\x03"+`{"Name": "older"}`)))(t)
		contents(t, f.quick) // It has read that report.
		require.NoError(t, prompt.Campaign(testContext(t), "prompt"))
		key := prompt.Key()
		require.NoError(t, prompt.Resign(testContext(t)))
		f.land()
		must(f.slow.Put(testContext(t), "other", ""))(t) // That lands behind it.
		require.Empty(t, must(f.quick.Get(testContext(t), key))(t).Kvs, "the leader has resigned")
	})
}

// A report from a replica that knows no takes does not make the others send plain transactions.
func TestARecipesCampaignThatWasSentBesideAnOlderReplicaLeavesNoLeader(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFlight(t)
		must(f.log.Append(testContext(t), []byte("\xffSR\x03"+`{"Name": "older"}`)))(t)
		lease := must(f.quick.Grant(testContext(t), 3600))(t).ID
		session := func(c *clientv3.Client) *concurrency.Session {
			s := must(concurrency.NewSession(c, concurrency.WithLease(lease)))(t)
			t.Cleanup(s.Orphan)
			return s
		}
		election := concurrency.NewElection(session(f.slow), "door")
		attempt, giveUp := context.WithCancel(testContext(t))
		defer giveUp()
		wait := f.start(func() error { return election.Campaign(attempt, "delayed") })
		giveUp()
		require.Error(t, wait())
		key, unlock := byMutexRecipe(t, session(f.quick))
		unlock()
		f.land()
		must(f.slow.Put(testContext(t), "other", ""))(t) // That lands behind it.
		require.Empty(t, must(f.quick.Get(testContext(t), key))(t).Kvs, "the leader has resigned")
	})
}
