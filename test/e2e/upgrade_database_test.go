package e2e

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// A dbReplica is a process of the config database, and a connection to it.
type dbReplica struct {
	*localcluster.Process
	pb.KVClient
	pb.LeaseClient
}

type dbReplicas []dbReplica

// startDBReplicas starts three replicas on the log "config", which share their snapshots.
func startDBReplicas(t *testing.T, c *cluster, binary string) (replicas dbReplicas) {
	port := localtest.Ports(t)
	for i := range 3 {
		p := localcluster.Database(fmt.Sprint("db", i), c.Dir(), port+i)
		p.Command = []string{
			binary, "db", "--log", "config", "--endpoints", strings.Join(c.Endpoints(), ","), "--listen", p.Endpoint,
			"--snapshots", "file://" + filepath.Join(c.Dir(), "snapshots"), "--snapshot-every", "256KiB", "--check-every", "500ms",
		}
		conn := dialBare(t, p)
		replicas = append(replicas, dbReplica{p, pb.NewKVClient(conn), pb.NewLeaseClient(conn)})
	}
	replicas.start(t, binary)
	return replicas
}

func (replicas dbReplicas) start(t *testing.T, binary string) {
	for _, r := range replicas {
		r.Command[0] = binary
		require.NoError(t, r.Start())
		t.Cleanup(r.Kill)
	}
	for _, r := range replicas {
		require.NoError(t, r.WaitReady(bounded(t)))
		await(t, r.Name+" answers a read", func() bool {
			_, err := r.Range(bounded(t), &pb.RangeRequest{Key: []byte("any")})
			return err == nil
		})
	}
}

func (replicas dbReplicas) kill() {
	for _, r := range replicas {
		r.Kill()
	}
}

// A storedDatabase records what the config database has acknowledged.
type storedDatabase struct {
	// Past is what Keys was at PastRevision.
	Keys, Past   map[string]storedValue
	PastRevision int64
	Lease        int64
}

type storedValue struct {
	Value    string
	Revision int64
}

// fill returns once the log has been trimmed, so that a replica cannot start without reading a snapshot.
func (d *storedDatabase) fill(run command, replicas dbReplicas) {
	t, ctx := run.t, bounded(run.t)
	d.Keys, d.Lease = map[string]storedValue{}, must(replicas[0].LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 3e9}))(t).ID
	for i := range 240 {
		put := &pb.PutRequest{Key: fmt.Append(nil, "key", i%160), Value: []byte(strings.Repeat(fmt.Sprintf("%4d", i), 1000))}
		if i%40 == 0 {
			put.Lease = d.Lease
		}
		d.PastRevision = must(replicas[i%len(replicas)].Put(ctx, put))(t).Header.Revision
		d.Keys[string(put.Key)] = storedValue{string(put.Value), d.PastRevision}
	}
	d.Past = maps.Clone(d.Keys)
	for i := 1; i < 20; i++ {
		require.True(t, must(d.compareAndSwap(ctx, replicas[i%len(replicas)], fmt.Sprint("key", i), fmt.Sprint("swapped", i)))(t))
		must(replicas[0].DeleteRange(ctx, &pb.DeleteRangeRequest{Key: fmt.Append(nil, "key", 100+i)}))(t)
		delete(d.Keys, fmt.Sprint("key", 100+i))
	}
	await(t, "the database has trimmed its log", func() bool {
		_, stderr, _ := run.run([]string{"read", "config", "--from", "0", "--to", "1"})
		return strings.Contains(stderr, "trim")
	})
}

// compareAndSwap writes a key if it has the recorded revision. It also succeeds if an earlier attempt has landed.
func (d *storedDatabase) compareAndSwap(ctx context.Context, r dbReplica, key, value string) (bool, error) {
	answer, err := r.Txn(ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: []byte(key), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: d.Keys[key].Revision}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: []byte(value)}}}},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte(key)}}}},
	})
	if err != nil {
		return false, err
	}
	revision := answer.Header.Revision
	if !answer.Succeeded {
		found := answer.Responses[0].GetResponseRange().Kvs
		if len(found) == 0 || string(found[0].Value) != value {
			return false, nil
		}
		revision = found[0].ModRevision
	}
	d.Keys[key] = storedValue{value, revision}
	return true, nil
}

// startLoad makes compare-and-swaps at each replica in turn. None may fail, since nobody else writes.
func (d *storedDatabase) startLoad(t *testing.T, replicas dbReplicas) (finish func()) {
	running, stop := context.WithCancel(t.Context())
	done, count := make(chan error, 1), 0
	go func() {
		defer close(done)
		for turn := 0; running.Err() == nil; count++ {
			for began := time.Now(); ; {
				time.Sleep(poll)
				turn++
				ctx, cancel := context.WithTimeout(t.Context(), maxOutage)
				swapped, err := d.compareAndSwap(ctx, replicas[turn%len(replicas)], fmt.Sprint("counter", count%5), fmt.Sprint(count))
				cancel()
				if swapped {
					break
				} else if err == nil || time.Since(began) > testTimeout || t.Context().Err() != nil {
					done <- fmt.Errorf("compare-and-swap %d did not succeed (error: %v)", count, err)
					return
				}
			}
		}
	}()
	return func() {
		stop()
		require.NoError(t, <-done)
		require.Positive(t, count)
		t.Log(count, "compare-and-swaps")
	}
}

func (d *storedDatabase) check(t *testing.T, replicas dbReplicas) {
	for _, r := range replicas {
		for revision, want := range map[int64]map[string]storedValue{0: d.Keys, d.PastRevision: d.Past} {
			found := must(r.Range(bounded(t), &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Revision: revision}))(t).Kvs
			require.Equal(t, len(want), len(found), "the number of keys at %s", r.Name)
			for _, kv := range found {
				require.Equal(t, want[string(kv.Key)], storedValue{string(kv.Value), kv.ModRevision}, "%s at %s", kv.Key, r.Name)
			}
		}
		require.Len(t, must(r.LeaseTimeToLive(bounded(t), &pb.LeaseTimeToLiveRequest{ID: d.Lease, Keys: true}))(t).Keys, 4)
	}
}
