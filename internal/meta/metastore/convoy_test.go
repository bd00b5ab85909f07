package metastore

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// strictStore takes transactions as an etcd with default limits does.
type strictStore struct {
	*testing.T
	revisions map[string]Revision
	requests  int
	// unanswered makes it apply each transaction, and then fail the call.
	unanswered bool
}

func (s *strictStore) commit(t *loop.Task, txn Txn) (Revision, error) {
	t.Sleep(time.Millisecond)
	s.requests++
	if max(len(txn.If), len(txn.Then)) > 128 {
		s.Errorf("a transaction has %d conditions and %d writes", len(txn.If), len(txn.Then))
	}
	for _, p := range txn.If {
		if s.revisions[p.Key] != p.Revision {
			return 0, nil
		}
	}
	revision := Revision(s.requests)
	for _, p := range txn.Then {
		if s.revisions[p.Key] == revision {
			s.Errorf("a transaction writes %s twice", p.Key)
		}
		s.revisions[p.Key] = revision
	}
	if s.unanswered {
		return 0, loop.ErrTimeout
	}
	return revision, nil
}

type convoyOutcome struct {
	revision Revision
	err      error
}

// commitAtOnce makes so many calls, each of which writes one key on condition that some key is absent.
func (s *strictStore) commitAtOnce(n int, keys func(i int) (absent, written string)) []convoyOutcome {
	outcomes := make([]convoyOutcome, n)
	looptest.Run(s.T, func(t *loop.Task) {
		line := &convoyLine{loop: t.Loop, send: s.commit}
		_ = loop.Each(t, outcomes, func(t *loop.Task, i int, _ convoyOutcome) error {
			absent, written := keys(i)
			outcomes[i].revision, outcomes[i].err = line.call(t, Txn{If: []Pair{{Key: absent}}, Then: []Pair{{Key: written}}})
			return nil
		})
	})
	return outcomes
}

func ownKey(i int) (absent, written string) { return fmt.Sprint(i), fmt.Sprint(i) }

func TestChangesShareRequestsAndAContestedOneFailsNoOther(t *testing.T) {
	const contested = 500
	s := &strictStore{T: t, revisions: map[string]Revision{fmt.Sprint(contested): -1}}
	for i, got := range s.commitAtOnce(1000, ownKey) {
		if want := max(s.revisions[fmt.Sprint(i)], 0); got != (convoyOutcome{want, nil}) || (want == 0) != (i == contested) {
			t.Errorf("change %d got %v, and its key has revision %d", i, got, want)
		}
	}
	if most := convoysOut + 1000/convoyPairs + convoyPairs; s.requests > most {
		t.Errorf("there were %d requests, and %d would do", s.requests, most)
	}
}

func TestOnlyOneOfTwoChangesThatExcludeEachOtherWins(t *testing.T) {
	for name, keys := range map[string]func(int) (string, string){
		"both write one key":               func(i int) (string, string) { return ownKey(i / 2) },
		"each writes what the other reads": func(i int) (string, string) { return fmt.Sprint(i ^ 1), fmt.Sprint(i) },
	} {
		outcomes := (&strictStore{T: t, revisions: map[string]Revision{}}).commitAtOnce(40, keys)
		for i := 0; i < len(outcomes); i += 2 {
			if (outcomes[i].revision == 0) == (outcomes[i+1].revision == 0) {
				t.Errorf("%s: changes %d and %d got %v", name, i, i+1, outcomes[i:i+2])
			}
		}
	}
}

func TestNoChangeOfAnUnansweredConvoyIsToldThatItLost(t *testing.T) {
	for i, got := range (&strictStore{T: t, revisions: map[string]Revision{}, unanswered: true}).commitAtOnce(40, ownKey) {
		if !errors.Is(got.err, loop.ErrTimeout) {
			t.Errorf("change %d got %v", i, got)
		}
	}
}

func TestACallSharesOnlyARequestThatBeginsAfterItThoughOthersHang(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		requests := 0
		line := &convoyLine{loop: task.Loop, send: func(task *loop.Task, _ Txn) (Revision, error) {
			began := Revision(task.Now().UnixNano())
			if requests++; requests <= convoysOut {
				task.Sleep(time.Minute)
			}
			task.Sleep(5 * time.Millisecond)
			return began, nil
		}}
		_ = loop.Each(task, make([]int, 100), func(task *loop.Task, i, _ int) error {
			task.Sleep(time.Duration(i) * time.Millisecond)
			called := task.Now()
			began, _ := line.call(task, Txn{})
			if began < Revision(called.UnixNano()) || i >= convoysOut && task.Since(called) > 2*convoyWait {
				t.Errorf("call %d took %v, and its request began %v after it", i, task.Since(called), time.Duration(int64(began)-called.UnixNano()))
			}
			return nil
		})
	})
}
