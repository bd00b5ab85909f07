package metastore_test

import (
	"bytes"
	"errors"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/meta/metastore/metastoretest"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/internal/transport/rpc/rpctest"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// A stage is two nodes that have both heard of a log with the ID 1.
type stage struct {
	*loop.Task
	*rpctest.Network
	t     *testing.T
	store metastoretest.Store
	a, b  node
}

type node struct {
	*metastore.Store
	kv *metastoretest.Client
}

func scenario(t *testing.T, body func(*stage)) {
	looptest.Run(t, func(task *loop.Task) {
		s := &stage{Task: task, Network: rpctest.New(task.Loop), t: t}
		s.a, s.b = s.join("a"), s.join("b")
		s.create(s.a, "log", 1)
		task.Sleep(time.Second)
		body(s)
	})
}

func (s *stage) must(_ any, err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *stage) join(name string) node {
	kv := &metastoretest.Client{Store: &s.store}
	n := node{metastore.New(s.Join(name), kv, slog.New(slog.DiscardHandler)), kv}
	s.must(nil, n.UpdateNode(s.Task, name, func(n *metastore.Node) error { n.Name = name; return nil }))
	versions := map[string]int64{}
	n.OnChain(func(log string) {
		if c := n.Chain(log); c != nil {
			if c.Version <= versions[log] {
				s.t.Errorf("%s went from version %d to %d", name, versions[log], c.Version)
			}
			versions[log] = c.Version
		}
	})
	return n
}

// deafen leaves a node with only what it asks for.
func (s *stage) deafen(n node, name string) {
	n.kv.Deaf = true
	s.Isolate(name)
}

func segment(id uint64) chain.Segment {
	return chain.Segment{ID: id, Placement: loglet.Placement{ID: id}}
}

func (s *stage) create(n node, name string, id uint64) *chain.Chain {
	c, err := n.Create(s.Task, name, chain.Create(chain.SwapRequest{}, segment(id)))
	s.must(c, err)
	return c
}

func (s *stage) update(n node, edit func(*chain.Chain) *chain.Change) *chain.Chain {
	c, err := n.Update(s.Task, "log", n.Chain("log").ID, func(c *chain.Chain) (*chain.Change, error) { return edit(c), nil })
	s.must(c, err)
	return c
}

// extend replaces the segment that the node takes to be open, after ten entries.
func (s *stage) extend(n node, id uint64) *chain.Chain {
	open := n.Chain("log").Open()
	end := batch.Boundary{Offset: 1, Position: open.Start + 10}
	return s.update(n, func(c *chain.Chain) *chain.Change { return extend(c, open.ID, end, c.Layout, segment(id)) })
}

func (s *stage) expectSegments(c *chain.Chain, want ...uint64) {
	s.t.Helper()
	var got []uint64
	for segment := range c.Segments.All() {
		got = append(got, segment.ID)
	}
	if !slices.Equal(got, want) {
		s.t.Errorf("the segments are %v, want %v", got, want)
	}
}

func TestAChangeFromAStaleMirrorLoses(t *testing.T) {
	scenario(t, func(s *stage) {
		s.deafen(s.b, "b")
		s.extend(s.a, 2)
		s.expectSegments(s.extend(s.b, 3), 1, 2)
	})
}

func TestAChangeThatTimesOutIsMadeOnceWheneverItArrives(t *testing.T) {
	// It times out after a second; the chain is then reread, and the change sent again.
	for delay := 997 * time.Millisecond; delay < 1010*time.Millisecond; delay += time.Millisecond / 2 {
		scenario(t, func(s *stage) {
			s.deafen(s.a, "a")
			s.a.kv.Divert = func(txn metastore.Txn) { s.After(delay, func() { s.store.Apply(txn) }) }
			before := len(s.store.History)
			s.expectSegments(s.extend(s.a, 2), 1, 2)
			if s.Sleep(time.Minute); len(s.store.History) != before+1 {
				t.Errorf("after a delay of %v, it was made %d times", delay, len(s.store.History)-before)
			}
		})
	}
}

func TestACreationThatWonUnheardDoesNotBringADeletedLogBack(t *testing.T) {
	scenario(t, func(s *stage) {
		s.a.kv.Divert = func(txn metastore.Txn) {
			s.store.Apply(txn)
			s.Go(func(t *loop.Task) {
				s.must(s.b.Refresh(t, "brief"))
				s.must(s.b.Delete(t, "brief", 7, 0, 1, chain.InheritedFence{}))
			})
		}
		if c := s.create(s.a, "brief", 7); c != nil {
			t.Errorf("the log was made again, with the segment that is now garbage: %+v", c.Open())
		}
		s.expectSegments(s.create(s.a, "brief", 8), 8)
	})
}

func TestALogIsNotConfusedWithAnEarlierOneOfItsName(t *testing.T) {
	scenario(t, func(s *stage) {
		s.deafen(s.b, "b")
		for id := range uint64(70) {
			s.extend(s.a, 2+id)
		}
		if c, err := s.a.Delete(s.Task, "log", 1, 0, 1, chain.InheritedFence{}); c == nil || err != nil {
			t.Fatalf("a deleter that had sealed only an old segment got %v, %v", c, err)
		}
		s.must(s.a.Delete(s.Task, "log", 71, 0, 1, chain.InheritedFence{}))
		s.create(s.a, "log", 100)
		_, err := s.b.Update(s.Task, "log", 1, func(c *chain.Chain) (*chain.Change, error) { return c.TrimBefore(5), nil })
		if !errors.Is(err, metastore.NoSuchLog("log")) {
			t.Errorf("a change meant for the old log returned %v", err)
		}
		s.expectSegments(s.b.Chain("log"), 100)

		s.must(nil, s.b.SortGarbage(s.Task))
		garbage, err := s.b.Garbage(s.Task, metastore.Shared)
		if len(garbage) != 71 || err != nil {
			t.Fatalf("there are %d pieces of garbage: %v", len(garbage), err)
		}
		s.must(nil, s.b.Collected(s.Task, garbage))
		for _, g := range garbage {
			if g.Placement.ID == 100 {
				t.Error("the new log's segment is garbage")
			}
		}
		if keys := slices.DeleteFunc(s.store.Keys(), func(key string) bool { return strings.Contains(key, "nodes") || key == "live/version" }); len(keys) != 2 {
			t.Errorf("these keys are left: %q", keys)
		}
	})
}

func TestAStaleProposerCannotPlaceASegmentOnARetiredNode(t *testing.T) {
	scenario(t, func(s *stage) {
		s.join("c")
		s.Sleep(time.Second)
		s.deafen(s.b, "b")
		s.must(nil, s.a.UpdateNode(s.Task, "c", func(n *metastore.Node) error { n.State = metastore.Retired; return nil }))

		next := segment(2)
		next.Placement.Members = []loglet.Member{{Node: "c"}}
		_, err := s.b.Update(s.Task, "log", 1, func(c *chain.Chain) (*chain.Change, error) {
			return extend(c, 1, batch.Boundary{}, c.Layout, next), nil
		})
		if err == nil || !strings.Contains(err.Error(), "c has retired") {
			t.Errorf("the change returned %v", err)
		}
		s.Sleep(time.Second)
		s.expectSegments(s.a.Chain("log"), 1)
	})
}

func TestANodeIsNotMarkedRetiredOnALookThatASegmentHasOvertaken(t *testing.T) {
	scenario(t, func(s *stage) {
		s.join("c")
		s.must(nil, s.a.UpdateNode(s.Task, "c", func(n *metastore.Node) error { n.State = metastore.Retiring; return nil }))
		s.Sleep(time.Second)

		next := segment(2)
		next.Placement.Members = []loglet.Member{{Node: "c"}}
		needed := errors.New("the node is needed")
		err := s.a.UpdateNode(s.Task, "c", func(n *metastore.Node) error {
			if slices.Contains(s.a.Chain("log").Open().Nodes(), "c") && n.State != metastore.Retired {
				return needed
			}
			s.update(s.b, func(c *chain.Chain) *chain.Change { return extend(c, 1, batch.Boundary{}, c.Layout, next) })
			n.State = metastore.Retired
			return nil
		})
		if n, _ := s.a.Node("c"); err != needed || n.State != metastore.Retiring {
			t.Errorf("the node holds a segment and is %s: %v", n.State, err)
		}
	})
}

func TestHintsAloneKeepAMirrorUpAndInAnyOrderNeverCorruptIt(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2}, {2, 1, 0}, {0, 2, 1}, {1, 0, 1, 0, 2}} {
		scenario(t, func(s *stage) {
			var hints []func()
			s.b.kv.Deaf = true
			s.Intercept = func(_, _ string, _ rpc.Frame, deliver func()) { hints = append(hints, deliver) }
			versions := []*chain.Chain{
				s.a.Chain("log"), s.extend(s.a, 2), s.update(s.a, func(c *chain.Chain) *chain.Change { return c.TrimBefore(5) }), s.extend(s.a, 3),
			}
			at := 0
			for _, i := range order {
				hints[i]()
				if s.Sleep(time.Second); i == at {
					at++
				}
				if !reflect.DeepEqual(s.b.Chain("log"), versions[at]) {
					t.Fatalf("after hint %d of %v, the mirror has %+v", i, order, s.b.Chain("log"))
				}
			}
			s.b.kv.Deaf = false
			if s.Sleep(time.Second); !reflect.DeepEqual(s.b.Chain("log"), versions[3]) {
				t.Errorf("once the watch has caught up, the mirror has %+v", s.b.Chain("log"))
			}
		})
	}
}

