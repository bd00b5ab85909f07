package embedded_test

import (
	"context"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

func TestMain(m *testing.M) { etcdtest.Main(m) }

type (
	pair = metastore.Pair
	txn  = metastore.Txn
)

// A node uses the store as Switchyard does: from a loop, and with retries.
type node struct {
	*etcd.KV
	t    testing.TB
	live *loop.Live
}

func newNode(t testing.TB, local *embedded.Member, endpoints []string, prefix string) *node {
	kv, err := etcd.NewKV(local.Local(), endpoints, prefix, nil)
	if err != nil {
		t.Fatal(err)
	}
	return nodeOn(t, kv)
}

func nodeOn(t testing.TB, kv *etcd.KV) *node {
	n := &node{KV: kv, t: t, live: loop.Start()}
	t.Cleanup(func() {
		n.live.Stop()
		kv.Close()
	})
	return n
}

func eventually(t testing.TB, try func() error) {
	t.Helper()
	deadline := time.Now().Add(time.Minute)
	for err := try(); err != nil; err = try() {
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
		time.Sleep(time.Millisecond)
	}
}

func (n *node) tryCommit(txn txn) (metastore.Revision, error) {
	return loop.Run(context.Background(), n.live, func(t *loop.Task) (metastore.Revision, error) { return n.Commit(t, txn) })
}

// put may write more than once.
func (n *node) put(pairs ...pair) (revision metastore.Revision) {
	n.t.Helper()
	eventually(n.t, func() (err error) {
		revision, err = n.tryCommit(txn{Then: pairs})
		return err
	})
	return revision
}

func (n *node) tryList(prefix string, since metastore.Revision) (pairs []pair, revision metastore.Revision, err error) {
	err = n.live.Do(context.Background(), func(t *loop.Task) (err error) {
		pairs, revision, err = n.Range(t, prefix, since)
		return err
	})
	return pairs, revision, err
}

func (n *node) list(prefix string, since metastore.Revision) (pairs []pair, revision metastore.Revision) {
	n.t.Helper()
	eventually(n.t, func() (err error) {
		pairs, revision, err = n.tryList(prefix, since)
		return err
	})
	return pairs, revision
}

// watch makes one call of Watch.
func (n *node) watch(since metastore.Revision) (txns chan []pair, ended chan error) {
	txns, ended = make(chan []pair, 1<<16), make(chan error, 1)
	n.live.Post(func() {
		n.live.Go(func(t *loop.Task) { ended <- n.Watch(t, since, func(pairs []pair) error { txns <- pairs; return nil }) })
	})
	return txns, ended
}

func receive[T any](t testing.TB, c <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-c:
	case <-time.After(time.Minute):
		t.Fatal("nothing arrived")
	}
	return value
}

