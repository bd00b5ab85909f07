package metastore

import (
	"strings"

	"github.com/switchyard-log/switchyard/loop"
)

// Two nodes that cannot hear each other may both reach the store. So one that is about to take another for lost
// first calls the roll there. Every node answers the latest call, also when it starts or comes back much later.
// A node that has not answered a call has therefore not been in touch with the store since. No backup has these keys.
const (
	rollCallKey  = livePrefix + "rollcall"
	answerPrefix = "present/"
)

// CallRoll makes one attempt to have every node answer, and returns the revision of the call.
func (s *Store) CallRoll(t *loop.Task) (Revision, error) {
	call, err := s.kv.Commit(t, Txn{Then: []Pair{{Key: rollCallKey, Value: encode(s.endpoint.Name)}}})
	if err != nil {
		return 0, unreachable(err)
	}
	return call, nil
}

// Answered names the nodes that have answered since a call, in one attempt.
func (s *Store) Answered(t *loop.Task, call Revision) (names []string, _ error) {
	pairs, _, err := s.kv.Range(t, answerPrefix, call)
	if err != nil {
		return nil, unreachable(err)
	}
	for _, pair := range pairs {
		names = append(names, strings.TrimPrefix(pair.Key, answerPrefix))
	}
	return names, nil
}

// A rollCall is the latest call that this process has seen, and its latest answer.
type rollCall struct {
	called, answered Revision
	answering        *loop.Task
}

func (s *Store) absorbRollCall(pair Pair) {
	r := &s.rollCall
	if r.called = max(r.called, pair.Revision); r.answered >= r.called || r.answering.Running() {
		return
	}
	r.answering = s.endpoint.Go(func(t *loop.Task) {
		for backoff := (loop.Backoff{Min: majorityPause, Max: mirrorLag}); r.answered < r.called; {
			called := r.called
			if _, err := s.kv.Commit(t, Txn{Then: []Pair{{Key: answerPrefix + s.endpoint.Name, Value: encode(called)}}}); err != nil {
				backoff.Wait(t)
			} else {
				r.answered = called
			}
		}
	})
}