func TestAChangeCostsTheSameHoweverLongTheChain(t *testing.T) {
	scenario(t, func(s *stage) {
		s.deafen(s.b, "b")
		for id := range uint64(300) {
			s.extend(s.a, 2+id)
			s.b.kv.Read = 0
			s.must(s.b.Refresh(s.Task, "log")) // It reads the head, and then the three keys that changed.
			if written := s.store.History[len(s.store.History)-1]; len(written) > 3 || len(written[0].Value) > 200 || s.b.kv.Read > 4 {
				t.Fatalf("change %d wrote %d keys, with a head of %d bytes, and took %d to catch up with", id, len(written), len(written[0].Value), s.b.kv.Read)
			}
		}
	})
}

func TestAMirrorCatchesUpWithSegmentsThatWereDroppedMeanwhile(t *testing.T) {
	for _, trim := range []batch.Position{10, 20, 30, 50} {
		scenario(t, func(s *stage) {
			s.extend(s.a, 2)
			s.Sleep(time.Second)
			s.deafen(s.b, "b")
			for id := range uint64(4) {
				s.extend(s.a, 3+id)
			}
			s.update(s.a, func(c *chain.Chain) *chain.Change { return c.TrimBefore(trim) })
			want := s.update(s.a, func(c *chain.Chain) *chain.Change { return c.Drop(5) })
			s.must(nil, s.b.Sync(s.Task))
			for _, n := range []node{s.b, s.join("new")} {
				if got := n.Chain("log"); want.First != uint64(trim/10) || !reflect.DeepEqual(got, want) {
					t.Errorf("the mirror has %+v, want %+v", got, want)
				}
			}
		})
	}
}

