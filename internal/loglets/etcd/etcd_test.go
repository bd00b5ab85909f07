package etcd_test

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	etcdloglet "github.com/switchyard-log/switchyard/internal/loglets/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loglet/loglettest"
	"github.com/switchyard-log/switchyard/loop"
)

func TestMain(m *testing.M) { etcdtest.Main(m) }

type node struct {
	*etcdloglet.Loglet
	tb   testing.TB
	live *loop.Live
}

func newNode(tb testing.TB, endpoints []string) node {
	cluster, live := etcdtest.Dial(tb, endpoints), loop.Start()
	tb.Cleanup(live.Stop)
	return node{etcdloglet.New(live.Loop, cluster), tb, live}
}

func (n node) must(f func(*loop.Task) error) {
	n.tb.Helper()
	if err := n.live.Do(context.Background(), f); err != nil {
		n.tb.Fatal(err)
	}
}

func (n node) open() (p loglet.Placement, a loglet.Appender) {
	n.must(func(t *loop.Task) (err error) {
		if p, err = n.Place(loglet.Request{}); err == nil {
			err = n.Prepare(t, p)
		}
		a = n.Open(p)
		return err
	})
	return p, a
}

// appendAll appends count copies of batch at once, and waits for the last.
func appendAll(t *loop.Task, a loglet.Appender, batch []byte, count int) error {
	for range count - 1 {
		a.Append(batch, func(error) {})
	}
	return t.Wait(func(done func(error)) { a.Append(batch, done) })
}

// faults strike the members that victims picks.
func faults(cluster *etcdtest.Cluster, victims func() []*etcdtest.Member) []loglettest.Fault {
	fault := func(name string, do, undo func(*etcdtest.Member)) loglettest.Fault {
		return loglettest.Fault{Name: name, Inject: func(loglet.Placement) func() {
			struck := victims()
			for _, m := range struck {
				do(m)
			}
			return func() {
				for _, m := range struck {
					undo(m)
				}
				cluster.AwaitAll()
			}
		}}
	}
	return []loglettest.Fault{
		fault("kill", (*etcdtest.Member).Kill, (*etcdtest.Member).Start),
		fault("freeze", (*etcdtest.Member).Freeze, (*etcdtest.Member).Thaw),
	}
}

func TestConformance(t *testing.T) {
	t.Parallel()
	cluster := etcdtest.Start(t, etcd.Data)
	h := loglettest.Harness{
		Faults:  faults(cluster, func() []*etcdtest.Member { return []*etcdtest.Member{cluster.Leader()} }),
		Outages: faults(cluster, func() []*etcdtest.Member { return cluster.Members }),
	}
	for range 3 {
		n := newNode(t, cluster.Endpoints())
		h.Nodes = append(h.Nodes, loglettest.Node{Loop: n.live, Store: n.Loglet})
	}
	loglettest.TestLoglet(t, h)
}

// The contract would let these appends fail. This loglet retries them instead.
func TestAppendsSurviveTheLossOfEachMember(t *testing.T) {
	t.Parallel()
	cluster := etcdtest.Start(t, etcd.Data)
	n := newNode(t, cluster.Endpoints())
	p, a := n.open()
	var length loglet.Offset
	for _, victim := range cluster.Members {
		for _, fault := range faults(cluster, func() []*etcdtest.Member { return []*etcdtest.Member{victim} }) {
			undo := fault.Inject(p)
			n.must(func(t *loop.Task) error { return appendAll(t, a, []byte("x"), 300) })
			length += 300
			undo()
		}
	}
	n.must(func(task *loop.Task) error {
		tail, err := n.Seal(task, p)
		if err == nil && tail != length {
			t.Errorf("the tail is %d after %d appends", tail, length)
		}
		return err
	})
}

// A Prepare that timed out may reach etcd at any time after its retry did.
func TestLatePrepareDoesNotReopen(t *testing.T) {
	t.Parallel()
	n := newNode(t, etcdtest.Start(t, etcd.Data).Endpoints())
	p, a := n.open()
	n.must(func(task *loop.Task) error {
		_, err := n.Seal(task, p)
		if err = errors.Join(err, n.Prepare(task, p)); err != nil {
			return err
		}
		if err := appendAll(task, a, []byte("x"), 1); !errors.Is(err, loglet.ErrSealed) {
			t.Errorf("an append after the seal returned %v", err)
		}
		if err = errors.Join(n.Delete(task, p), n.Prepare(task, p)); err != nil {
			return err
		}
		if tail, err := n.Seal(task, p); err == nil {
			t.Errorf("a deleted segment was sealed at %d", tail)
		}
		return nil
	})
}

func TestDeleteFreesDisk(t *testing.T) {
	t.Parallel()
	cluster := etcdtest.Start(t, etcd.Data)
	n := newNode(t, cluster.Endpoints())
	awaitSizes := func(what string, ok func(size int64) bool) {
		wrong := func(m *etcdtest.Member) bool {
			info, err := os.Stat(filepath.Join(m.Config.Dir, "member", "snap", "db"))
			return err != nil || !ok(info.Size())
		}
		for began := time.Now(); slices.ContainsFunc(cluster.Members, wrong); time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("the databases did not %s", what)
			}
		}
	}
	p, a := n.open()
	n.must(func(t *loop.Task) error { return appendAll(t, a, make([]byte, 1<<20), 64) })
	awaitSizes("grow", func(size int64) bool { return size > 64<<20 })
	n.must(func(t *loop.Task) error { return n.Delete(t, p) })
	awaitSizes("shrink", func(size int64) bool { return size < 20<<20 })
}

func TestOneMemberIsEnoughToReadASealedSegment(t *testing.T) {
	t.Parallel()
	cluster := etcdtest.Start(t, etcd.Data)
	n := newNode(t, cluster.Endpoints())
	p, a := n.open()
	n.must(func(t *loop.Task) error { return appendAll(t, a, []byte("x"), 300) })
	cluster.AwaitAll()
	cluster.Members[0].Kill()
	cluster.Members[1].Freeze()
	n.must(func(task *loop.Task) error {
		batches, err := n.Read(task, p, loglet.Range{To: 300, Limit: 1 << 20})
		if err == nil && len(batches) != 300 {
			t.Errorf("read %d batches of 300", len(batches))
		}
		return err
	})
}

func BenchmarkAppend(b *testing.B) {
	n := newNode(b, etcdtest.Start(b, etcd.Data).Endpoints())
	for name, count := range map[string]int{"one": 1, "many": 80} {
		b.Run(name, func(b *testing.B) {
			_, a := n.open()
			batch := make([]byte, 16<<10)
			rand.Read(batch)
			b.SetBytes(int64(count * len(batch)))
			for b.Loop() {
				n.must(func(t *loop.Task) error { return appendAll(t, a, batch, count) })
			}
		})
	}
}
