package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// crowd makes logs whose sequencer is n1, and then gives every node a slow processor.
func (s *scenario) crowd(logs int, stepTime time.Duration) (clients []*client) {
	for i := range logs {
		c := s.newClient(fmt.Sprint("tenant-", i))
		s.succeed(c.create(s.task, s.n1, chain.SwapRequest{ID: uint64(2 + i), Layout: chain.Layout{Replicas: 3}, Nodes: []string{"n1"}}))
		clients = append(clients, c)
	}
	s.wait(4 * time.Second)
	for _, m := range s.machines {
		m.node.stepTime = stepTime
	}
	return clients
}

// appendToEach starts an append to each client's log, and returns whether they have all been answered.
func (s *scenario) appendToEach(clients []*client, through ...*machine) (answered func() bool) {
	var appends []*appending
	for i, c := range clients {
		w := c.newWriter(true)
		appends = append(appends, w.add(checker.Batch{Entries: 1}, 0))
		s.task.Go(func(t *loop.Task) {
			for !w.flush(t, through[i%len(through)], forever) {
			}
		})
	}
	return func() bool { return !slices.ContainsFunc(appends, func(a *appending) bool { return a.answer == nil }) }
}

// The handovers together take far more processor time than any one of their timeouts allows.
func TestAStormOfHandoversEnds(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true, timed: true}, func(s *scenario) {
		clients := s.crowd(300, 200*time.Microsecond)
		s.n1.kill()
		killed := s.now
		s.soon(30*time.Second, "every log has served", s.appendToEach(clients, s.machines[1:]...))
		t.Logf("every log had served after %v of simulated time", s.now-killed)
		for _, m := range s.machines[1:] {
			m.node.stepTime = 0
		}
		for _, c := range clients {
			c.finish(s.task, []*machine{s.n2}, nil)
		}
	})
}

func TestStatusAsksTheReplicasOfOnlyAFewLogs(t *testing.T) {
	t.Parallel()
	tell(t, setting{large: true, timed: true}, func(s *scenario) {
		const logs = 150
		s.crowd(logs, 0)
		checks := 0
		s.drop(func(m *message) bool {
			if m.method == "quorum.check" {
				checks++
			}
			return false
		})
		status := s.clusterStatus(s.n2)
		s.expect(status.Healthy() && len(status.Logs) == logs+1, "status has %d logs, and says %q", len(status.Logs), status.Problems)
		for name, log := range status.Logs {
			s.expect(log.Tail != nil, "log %q has no tail", name)
		}
		s.expect(0 < checks && checks < logs/4, "one status made %d checks", checks)
	})
}

func TestStatusNamesEveryIdleLogWhoseReplicasDoNotAnswer(t *testing.T) {
	t.Parallel()
	tell(t, setting{large: true, timed: true}, func(s *scenario) {
		s.crowd(10, 0)
		s.drop(messages("quorum.check", "", ""))
		for name, log := range s.clusterStatus(s.n2).Logs {
			s.expect(log.Stopped, "log %q counts as serving", name)
		}
	})
}

// Most of the logs' files have been closed, and each call to a disk takes 50 ms, which the timeouts allow for.
func TestAnAppendToEachOfManyIdleLogsMovesNone(t *testing.T) {
	t.Parallel()
	tell(t, setting{large: true, timed: true}, func(s *scenario) {
		clients := s.crowd(250, 0)
		for _, m := range s.machines {
			m.node.diskDelay = 50 * time.Millisecond
		}
		prepared := 0
		s.drop(func(m *message) bool {
			if m.method == "quorum.prepare" {
				prepared++
			}
			return false
		})
		s.soon(30*time.Second, "every log has served", s.appendToEach(clients, s.machines...))
		s.wait(time.Second)
		s.expect(prepared == 0, "%d copies of new segments were prepared", prepared)
		for _, m := range s.machines {
			m.node.diskDelay = 0
		}
		for _, c := range clients {
			c.finish(s.task, []*machine{s.n2}, nil)
		}
	})
}
