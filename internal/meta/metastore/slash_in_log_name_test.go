package metastore_test

// Refresh is given a client's text as the log's name. "LOG/ID" is the prefix of that log's segments without its head, which a
// mirror that is behind would keep as staged, though they do not fit the next head.

import (
	"fmt"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

func TestANameWithASlashLeavesTheMirrorSound(t *testing.T) {
	scenario(t, func(s *stage) {
		s.deafen(s.b, "b")
		for id := range uint64(3) {
			s.extend(s.a, 2+id)
		}
		_, _ = s.b.Refresh(s.Task, fmt.Sprintf("log/%016x", 1)) // To refuse it is fine.
		s.b.kv.Deaf = false
		s.Sleep(time.Second)

		s.extend(s.a, 5)
		s.update(s.a, func(c *chain.Chain) *chain.Change { return c.TrimBefore(batch.Position(30)) })
		s.update(s.a, func(c *chain.Chain) *chain.Change { return c.Drop(3) })
		s.Sleep(time.Minute)
		if got, want := s.b.Chain("log").Version, s.a.Chain("log").Version; got != want {
			t.Errorf("a minute later the watch has brought version %d, not %d", got, want)
		}
		if err := s.b.Sync(s.Task); err != nil {
			t.Errorf("the node cannot read the store: %v", err)
		}
	})
}

func TestAMirrorThatFailsToApplyAChangeStartsAgain(t *testing.T) {
	scenario(t, func(s *stage) {
		s.Isolate("b") // It has only its watch.
		s.store.Apply(metastore.Txn{Then: []metastore.Pair{{Key: "live/nodes/c", Value: []byte("garbled")}}})
		s.Sleep(time.Second)
		s.store.Apply(metastore.Txn{Then: []metastore.Pair{{Key: "live/nodes/c"}}})
		s.extend(s.a, 2)
		s.Sleep(time.Second)
		s.expectSegments(s.b.Chain("log"), 1, 2)
	})
}

func TestAMirrorDropsWhatIsStagedIfAHeadDoesNotFitIt(t *testing.T) {
	scenario(t, func(s *stage) {
		s.Isolate("a")
		s.deafen(s.b, "b")
		// Only a sees a key that is written and deleted again, since b's watch is held back.
		stray := fmt.Sprintf("live/logs/log/%016x/%016x", 1, 9)
		s.store.Apply(metastore.Txn{Then: []metastore.Pair{{Key: stray, Value: []byte("garbled")}}})
		s.store.Apply(metastore.Txn{Then: []metastore.Pair{{Key: stray}}})
		s.Sleep(time.Second)
		s.extend(s.b, 2)
		s.Sleep(time.Second)
		s.expectSegments(s.a.Chain("log"), 1, 2)
	})
}
