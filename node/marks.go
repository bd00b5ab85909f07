package node

import (
	"context"
	"fmt"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// Each save of the marks costs two fsyncs. They are the only guard against an operator's own etcd going back, so there they
// are saved at once, but for those of the cursors, which change all the time. The embedded members' disks are vouched for as well.
const (
	marksPause     = 20 * time.Millisecond
	slowMarksPause = 10 * time.Second
)

// savedMarks implements [metastore.Marks].
type savedMarks struct {
	*etcd.KV
	dataDir *dataDir
}

// Save lets the calls that wait for one write share the next.
func (s savedMarks) Save(t *loop.Task) error {
	wanted := s.Marks()
	if s.dataDir.get().Marks.Cover(wanted) {
		return nil
	}
	return t.Block(time.Minute, func(context.Context) error {
		return s.dataDir.update(func(m *memory) {
			if !m.Marks.Cover(wanted) {
				m.Marks = s.Marks()
			}
		})
	})
}

// marksToShare is nil with the embedded store.
func (r *incarnation) marksToShare() metastore.Marks {
	if len(r.dataDir.get().Metadata) == 0 {
		return nil
	}
	return savedMarks{r.kv.KV, r.dataDir}
}

// expectStore stops the node if the metadata store lacks a write that it has seen, in this run or an earlier one.
// If it went on as a replica, a node that has seen less could use it to give positions twice.
func (r *incarnation) expectStore(identity metastore.Pair) {
	self := r.dataDir.get()
	own := len(self.Metadata) > 0
	remedy := "stop every node, and rebuild the store with 'switchyard metadata restore', which keeps every entry"
	if own {
		remedy = "give etcd its latest data back; or delete its keys under " + storePrefix + ", " + remedy
	}
	var advanced loop.Signal
	r.kv.Expect(etcd.Expectations{
		Identity: identity, Marks: self.Marks,
		Advanced: advanced.Broadcast,
		WentBack: func(err error) { r.cancel(fmt.Errorf("%w: %s", err, remedy)) },
	})
	unsaved := func(kinds func(string) bool) bool {
		saved := r.dataDir.get().Marks
		for kind, mark := range r.kv.Marks() {
			if kinds(kind) && saved[kind] != mark {
				return true
			}
		}
		return false
	}
	keep := func(t *loop.Task) {
		for {
			for !unsaved(func(string) bool { return true }) {
				advanced.Wait(t)
			}
			for due := t.Now().Add(slowMarksPause); t.Now().Before(due) && !unsaved(func(kind string) bool { return own && kind != metastore.CursorKind }); {
				advanced.WaitFor(t, due.Sub(t.Now()))
			}
			r.remember(t, func(m *memory) { m.Marks = r.kv.Marks() })
			t.Sleep(marksPause)
		}
	}
	r.loop.Post(func() { r.loop.Go(keep) })
}
