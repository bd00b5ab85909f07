package etcd_test

import (
	"context"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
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

func newNode(t testing.TB, local *etcd.Member, endpoints []string, prefix string) *node {
	kv, err := etcd.NewKV(local, endpoints, prefix, nil)
	if err != nil {
		t.Fatal(err)
	}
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
		n.live.Go(func(t *loop.Task) { ended <- n.Watch(t, since, func(pairs []pair) { txns <- pairs }) })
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

func startLocal(t testing.TB, config etcd.MemberConfig) *etcd.Member {
	config.Logger = slog.New(slog.DiscardHandler)
	m, err := etcd.StartMember(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(m.Close)
	return m
}

// alone describes a cluster of one.
func alone(t testing.TB, profile etcd.Profile) etcd.MemberConfig {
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
