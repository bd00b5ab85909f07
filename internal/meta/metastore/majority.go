package metastore

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// An operator's own etcd may lose writes, and only a node that has the mark of one can tell. So nothing is acknowledged or deleted on
// the strength of a write until a majority of the nodes have saved its mark. And no chain is changed, or shown to a client, until a
// majority have found their own marks in the store. The two share a node, which stops the others from going on without the write.

const (
	// majorityTimeout allows for a slow disk.
	majorityTimeout = 5 * time.Second
	majorityPause   = 50 * time.Millisecond
)

// Marks are the latest writes of each [KindOf] key that a node has seen. Its [KV] fails at a store that lacks one.
type Marks interface {
	// Latest returns them, without their values.
	Latest() []Pair
	// Note takes some writes as seen.
	Note([]Pair)
	// Save returns once the disk has the latest.
	Save(*loop.Task) error
}

// A marksRequest asks a node whether the store has its marks, and then to save any of the caller's with them.
type marksRequest struct{ Save []Pair }

var marksMethod = rpc.Method[marksRequest, rpc.Nothing]{Name: "metastore.marks"}

// Guard is for a store whose members nobody vouches for. It then takes a majority of each of some groups of nodes to rely on it.
func (s *Store) Guard(marks Marks, groups func() [][]string) {
	s.marks, s.groups = marks, groups
	marksMethod.Serve(s.endpoint, func(t *loop.Task, _ string, request *marksRequest) (*rpc.Nothing, error) {
		if _, err := s.Revision(t); err != nil || len(request.Save) == 0 {
			return &rpc.Nothing{}, err
		}
		marks.Note(request.Save)
		return &rpc.Nothing{}, marks.Save(t)
	})
}

// Guarded reports whether [Store.CheckMarks] and [Store.SaveMarks] have anything to do.
func (s *Store) Guarded() bool { return s.marks != nil }

// CheckMarks makes one attempt to show that the store has lost no write whose mark a majority has saved.
func (s *Store) CheckMarks(t *loop.Task) error {
	if !s.Guarded() {
		return nil
	}
	return s.askMajority(t, &marksRequest{})
}

// commitChecked is for a transaction that writes a mirror's version key. On a store that has gone back,
// that would lift the key above the other nodes' marks, and so hide the loss.
func (s *Store) commitChecked(t *loop.Task, txn Txn) (Revision, error) {
	if err := s.CheckMarks(t); err != nil {
		return 0, err
	}
	return s.kv.Commit(t, txn)
}

// SaveMarks makes one attempt to have a majority save the marks of all that this node has seen.
func (s *Store) SaveMarks(t *loop.Task) error {
	if !s.Guarded() {
		return nil
	}
	return s.askMajority(t, &marksRequest{Save: s.marks.Latest()})
}

// BeforeDeletion is [Store.SaveMarks] for the writes that have made some data garbage, which the mirror may not have yet.
// A node whose own disk saves nothing goes ahead after the check alone, since a full disk is freed only by deleting.
func (s *Store) BeforeDeletion(t *loop.Task) error {
	if !s.Guarded() {
		return nil
	}
	if err := s.Sync(t); err != nil {
		return err
	}
	if s.marks.Save(t) != nil {
		return s.CheckMarks(t)
	}
	return s.SaveMarks(t)
}

// askMajority waits for no more answers than it needs.
func (s *Store) askMajority(t *loop.Task, request *marksRequest) error {
	if !s.loaded {
		return ErrUnreachable
	}
	for _, nodes := range s.groups() {
		var (
			agreed   int
			failures []string
			answered loop.Signal
		)
		for _, name := range nodes {
			marksMethod.Go(s.endpoint, name, request, majorityTimeout, func(_ *rpc.Nothing, err error) {
				if err == nil {
					agreed++
				} else {
					failures = append(failures, err.Error())
				}
				answered.Broadcast()
			})
		}
		for len(nodes) > 0 && 2*agreed <= len(nodes) {
			if 2*len(failures) >= len(nodes) {
				return unreachable(fmt.Errorf("it takes a majority of %s to confirm that etcd has lost no write: %s", strings.Join(nodes, ", "), slices.Min(failures)))
			}
			answered.Wait(t)
		}
	}
	return nil
}
