package metastore_test

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// rebuilt returns a chain of the log with the ID 1, from one segment's number to another's.
func (s *stage) rebuilt(first, open uint64) *chain.Chain {
	change := &chain.Change{Head: chain.Head{ID: 1, First: first}}
	for number := first; number <= open; number++ {
		segment := &chain.Segment{Number: number, ID: s.NewID(), Start: batch.Position(number)}
		if number < open {
			segment.End = &batch.Boundary{Offset: 1, Position: segment.Start + 1}
		}
		change.Segments = append(change.Segments, segment)
	}
	c, err := (*chain.Chain)(nil).Apply("log", 0, change)
	s.must(nil, err)
	return c
}

func TestAChainThatTakesManyTransactionsIsReplacedAtOnce(t *testing.T) {
	scenario(t, func(s *stage) {
		deaf, next := s.join("deaf"), s.rebuilt(5, 1000)
		deaf.kv.Deaf = true
		s.b.OnChain(func(string) {
			if c := s.b.Chain("log"); c.Segments.Len() != next.Segments.Len() {
				t.Errorf("a mirror showed %d segments", c.Segments.Len())
			}
		})
		replacing := loop.Spawn(s.Task, func(task *loop.Task) (any, error) { return nil, s.a.Replace(task, s.a.Chain("log"), next, nil) })
		s.Sleep(5 * time.Millisecond)
		late := s.join("late") // It loads the store halfway through.
		if late.Chain("log").Segments.Len() != 1 {
			t.Fatal("the replacement was too quick")
		}
		s.must(replacing.Wait(s.Task))
		s.must(deaf.Refresh(s.Task, "log"))
		s.Sleep(time.Second)

		for _, n := range []node{s.a, s.b, deaf, late, s.join("later")} {
			if !reflect.DeepEqual(slices.Collect(n.Chain("log").Segments.All()), slices.Collect(next.Segments.All())) {
				t.Errorf("a mirror has segments %d to %d", n.Chain("log").First, n.Chain("log").Open().Number)
			}
		}
		if keys := slices.DeleteFunc(s.store.Keys(), func(key string) bool { return !strings.HasPrefix(key, "live/logs/") }); len(keys) != next.Segments.Len()+1 {
			t.Errorf("the log has %d keys for %d segments", len(keys), next.Segments.Len())
		}
	})
}

func TestOnlyOneOfTwoRebuildsReplacesAChain(t *testing.T) {
	scenario(t, func(s *stage) {
		old, short := s.a.Chain("log"), s.rebuilt(0, 300)
		slower := loop.Spawn(s.Task, func(task *loop.Task) (any, error) { return nil, s.a.Replace(task, old, s.rebuilt(0, 900), nil) })
		s.must(nil, s.b.Replace(s.Task, old, short, nil))
		if _, err := slower.Wait(s.Task); !errors.Is(err, metastore.ErrChanged) {
			t.Errorf("the slower one ended with %v", err)
		}
		for _, n := range []node{s.a, s.b, s.join("later")} {
			if got := n.Chain("log").Open(); !reflect.DeepEqual(got, short.Open()) {
				t.Errorf("a mirror has the open segment %+v", got)
			}
		}
	})
}
