package configdb_test

// A replay that leaves entries out shifts the revisions. That must change the outcome of no command on other keys.

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

// shifts has, for each way that the revisions can shift, what comes before the entry to be left out, that entry, and what follows.
var shifts = map[string][3][]clientv3.Op{
	"down": {nil, {clientv3.OpPut("shift0", "")}, nil},
	"up": {
		{clientv3.OpPut("shift0", ""), clientv3.OpPut("shift1", ""), clientv3.OpPut("shift2", ""), clientv3.OpPut("shift3", "")},
		{clientv3.OpDelete("shift", clientv3.WithPrefix())},
		{clientv3.OpDelete("shift1"), clientv3.OpDelete("shift2"), clientv3.OpDelete("shift3")},
	},
}

func doAll(t *testing.T, c *clientv3.Client, ops []clientv3.Op) {
	for _, op := range ops {
		must(c.Do(testContext(t), op))(t)
	}
}

// shiftLater runs a shift's commands, and returns a function that skips its entry and waits for the replay.
func shiftLater(t *testing.T, log *client.Log, c *clientv3.Client, shift [3][]clientv3.Op) (skip func()) {
	consentToAll(t, log)
	doAll(t, c, shift[0])
	from := must(log.Tail(testContext(t)))(t)
	doAll(t, c, shift[1])
	to := must(log.Tail(testContext(t)))(t)
	doAll(t, c, shift[2])
	return func() {
		givenOut := must(c.Get(testContext(t), "shift0"))(t).Header.Revision
		must(replica.Skip(testContext(t), log, from, to))(t)
		require.Eventually(t, func() bool {
			resp, err := c.Get(t.Context(), "shift0")
			return err == nil && resp.Header.Revision > givenOut
		}, testTimeout, time.Millisecond)
	}
}

// contents lists the keys that no shift touches, in the order of their creation.
func contents(t *testing.T, c *clientv3.Client) (list []string) {
	resp := insist(t, func(ctx context.Context) (*clientv3.GetResponse, error) {
		return c.Get(ctx, "a", clientv3.WithRange("shift"), clientv3.WithSort(clientv3.SortByCreateRevision, clientv3.SortAscend))
	})
	for _, kv := range resp.Kvs {
		list = append(list, fmt.Sprintf("%s=%s, version %d", kv.Key, kv.Value, kv.Version))
	}
	return list
}

