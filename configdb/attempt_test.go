package configdb_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/internal/harness/randtest"
	"github.com/switchyard-log/switchyard/replica"
)

// The replay runs the first attempt, since the put that made it void is left out.
func TestASkipOfWhatMadeAnAttemptVoidAppliesItsTransactionOnce(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFlight(t)
		revision := must(f.quick.Put(testContext(t), "other", ""))(t).Header.Revision
		land := f.txn([]clientv3.Cmp{clientv3.Compare(clientv3.ModRevision("shift0"), "<", revision+5)})
		skip := shiftLater(t, f.log, f.quick, shifts["down"])
		require.NoError(t, land())
		require.Contains(t, contents(t, f.quick), "delayed=, version 1")
		f.requireUnchangedBy(skip)
	})
}

func TestASkipUndoesNoTransactionThatReadARevisionYetToCome(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFlight(t)
		skip := shiftLater(t, f.log, f.quick, shifts["down"])
		revision := must(f.quick.Put(testContext(t), "key", "first"))(t).Header.Revision
		land := f.txn(nil, clientv3.OpGet("key", clientv3.WithRev(revision+1)))
		must(f.quick.Put(testContext(t), "key", "second"))(t)
		require.NoError(t, land())
		f.requireUnchangedBy(skip)
	})
}

func TestASkipBehindACompactionRevivesNoTransactionThatWasOnItsWay(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFlight(t)
		revision := must(f.quick.Put(testContext(t), "key", "first"))(t).Header.Revision
		land := f.txn(nil, clientv3.OpGet("key", clientv3.WithRev(revision)))
		must(f.quick.Compact(testContext(t), must(f.quick.Put(testContext(t), "key", "second"))(t).Header.Revision))(t)
		skip := shiftLater(t, f.log, f.quick, shifts["down"])
		require.ErrorIs(t, land(), rpctypes.ErrCompacted)
		f.requireUnchangedBy(skip)
	})
}

// In the replay the revisions are higher, so the compaction that failed would not.
func TestASkipUndoesNoTransactionWhoseReadWasSparedByCompactions(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFlight(t)
		skip := shiftLater(t, f.log, f.quick, shifts["up"])
		revision := must(f.quick.Put(testContext(t), "key", "first"))(t).Header.Revision
		land := f.txn(nil, clientv3.OpGet("key", clientv3.WithRev(revision)))
		must(f.quick.Compact(testContext(t), revision))(t)
		_, err := f.quick.Compact(testContext(t), revision+1)
		require.ErrorIs(t, err, rpctypes.ErrFutureRev)
		require.NoError(t, land())
		f.requireUnchangedBy(skip)
	})
}

// etcd's software transactional memory makes this comparison if it has read nothing.
func TestAComparisonWithARevisionOutOfReachNeedsOneAttempt(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFlight(t)
		must(f.quick.Put(testContext(t), "key", "first"))(t)
		land := f.txn([]clientv3.Cmp{clientv3.Compare(clientv3.ModRevision("key"), "<", int64(math.MaxInt64))})
		must(f.quick.Put(testContext(t), "key", "second"))(t)
		require.Equal(t, []byte{16}, opsOf(t, f.log, func() { require.NoError(t, land()) }))
	})
}

// Each transaction notes its outcome in a key of its own, whose version counts how often it was applied.
func TestSkipsAmidContendingAttemptsChangeNoOutcome(t *testing.T) {
	t.Parallel()
	log, config := newLog(t, startCluster(t)), configdb.Config{LogTimeout: testTimeout}
	clients := []*clientv3.Client{connect(t, serve(t, log, config)), connect(t, serve(t, log, config))}
	skipEarlier := shiftLater(t, log, clients[0], [3][]clientv3.Op{nil, {clientv3.OpPut("shifted", "")}, nil})
	var writers sync.WaitGroup
	for i := range 6 {
		writers.Go(func() {
			for round := range 25 {
				contend(t, clients[i%2], fmt.Sprint("outcome", i, "-", round))
			}
		})
	}
	for range 20 {
		must(clients[0].Put(testContext(t), "shift0", ""))(t)
	}
	writers.Wait()
	skipAmid := func() {
		for e, err := range log.Read(testContext(t)) {
			if require.NoError(t, err); bytes.Contains(e.Data, []byte("shift0")) {
				must(replica.Skip(testContext(t), log, e.Position, e.Position+1))(t)
			}
		}
	}
	for _, skip := range []func(){skipAmid, skipEarlier} {
		before := contents(t, clients[0])
		skip()
		require.Equal(t, before, contents(t, clients[0]))
		require.Equal(t, before, contents(t, clients[1]))
	}
}

// contend compares or reads a revision near the present one, and may compact.
func contend(t *testing.T, c *clientv3.Client, outcome string) {
	ctx, key := testContext(t), fmt.Sprint("key", randtest.N(3))
	seen, err := c.Get(ctx, key)
	if !assert.NoError(t, err) {
		return
	}
	near := func() int64 { return max(1, seen.Header.Revision-2+randtest.N[int64](10)) }
	target := []func(string) clientv3.Cmp{clientv3.ModRevision, clientv3.CreateRevision}[randtest.N(2)](key)
	if randtest.N(3) == 0 {
		target = clientv3.ModRevision("key").WithPrefix()
	}
	then := []clientv3.Op{clientv3.OpPut(outcome, "held"), []clientv3.Op{clientv3.OpPut(key, outcome), clientv3.OpDelete(key)}[randtest.N(2)]}
	if randtest.N(2) == 0 {
		then = append(then, clientv3.OpGet(key, clientv3.WithRev(near())))
	}
	refused := func(err error) bool {
		return errors.Is(err, rpctypes.ErrCompacted) || errors.Is(err, rpctypes.ErrFutureRev)
	}
	resp, err := c.Txn(ctx).If(clientv3.Compare(target, []string{"=", "!=", "<", ">"}[randtest.N(4)], near())).Then(then...).Else(clientv3.OpPut(outcome, "failed")).Commit()
	noted, lookErr := c.Get(ctx, outcome)
	switch {
	case !assert.NoError(t, lookErr):
	case refused(err):
		assert.Empty(t, noted.Kvs)
	case assert.NoError(t, err) && assert.Len(t, noted.Kvs, 1):
		assert.EqualValues(t, 1, noted.Kvs[0].Version)
		assert.Equal(t, resp.Succeeded, string(noted.Kvs[0].Value) == "held")
	}
	if _, err := c.Compact(ctx, near()); !refused(err) {
		assert.NoError(t, err)
	}
}
