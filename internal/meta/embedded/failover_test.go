package embedded_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
)

// A fault takes a member away, and returns the way to bring it back.
type fault struct {
	name   string
	inject func(*etcdtest.Member) (undo func())
}

var faults = []fault{
	{"kill", func(m *etcdtest.Member) func() { m.Kill(); return m.Start }},
	{"freeze", func(m *etcdtest.Member) func() { m.Freeze(); return m.Thaw }},
}

// A site is a cluster with its first member in this process, a node that uses
// that member, and a node that has none.
type site struct {
	*etcdtest.Cluster
	member            *embedded.Member
	insider, outsider *node
}

func startSite(t testing.TB, profile etcd.Profile) site {
	s := site{Cluster: etcdtest.New(t, profile)}
	s.Members[1].Start()
	s.Members[2].Start()
	s.member = startLocal(t, s.Members[0].Config)
	s.insider, s.outsider = newNode(t, s.member, s.Endpoints(), "/"), newNode(t, nil, s.Endpoints(), "/")
	s.AwaitAll()
	return s
}

// lead makes m the leader, once every member is back.
func (s site) lead(t testing.TB, m *etcdtest.Member) {
	s.AwaitAll()
	if err := s.member.MoveLeader(t.Context(), m.Config.Name); err != nil {
		t.Fatal(err)
	}
}

// increment adds one to a counter by compare-and-swap, and returns the count
// that it wrote. It may add more, through attempts whose answers were lost.
func (n *node) increment() (count int) {
	eventually(n.t, func() error {
		pairs, _, err := n.tryList("count", 0)
		if err != nil {
			return err
		}
		old := pair{Key: "count"}
		if len(pairs) > 0 {
			old = pairs[0]
		}
		count = len(old.Value) + 1
		revision, err := n.tryCommit(txn{If: []pair{old}, Then: []pair{{Key: "count", Value: make([]byte, count)}}})
		if err == nil && revision == 0 {
			return fmt.Errorf("the count moved on from %d", count-1)
		}
		return err
	})
	return count
}

func TestLosingTheLeaderLosesNothing(t *testing.T) {
	s := startSite(t, etcd.Metadata)
	nodes := []*node{s.insider, s.outsider}
	type watcher struct {
		*node
		txns  chan []pair
		ended chan error
		since metastore.Revision
		count int
	}
	var watchers []*watcher
	for _, n := range nodes {
		w := &watcher{node: n}
		w.txns, w.ended = n.watch(0)
		watchers = append(watchers, w)
	}

	var counts []int
	for _, f := range faults {
		for _, victim := range s.Members[1:] {
			s.lead(t, victim)
			var (
				mu      sync.Mutex
				writers sync.WaitGroup
				busy    = make(chan struct{}, len(nodes))
			)
			for _, n := range nodes {
				writers.Go(func() {
					for i := range 60 {
						count := n.increment()
						mu.Lock()
						counts = append(counts, count)
						mu.Unlock()
						if i == 5 {
							busy <- struct{}{}
						}
					}
				})
			}
			receive(t, busy)
			undo := f.inject(victim)
			writers.Wait()

			// Watches see every count once, in order, while the victim is still away.
			for _, w := range watchers {
				for w.count < slices.Max(counts) {
					select {
					case pairs := <-w.txns:
						if w.count++; len(pairs[0].Value) != w.count {
							t.Fatalf("%s: a watch saw count %d, want %d", f.name, len(pairs[0].Value), w.count)
						}
						w.since = pairs[0].Revision
					case <-w.ended:
						w.txns, w.ended = w.watch(w.since)
					case <-time.After(time.Minute):
						t.Fatalf("%s: a watch is stuck at count %d", f.name, w.count)
					}
				}
			}
			undo()
		}
	}
	slices.Sort(counts)
	if all := len(counts); len(slices.Compact(counts)) != all {
		t.Error("two swaps of the same count both succeeded")
	}
}

// The leader's stream to the frozen member is full when that member is removed.
func TestTheLeaderGoesOnAfterRemovingAMemberThatHasStoppedReading(t *testing.T) {
	s := startSite(t, etcd.Metadata)
	s.lead(t, s.Members[0])
	frozen := s.Members[2]
	writer := newNode(t, s.member, []string{s.Members[0].Config.ListenClient}, "/")
	writer.increment()
	frozen.Freeze()
	defer frozen.Thaw()
	for range 64 {
		writer.put(pair{Key: "large", Value: make([]byte, 512<<10)})
	}

	memberships := s.member.Memberships()
	i := slices.IndexFunc(memberships, func(m etcd.Membership) bool { return m.Name == frozen.Config.Name })
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	for len(s.member.Memberships()) == 3 && ctx.Err() == nil {
		_ = writer.Client().Remove(ctx, memberships[i].ID) // The memberships say whether it worked.
		time.Sleep(10 * time.Millisecond)
	}
	writer.increment()
	if left := s.member.Memberships(); len(left) != 2 || ctx.Err() != nil {
		t.Errorf("after 10 s the leader had not gone on, and the members are now %v", left)
	}
}