// compareRevisions makes every kind of call that compares a revision, at two replicas. Some of the comparisons fail.
func compareRevisions(t *testing.T, clients ...*clientv3.Client) {
	ctx, c := testContext(t), clients[0]
	session := must(concurrency.NewSession(c, concurrency.WithTTL(600)))(t)
	session.Orphan()
	lease := int64(session.Lease())
	locks, elections := v3lockpb.NewLockClient(c.ActiveConnection()), v3electionpb.NewElectionClient(c.ActiveConnection())
	for _, name := range []string{"free", "held"} {
		mutex, election := concurrency.NewMutex(session, "mutex-"+name), concurrency.NewElection(session, "election-"+name)
		require.NoError(t, mutex.Lock(ctx))
		require.NoError(t, election.Campaign(ctx, "first"))
		require.NoError(t, election.Proclaim(ctx, "second"))
		lock := &v3lockpb.LockRequest{Name: []byte("lock-" + name), Lease: lease}
		must(locks.Lock(ctx, lock))(t)
		held := must(locks.Lock(ctx, lock))(t)
		leader := must(elections.Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte("chair-" + name), Lease: lease}))(t).Leader
		must(elections.Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: leader, Value: []byte("second")}))(t)
		if name == "free" {
			require.NoError(t, mutex.Unlock(ctx))
			require.NoError(t, election.Resign(ctx))
			must(locks.Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key}))(t)
			must(elections.Resign(ctx, &v3electionpb.ResignRequest{Leader: leader}))(t)
		}
	}

	latest := must(c.Put(ctx, "latest", ""))(t).Header.Revision
	_, err := c.Txn(ctx).Then(clientv3.OpGet("latest", clientv3.WithRev(latest+1)), clientv3.OpPut("read", "too soon")).Commit()
	require.ErrorIs(t, err, rpctypes.ErrFutureRev)
	must(c.Txn(ctx).Then(clientv3.OpGet("latest", clientv3.WithRev(latest)), clientv3.OpPut("read", "in time")).Commit())(t)

	var writers sync.WaitGroup
	for i := range 6 {
		writers.Go(func() {
			for round := range 20 {
				key := fmt.Sprint("key", round%2)
				seen, err := clients[i%2].Get(ctx, key)
				if !assert.NoError(t, err) {
					return
				}
				condition := clientv3.Compare(clientv3.ModRevision("key").WithPrefix(), "<", seen.Header.Revision+1)
				if len(seen.Kvs) > 0 && i < 2 {
					condition = clientv3.Compare(clientv3.ModRevision(key), "=", seen.Kvs[0].ModRevision)
				} else if len(seen.Kvs) > 0 && i < 4 {
					condition = clientv3.Compare(clientv3.CreateRevision(key), "=", seen.Kvs[0].CreateRevision)
				}
				change, record := clientv3.OpPut(key, fmt.Sprint(i, round)), fmt.Sprint("outcome", i, round)
				if round%7 == 6 {
					change = clientv3.OpDelete(key)
				}
				_, err = clients[round%2].Txn(ctx).If(condition).Then(change, clientv3.OpPut(record, "held")).Else(clientv3.OpPut(record, "failed")).Commit()
				assert.NoError(t, err)
			}
		})
	}
	writers.Wait()
}

func TestASkipOfOtherKeysChangesNoComparisonOfRevisions(t *testing.T) {
	t.Parallel()
	for name, shift := range shifts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log, config := newLog(t, startCluster(t)), configdb.Config{LogTimeout: testTimeout}
			a, b := connect(t, serve(t, log, config)), connect(t, serve(t, log, config))
			// The second skip reaches back before the first, so it replays what was proposed behind a correction.
			skipEarlier := shiftLater(t, log, a, [3][]clientv3.Op{nil, {clientv3.OpPut("shifted", "")}, nil})
			for _, skip := range []func(){shiftLater(t, log, a, shift), skipEarlier} {
				must(a.Delete(testContext(t), "a", clientv3.WithRange("shift")))(t)
				contents(t, b)
				compareRevisions(t, a, b)
				before := contents(t, a)
				skip()
				require.Equal(t, before, contents(t, a))
				require.Equal(t, before, contents(t, b))
			}
		})
	}
}

func TestALossOfOtherKeysChangesNoComparisonOfRevisions(t *testing.T) {
	t.Parallel()
	for name, shift := range shifts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := switchyardtest.Start(t, switchyardtest.Nodes(4))
			require.NoError(t, cluster.Client().CreateLog(testContext(t), "fragile", &api.Layout{Replicas: 1, Nodes: []string{"n1"}}, client.Confirmed))
			log := cluster.Client().Log("fragile")
			swap := func(node string) (segment *api.Segment) {
				require.Eventually(t, func() bool {
					segment, _ = log.Swap(t.Context(), &api.Layout{Replicas: 1, Nodes: []string{node}}, client.Confirmed)
					return segment != nil && segment.Nodes[0] == node
				}, testTimeout, 10*time.Millisecond)
				return segment
			}
			config := configdb.Config{LogTimeout: testTimeout, Replica: replica.Config{RecoveryDelay: 100 * time.Millisecond}}
			db, endpoint := serveDB(t, log, config)
			c := connect(t, endpoint)
			doAll(t, c, shift[0])
			lost := swap("n4")
			doAll(t, c, shift[1])
			swap("n1")
			doAll(t, c, shift[2])
			compareRevisions(t, c, c)
			before := contents(t, c)
			db.Close()

			cluster.Kill("n4")
			require.Eventually(t, func() bool {
				_, err := log.AcceptLoss(t.Context(), lost.Number, 0)
				return err == nil
			}, testTimeout, 10*time.Millisecond)
			config.Replica.Name = "fresh"
			vouchFor(t, log, "fresh")
			consentToAll(t, log)
			c = connect(t, serve(t, log, config))
			require.Equal(t, before, contents(t, c))
			require.Equal(t, name == "up", must(c.Get(testContext(t), "shift0"))(t).Count == 1, "the entry is left out")
		})
	}
}

