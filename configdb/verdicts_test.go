package configdb_test

// A command that was answered is judged again only with the operator's consent.

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
	"github.com/switchyard-log/switchyard/replica"
)

// consentToAll plays an operator who lets the replicas go on whenever they ask, until the test ends.
func consentToAll(t *testing.T, log *client.Log) {
	var operator sync.WaitGroup
	t.Cleanup(operator.Wait)
	operator.Go(func() {
		for sleep.For(t.Context(), 10*time.Millisecond) {
			if q, err := replica.Asked(t.Context(), log); err == nil {
				_ = q.Accept(t.Context()) // If that fails, the question stays open.
			}
		}
	})
}

// requireAsked waits for a question that lists exactly some commands. A replica that has come to it must answer nothing.
func requireAsked(t *testing.T, log *client.Log, c *clientv3.Client, commands ...string) *replica.Question {
	t.Helper()
	q := insist(t, func(ctx context.Context) (*replica.Question, error) { return replica.Asked(ctx, log) })
	var listed []string
	for _, command := range q.Commands {
		listed = append(listed, command.Description)
	}
	require.Equal(t, commands, listed)
	_, err := pb.NewKVClient(c.ActiveConnection()).Range(testContext(t), &pb.RangeRequest{Key: []byte("key"), Serializable: true})
	require.ErrorContains(t, err, replica.ErrRecovering.Error())
	return q
}

func takeBack(t *testing.T, log *client.Log, q *replica.Question) {
	must(replica.Skip(testContext(t), log, q.Correction, q.Correction+1))(t)
}

// positionsOf makes a call, and returns a range of the log that has its command.
func positionsOf(t *testing.T, log *client.Log, c *clientv3.Client, op clientv3.Op) (from, to uint64) {
	from = must(log.Tail(testContext(t)))(t)
	must(c.Do(testContext(t), op))(t)
	return from, must(log.Tail(testContext(t)))(t)
}

func TestEveryCommandWhoseVerdictDependsOnTheStateIsListed(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, log := testContext(t), newLog(t, bubbletest.Start(t).Client())
		c := connect(t, serve(t, log, configdb.Config{LogTimeout: testTimeout}))
		must(c.Txn(ctx).If(clientv3.Compare(clientv3.Version("earlier"), "=", 0)).Then(clientv3.OpPut("earlier", "")).Commit())(t)
		from, to := positionsOf(t, log, c, clientv3.OpPut("frozen", "secret"))

		unfrozen := []clientv3.Cmp{clientv3.Compare(clientv3.Version("frozen"), "=", 0)}
		txn := func(compares []clientv3.Cmp, ops ...clientv3.Op) clientv3.Op {
			return clientv3.OpTxn(compares, ops, nil)
		}
		leases := pb.NewLeaseClient(c.ActiveConnection())
		must(leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: 0xa, TTL: 3600}))(t)
		doAll(t, c, []clientv3.Op{
			clientv3.OpPut("plain", ""), clientv3.OpDelete("plain"), txn(nil, clientv3.OpPut("plain", ""), clientv3.OpGet("frozen")),
			txn(unfrozen, clientv3.OpPut("answered-failed", "")),
			txn([]clientv3.Cmp{clientv3.Compare(clientv3.Value("frozen"), "=", "secret")}, clientv3.OpPut("answered-succeeded", "")),
			txn(nil, txn(unfrozen, clientv3.OpDelete("plain"))),
			txn(nil, clientv3.OpGet("frozen", clientv3.WithRev(2)), clientv3.OpPut("plain", "")),
			clientv3.OpPut("leased", "", clientv3.WithLease(0xa)),
			clientv3.OpPut("frozen", "", clientv3.WithIgnoreValue()),
			clientv3.OpPut("xlarge", strings.Repeat("x", 1<<20)),
		})
		must(c.Compact(ctx, 2))(t)
		must(c.KeepAliveOnce(ctx, 0xa))(t)
		must(c.Revoke(ctx, 0xa))(t)
		before := contents(t, c)
		listed := []string{
			`grant lease a`,
			`if version("frozen") = 0 then put "answered-failed" else nothing`,
			`if value("frozen") = (6 bytes) then put "answered-succeeded" else nothing`,
			`(if version("frozen") = 0 then delete "plain" else nothing)`,
			`get "frozen", put "plain"`,
			`put "leased" with lease a`,
			`put "frozen" again`,
			`run a large request, whose parts are in earlier entries`,
			`renew lease a`,
			`revoke lease a`,
		}

		must(replica.Skip(ctx, log, from, to))(t)
		takeBack(t, log, requireAsked(t, log, c, listed...))
		require.Equal(t, before, contents(t, c))

		must(replica.Skip(ctx, log, from, to))(t)
		require.NoError(t, requireAsked(t, log, c, listed...).Accept(ctx))
		require.Equal(t, []string{"earlier=, version 1", "answered-failed=, version 1", "plain=, version 1"}, contents(t, c))
	})
}

func TestASkipBeforePlainWritesNeedsNoOperator(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		log := newLog(t, bubbletest.Start(t).Client())
		c := connect(t, serve(t, log, configdb.Config{LogTimeout: testTimeout}))
		doAll(t, c, []clientv3.Op{clientv3.OpPut("first", "")})
		from, to := positionsOf(t, log, c, clientv3.OpPut("mistake", ""))
		doAll(t, c, []clientv3.Op{clientv3.OpPut("last", ""), clientv3.OpDelete("first")})
		must(replica.Skip(testContext(t), log, from, to))(t)
		require.Equal(t, []string{"last=, version 1"}, contents(t, c))
	})
}