func TestAValueInANewerFormatIsRefusedAndNeverOverwritten(t *testing.T) {
	scenario(t, func(s *stage) {
		head := s.store.History[len(s.store.History)-1][0]
		head.Value = append([]byte("7"), head.Value[1:]...)
		last := s.store.Apply(metastore.Txn{Then: []metastore.Pair{head}})
		_, err := s.a.Update(s.Task, "log", 1, func(c *chain.Chain) (*chain.Change, error) { return c.TrimBefore(5), nil })
		if err == nil || !strings.Contains(err.Error(), "format") || len(s.store.History) != int(last) {
			t.Errorf("a change returned %v", err)
		}
	})
}

// FuzzValues overwrites a head, a segment and the other kinds of key. Whatever
// the mirror takes must be a chain that can be used.
func FuzzValues(f *testing.F) {
	f.Add([]byte(`1{"id":1,"first":0,"cursors":{"a":1}}`), []byte(`1{"number":1,"start":10,"end":{"position":20}}`), []byte(`1{"name":"a"}`))
	f.Add([]byte(`1{"id":1,"first":1}`), []byte(`1{"number":1,"start":10}`), []byte(`1"live/logs/log/"`))
	f.Add([]byte{}, []byte{}, []byte{})
	f.Fuzz(func(t *testing.T, head, segment, other []byte) {
		scenario(t, func(s *stage) {
			s.extend(s.a, 2)
			s.extend(s.a, 3)
			written := s.store.History[len(s.store.History)-1]
			s.store.Apply(metastore.Txn{Then: []metastore.Pair{
				{Key: written[0].Key, Value: bytes.Clone(head)},
				{Key: written[1].Key, Value: bytes.Clone(segment)},
				{Key: "live/nodes/a", Value: other},
				{Key: "dead/logs/1", Value: other},
				{Key: "dead/placements/1", Value: other},
			}})
			s.Sleep(time.Second)
			_ = s.a.SortGarbage(s.Task)
			for _, c := range s.a.Chains() {
				for _, p := range []batch.Position{0, 15, 25} {
					if found := c.Holding(p); c.Segment(found.Number) != found {
						t.Errorf("segment %d is out of place", found.Number)
					}
				}
				c.Drop(c.Open().Number)
			}
		})
	})
}

func TestARefreshOfALongChainLooksOnlyAtItsHead(t *testing.T) {
	scenario(t, func(s *stage) {
		for id := range uint64(1000) {
			s.extend(s.a, id+2)
		}
		s.Sleep(time.Second)
		s.Isolate("b") // It gets no hints.
		s.b.kv.Scanned = 0
		s.Go(func(t *loop.Task) {
			s.must(s.a.Update(t, "log", 1, func(c *chain.Chain) (*chain.Change, error) { return c.TrimBefore(5), nil }))
		})
		for version := s.store.Revision(); s.store.Revision() == version; {
			s.Sleep(100 * time.Microsecond)
		}
		for range 2 {
			if c, err := s.b.Refresh(s.Task, "log"); err != nil || c.Trim != 5 {
				t.Errorf("the refresh gave the trim point %d: %v", c.Trim, err)
			}
		}
		if s.b.kv.Scanned != 2 {
			t.Errorf("two refreshes looked at %d keys", s.b.kv.Scanned)
		}
	})
}

// extend is the change that ends the segment with an ID, if it is open, and opens another.
func extend(c *chain.Chain, open uint64, end batch.Boundary, layout chain.Layout, next chain.Segment) *chain.Change {
	h := c.HandOver(end, chain.Successor{Segment: next, Layout: layout})
	h.From = open
	return c.Extend(h)
}