// A take and an unlock have been given up, and were void when they landed.
func TestASkipOfOtherKeysRevivesNoLockCallThatWasVoid(t *testing.T) {
	for name, shift := range shifts {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				s := newLockScene(t)
				caller := s.lease()
				skip := shiftLater(t, s.log, s.healthy, shift)
				session, doomed := s.session(s.healthy, caller), s.session(s.doomed, caller)
				gate := concurrency.NewMutex(session, "gate")
				require.NoError(t, gate.Lock(testContext(t)))
				contents(t, s.doomed)

				s.holdAppends()
				for _, call := range []func(context.Context) error{
					func(ctx context.Context) error { return byMutex(ctx, doomed) },
					func(ctx context.Context) error {
						_, err := pb.NewKVClient(s.doomed.ActiveConnection()).DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte(gate.Key())})
						return err
					},
				} {
					soon, cancel := context.WithTimeout(s.ctx, 500*time.Millisecond)
					require.Error(t, call(soon))
					cancel()
				}
				require.NoError(t, gate.Lock(testContext(t)))
				door := concurrency.NewMutex(session, "door")
				require.NoError(t, door.Lock(testContext(t)))
				require.NoError(t, door.Unlock(testContext(t)))
				s.settle()
				before := contents(t, s.healthy)
				require.Equal(t, gate.Key()+"=, version 2", before[0])
				require.Len(t, before, 2) // The other is that of settle.
				skip()
				require.Equal(t, before, contents(t, s.healthy))
			})
		})
	}
}

// The first correction leaves the key where it is, and after the second skip it moves it.
func TestAComparisonOnItsWayDuringASkipKeepsItsOutcomeAtTheNext(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		s := newLockScene(t)
		skipEarlier := shiftLater(t, s.log, s.healthy, shifts["down"])
		revision := must(s.healthy.Put(testContext(t), "key", "first"))(t).Header.Revision
		skipLater := shiftLater(t, s.log, s.healthy, shifts["down"])
		contents(t, s.doomed)

		s.holdAppends()
		soon, cancel := context.WithTimeout(s.ctx, 500*time.Millisecond)
		defer cancel()
		_, err := s.doomed.Txn(soon).If(clientv3.Compare(clientv3.ModRevision("key"), "<", revision+1)).Then(clientv3.OpDelete("key")).Commit()
		require.Error(t, err)
		skipLater()
		s.settle()
		require.Len(t, contents(t, s.healthy), 2, "it has had no effect")
		before := contents(t, s.healthy)
		skipEarlier()
		require.Equal(t, before, contents(t, s.healthy))

		// Nor does it have any once both skips are taken back.
		for e, err := range s.log.Read(testContext(t)) {
			if require.NoError(t, err); bytes.HasPrefix(e.Data, []byte("\xffSR\x05")) {
				must(replica.Skip(testContext(t), s.log, e.Position, e.Position+1))(t)
			}
		}
		require.Equal(t, before, contents(t, s.healthy))
		require.EqualValues(t, 2, must(s.healthy.Get(testContext(t), "shift0"))(t).Kvs[0].Version)
	})
}

