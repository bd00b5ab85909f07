package metastore

import (
	"cmp"
	"math"
	"slices"

	"github.com/switchyard-log/switchyard/loop"
)

// Of the transactions that compare a log's floor, one wins each round. A thousand readers that make their cursors at once
// would need a thousand rounds. So a node has one such transaction under way for each log, and the calls that arrive
// meanwhile share the next: a group commit.

// A floorQueue has the calls that wait to write a log's floor, oldest first.
type floorQueue struct{ calls []*floorCall }

type floorCall struct {
	plan    cursorPlan
	began   Revision
	refusal error // by the latest plan
	answer  func(error)
}

func (q *floorQueue) remove(call *floorCall) {
	q.calls = slices.DeleteFunc(q.calls, func(other *floorCall) bool { return other == call })
}

// commitInGroup queues a call and waits for its answer. The queue has a task of its own, so a caller that gives up affects no other.
func (s *Store) commitInGroup(t *loop.Task, id uint64, call *floorCall) error {
	q := s.floorQueues[id]
	if q == nil {
		q = new(floorQueue)
		s.floorQueues[id] = q
		s.endpoint.Go(func(t *loop.Task) {
			for len(q.calls) > 0 {
				s.commitGroup(t, id, q)
			}
			delete(s.floorQueues, id)
		})
	}
	defer q.remove(call)
	return t.Wait(func(done func(error)) { call.answer, q.calls = done, append(q.calls, call) })
}

// commitGroup tries one transaction for the oldest calls. If it loses to another node's, they stay at the head of the queue.
func (s *Store) commitGroup(t *loop.Task, id uint64, q *floorQueue) {
	group, writes := s.planGroup(id, q.calls[:min(len(q.calls), maxWrites)])
	var failure error
	if len(writes) > 0 {
		var won bool
		if won, failure = s.commitCursors(t, writes...); !won && failure == nil {
			return
		}
	}
	// A refusal has waited too, since it may rest on the writes before it.
	for _, call := range group {
		q.remove(call)
		call.answer(cmp.Or(failure, call.refusal))
	}
}

// planGroup plans each call as if those before it had been committed, so the floor and the limits hold within a transaction as between two.
func (s *Store) planGroup(id uint64, calls []*floorCall) (group []*floorCall, writes []*cursorWrite) {
	draft, written := s.Cursors.draft(id), map[string]bool{}
	for _, call := range calls {
		var write *cursorWrite
		if write, call.refusal = call.plan.on(draft, id, call.began); write != nil {
			if written[write.key] {
				continue // etcd refuses a transaction that writes a key twice.
			}
			writes, written[write.key] = append(writes, write), true
			_ = draft.put(Pair{Key: write.key, Value: write.value, Revision: math.MaxInt64}) // What was just encoded decodes.
		}
		group = append(group, call)
	}
	if len(writes) > 0 && !written[floorKey(id)] {
		draft.view(id, func(log *logCursors) { writes = append(writes, log.floorWrite(id, log.floor.position)) })
	}
	return group, writes
}