func TestWatchLeavesAMemberThatFallsSilent(t *testing.T) {
	cluster := etcdtest.Start(t, etcd.Metadata)
	leader := cluster.Leader()
	follower := cluster.Members[(slices.Index(cluster.Members, leader)+1)%3]
	writer := newNode(t, nil, []string{leader.Config.ListenClient}, "/")
	reader := newNode(t, nil, []string{follower.Config.ListenClient}, "/")
	write := func() metastore.Revision { return writer.put(pair{Key: "a", Value: []byte("1")}) }
	cluster.AwaitAll()

	txns, ended := reader.watch(0)
	await := func(revision metastore.Revision) {
		for receive(t, txns)[0].Revision < revision {
		}
	}
	await(write())
	_ = reader.Client().SetEndpoints(cluster.Endpoints())
	follower.Freeze()
	await(write())

	// The member that is left still answers, but for nobody.
	leader.Freeze()
	if receive(t, ended) == nil {
		t.Error("the watch ended without an error")
	}
}

func TestNodeGoesAroundItsOwnMember(t *testing.T) {
	s := startSite(t, etcd.Metadata)
	for _, leader := range s.Members[:2] {
		s.lead(t, leader)
		txns, ended := s.insider.watch(s.insider.put(pair{Key: "a", Value: []byte("1")}))
		mend := s.member.CutOff()
		if theirs, ours := s.outsider.increment(), s.insider.increment(); ours <= theirs {
			t.Errorf("the node counted to %d after another had reached %d", ours, theirs)
		}
		select {
		case <-txns:
		case <-ended:
		case <-time.After(time.Minute):
			t.Error("the watch stayed with the member")
		}
		mend()
	}
}

func TestOneMembersSuspicionDeposesNobody(t *testing.T) {
	s := startSite(t, etcd.Data) // slow to suspect, so that a busy machine causes no election
	s.lead(t, s.Members[1])
	s.AwaitAll()
	for range 3 {
		s.member.Campaign()
	}
	if leader := s.Leader(); leader == s.Members[0] {
		t.Errorf("%s took the lead from a sound leader", leader.Config.Name)
	}
}

// BenchmarkLeaderLoss measures the time from the loss of the leader to the end
// of a read and a commit. Run it with -benchtime 20x.
func BenchmarkLeaderLoss(b *testing.B) {
	for _, f := range faults {
		b.Run(f.name, func(b *testing.B) {
			s := startSite(b, etcd.Metadata)
			var pauses [2][]time.Duration
			for i := 0; b.Loop(); i++ {
				victim := s.Members[1+i%2]
				s.lead(b, victim)
				time.Sleep(2500 * time.Millisecond) // members are slower to give up just after a loss
				s.insider.increment()
				s.outsider.increment()
				undo := f.inject(victim)
				lost := time.Now()
				var both sync.WaitGroup
				for j, n := range []*node{s.insider, s.outsider} {
					both.Go(func() {
						n.put(pair{Key: "a", Value: []byte("1")})
						n.list("a", 0)
						pauses[j] = append(pauses[j], time.Since(lost))
					})
				}
				both.Wait()
				undo()
			}
			report(b, "insider", pauses[0])
			report(b, "outsider", pauses[1])
		})
	}
}

// BenchmarkCommit measures a commit on a follower's node, and on one with no member.
func BenchmarkCommit(b *testing.B) {
	s := startSite(b, etcd.Metadata)
	s.lead(b, s.Members[1])
	var waits [2][]time.Duration
	for b.Loop() {
		for j, n := range []*node{s.insider, s.outsider} {
			began := time.Now()
			n.put(pair{Key: "a", Value: make([]byte, 500)})
			waits[j] = append(waits[j], time.Since(began))
		}
	}
	report(b, "insider", waits[0])
	report(b, "outsider", waits[1])
}

func report(b *testing.B, name string, times []time.Duration) {
	slices.Sort(times)
	for label, i := range map[string]int{"p50": len(times) / 2, "p90": len(times) * 9 / 10, "max": len(times) - 1} {
		b.ReportMetric(times[i].Seconds()*1000, name+"-"+label+"-ms")
	}
}