// The replica has applied nothing since its snapshot, so only that tells it its position.
func TestAComparisonProposedJustAfterARestoreSurvivesASkip(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		log, dir := newLog(t, bubbletest.Start(t).Client()), t.TempDir()
		config := configdb.Config{LogTimeout: testTimeout}
		db, endpoint := serveDB(t, log, config)
		c := connect(t, endpoint)
		skip := shiftLater(t, log, c, shifts["down"])
		must(c.Put(testContext(t), "key", "first"))(t)
		revision := must(c.Put(testContext(t), "other", ""))(t).Header.Revision - 1

		config.Replica = replica.Config{Snapshots: blob.Directory(dir), SnapshotBytes: 1, ReportInterval: 50 * time.Millisecond}
		writer, _ := serveDB(t, log, config)
		require.Eventually(t, func() bool { return len(must(filepath.Glob(filepath.Join(dir, "snapshot-*")))(t)) > 0 }, testTimeout, time.Millisecond)
		writer.Close()
		restored, endpoint := serveDB(t, log, config)
		require.Equal(t, 1, restored.Status().Restores)
		swap := connect(t, endpoint).Txn(testContext(t)).If(clientv3.Compare(clientv3.ModRevision("key"), "<", revision)).Then(clientv3.OpPut("key", "second"))
		require.False(t, must(swap.Commit())(t).Succeeded)
		swap = connect(t, endpoint).Txn(testContext(t)).If(clientv3.Compare(clientv3.ModRevision("key"), "=", revision)).Then(clientv3.OpPut("key", "third"))
		require.True(t, must(swap.Commit())(t).Succeeded)
		skip()
		require.Equal(t, []string{"key=third, version 2", "other=, version 1"}, contents(t, c))
		require.NoError(t, db.Err())
	})
}

// 0.1.0 proposed a transaction as it came, so a replay without an earlier write would undo it.
func TestASkipBeforeAComparisonWithoutAStampWaitsForTheOperator(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		log := newLog(t, bubbletest.Start(t).Client())
		c := connect(t, serve(t, log, configdb.Config{LogTimeout: testTimeout}))
		from, to := positionsOf(t, log, c, clientv3.OpPut("shift0", ""))
		revision := must(c.Put(testContext(t), "key", "first"))(t).Header.Revision
		swap := must(proto.Marshal(&pb.TxnRequest{
			Compare: []*pb.Compare{{Key: []byte("key"), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}},
			Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("key"), Value: []byte("second")}}}},
		}))(t)
		must(log.Append(testContext(t), slices.Concat([]byte("\xffSR\x01"), make([]byte, 16), []byte{3}, swap)))(t)
		before := contents(t, c)
		must(replica.Skip(testContext(t), log, from, to))(t)
		takeBack(t, log, requireAsked(t, log, c, fmt.Sprintf(`if mod("key") = %d then put "key" else nothing`, revision)))
		require.Equal(t, before, contents(t, c))
	})
}

// The transaction has its stamp, but the correction of 0.1.0 is not dated, so the replay does not read it.
func TestAnUndatedSkipWaitsForTheOperator(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, log := testContext(t), newLog(t, bubbletest.Start(t).Client())
		c := connect(t, serve(t, log, configdb.Config{LogTimeout: testTimeout}))
		from := must(log.Tail(ctx))(t)
		must(c.Put(ctx, "shift0", ""))(t)
		to := must(log.Tail(ctx))(t)
		revision := must(c.Put(ctx, "key", "first"))(t).Header.Revision
		swap := c.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision("key"), "=", revision)).Then(clientv3.OpPut("key", "second"))
		require.True(t, must(swap.Commit())(t).Succeeded)

		must(log.Append(ctx, fmt.Appendf(nil, "\xffSR\x05"+`{"Omit":[{"From":%d,"To":%d}],"MadeAt":%d}`, from, to, must(log.Tail(ctx))(t))))(t)
		takeBack(t, log, requireAsked(t, log, c, fmt.Sprintf(`if mod("key") = %d then put "key" else nothing`, revision)))
		require.Equal(t, []string{"key=second, version 2"}, contents(t, c))
	})
}