func startLocal(t testing.TB, config embedded.MemberConfig) *embedded.Member {
	config.Logger = slog.New(slog.DiscardHandler)
	m, err := embedded.StartMember(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(m.Close)
	return m
}

// alone describes a cluster of one.
func alone(t testing.TB, profile etcd.Profile) embedded.MemberConfig {
	config := etcdtest.New(t, profile).Members[0].Config
	config.Peers = map[string]string{config.Name: config.ListenPeer}
	return config
}

// bothWays runs test on a fresh store in process, and on one across a socket.
func bothWays(t *testing.T, test func(t *testing.T, n *node, endpoint string)) {
	for _, way := range []string{"local", "remote"} {
		t.Run(way, func(t *testing.T) {
			config := alone(t, etcd.Metadata)
			member := startLocal(t, config)
			if way == "remote" {
				member = nil
			}
			n := newNode(t, member, []string{config.ListenClient}, "/ours/")
			n.list("", 0)
			test(t, n, config.ListenClient)
		})
	}
}

func TestCommitChecksRevisionsAndWatchSeesWholeTransactions(t *testing.T) {
	bothWays(t, func(t *testing.T, n *node, endpoint string) {
		commit := func(txn txn) metastore.Revision {
			revision, err := n.tryCommit(txn)
			if err != nil {
				t.Fatal(err)
			}
			return revision
		}
		one, two := []byte("1"), []byte("2")
		create := txn{If: []pair{{Key: "a"}}, Then: []pair{{Key: "a", Value: one}, {Key: "b", Value: one}}}
		first := commit(create)
		if first == 0 || commit(create) != 0 {
			t.Fatal("a key must be created exactly once")
		}
		newNode(t, nil, []string{endpoint}, "/theirs/").put(pair{Key: "a", Value: two})
		change := txn{If: []pair{{Key: "a", Revision: first}}, Then: []pair{{Key: "a"}, {Key: "c", Value: two}}}
		second := commit(change)
		if second <= first || commit(change) != 0 {
			t.Fatal("a key must change from a revision exactly once")
		}

		a, b := pair{Key: "a", Value: one, Revision: first}, pair{Key: "b", Value: one, Revision: first}
		deleted, c := pair{Key: "a", Revision: second}, pair{Key: "c", Value: two, Revision: second}
		expect := func(got []pair, want ...pair) {
			t.Helper()
			if !reflect.DeepEqual(got, want) {
				t.Errorf("got %v, want %v", got, want)
			}
		}
		all, at := n.list("", 0)
		expect(all, b, c)
		if at != second {
			t.Errorf("read at revision %d, want %d", at, second)
		}
		newer, _ := n.list("", first)
		expect(newer, c)
		prefixed, _ := n.list("b", 0)
		expect(prefixed, b)

		txns, _ := n.watch(0)
		expect(receive(t, txns), a, b)
		expect(receive(t, txns), deleted, c)
		txns, _ = n.watch(first)
		expect(receive(t, txns), deleted, c)
	})
}

func TestRangeReadsManyKeys(t *testing.T) {
	bothWays(t, func(t *testing.T, n *node, _ string) {
		const total = 20000
		keys := make([]pair, total)
		for i := range keys {
			keys[i] = pair{Key: fmt.Sprintf("k%06d", i), Value: make([]byte, 250)}
		}
		var written metastore.Revision
		for chunk := range slices.Chunk(keys, 125) {
			written = n.put(chunk...)
		}
		n.put(keys[3], keys[total-3])

		sameKey := func(a, b pair) bool { return a.Key == b.Key }
		if all, _ := n.list("k", 0); !slices.EqualFunc(all, keys, sameKey) {
			t.Errorf("read %d keys, want all %d in order", len(all), total)
		}
		if newer, _ := n.list("k", written); !slices.EqualFunc(newer, []pair{keys[3], keys[total-3]}, sameKey) {
			t.Errorf("read %d keys, want the two that changed", len(newer))
		}
	})
}

func TestWatchFailsAfterCompaction(t *testing.T) {
	bothWays(t, func(t *testing.T, n *node, endpoint string) {
		var last metastore.Revision
		for range 5 {
			last = n.put(pair{Key: "a", Value: []byte("1")})
		}
		conn, err := grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if _, err := pb.NewKVClient(conn).Compact(t.Context(), &pb.CompactionRequest{Revision: int64(last)}); err != nil {
			t.Fatal(err)
		}
		txns, ended := n.watch(last - 3)
		if err := receive(t, ended); !etcd.Refused(err) || len(txns) > 0 {
			t.Errorf("the watch skipped to %d transactions and returned %v", len(txns), err)
		}
	})
}

// A node of an earlier cluster has read its own store, and then finds another cluster's at the same addresses.
func TestAStoreNeitherReadsNorWritesAnotherCluster(t *testing.T) {
	t.Parallel()
	ours, theirs := etcdtest.Start(t, etcd.Metadata), etcdtest.Start(t, etcd.Metadata)
	first := ours.Members[0].Config
	identity := embedded.IdentityOf(embed.NewConfig().InitialClusterToken, false, []etcd.Membership{{Name: first.Name, Peer: first.ListenPeer}})
	kv, err := etcd.NewKVOf(identity, nil, theirs.Endpoints(), "p/", nil)
	require.NoError(t, err)
	n := nodeOn(t, kv)
	requireRefused := func() {
		for _, try := range []func() error{
			func() error { _, err := n.tryCommit(txn{Then: []pair{{Key: "stray", Value: []byte("1")}}}); return err },
			func() error { _, err := kv.Client().Memberships(t.Context()); return err },
		} {
			eventually(t, func() error {
				err := try()
				require.Error(t, err)
				if strings.Contains(err.Error(), "another etcd cluster") {
					return nil
				}
				return err
			})
		}
	}
	requireRefused()
	require.NoError(t, kv.Client().SetEndpoints(ours.Endpoints()))
	n.put(pair{Key: "key", Value: []byte("1")})
	require.NoError(t, kv.Client().SetEndpoints(theirs.Endpoints()))
	requireRefused()

	other := newNode(t, nil, theirs.Endpoints(), "p/")
	pairs, _ := other.list("", 0)
	require.Empty(t, pairs)
}

// The store has gone back to before a write, and others have since taken it far beyond that revision.
func TestAStoreThatLacksAMarkIsNeitherReadNorWritten(t *testing.T) {
	t.Parallel()
	const head = "live/logs/orders/head"
	endpoints := etcdtest.Start(t, etcd.Metadata).Endpoints()
	other := newNode(t, nil, endpoints, "p/")
	identity := pair{Key: "cluster", Value: []byte("ours")}
	first := other.put(identity, pair{Key: head, Value: []byte("1")})
	for range 10 {
		other.put(pair{Key: "another program's", Value: []byte("1")})
	}
	expecting := func(identity pair, mark etcd.Mark) (*node, *atomic.Bool) {
		n, wentBack := newNode(t, nil, endpoints, "p/"), new(atomic.Bool)
		n.Expect(etcd.Expectations{
			Identity: identity, Marks: etcd.Marks{metastore.ChainKind: mark}, Advanced: func() {}, WentBack: func(error) { wentBack.Store(true) },
		})
		return n, wentBack
	}
	requireRefused := func(n *node, why string) {
		_, err := n.tryCommit(txn{Then: []pair{{Key: "stray", Value: []byte("1")}}})
		require.Error(t, err)
		eventually(t, func() error {
			_, _, err := n.tryList("", 0)
			require.Error(t, err)
			if strings.Contains(err.Error(), why) {
				return nil
			}
			return err
		})
		_, ended := n.watch(0)
		require.Error(t, receive(t, ended))
	}

	n, wentBack := expecting(identity, etcd.Mark{Key: head, Revision: int64(first) + 1})
	requireRefused(n, "has gone back")
	require.True(t, wentBack.Load())

	// A node that knew no better has written the key again.
	later := other.put(pair{Key: head, Value: []byte("2")})
	n, _ = expecting(identity, etcd.Mark{Key: head, Revision: int64(first) + 1, Writes: 1000})
	requireRefused(n, "has gone back")

	n, wentBack = expecting(pair{Key: identity.Key, Value: []byte("theirs")}, etcd.Mark{Key: head, Revision: int64(later) + 1000})
	requireRefused(n, "does not hold this cluster's metadata")
	require.False(t, wentBack.Load())

	n, _ = expecting(identity, etcd.Mark{Key: head, Revision: int64(first)})
	pairs, _ := n.list("stray", 0)
	require.Empty(t, pairs)
	last := n.put(pair{Key: head, Value: []byte("3")})
	require.EqualValues(t, last, n.Marks()[metastore.ChainKind].Revision)
}
