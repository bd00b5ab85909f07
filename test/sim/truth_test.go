package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

func (s *scenario) clusterStatus(m *machine) *engine.ClusterStatus {
	report, err := ask(s.task, m, forever, func(t *loop.Task, n *node) (*engine.ClusterStatus, error) {
		report, chains := n.engine.ClusterStatus(t), n.engine.Store.Chains()
		for i, l := range n.engine.LogStatuses(t, report, chains) {
			report.Logs[chains[i].Name] = &l
		}
		return report, nil
	})
	s.succeed(err)
	return report
}

// says requires each of some nodes to have a problem with a text in it, or none if that is empty.
func (s *scenario) says(text string, machines ...*machine) {
	for _, m := range machines {
		report := s.clusterStatus(m)
		problems := strings.Join(append(report.Problems, report.Consequences...), "\n")
		s.expect(strings.Contains(problems, text) && (text == "") == (problems == ""), "%s should say %q, and says %q", m.name, text, problems)
	}
}

func TestStatusNamesTwoNodesThatCannotConnect(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.says("", s.machines...)
		mend := s.drop(messages("", "n4", "n5"))
		s.wait(3 * time.Second)
		s.says("nodes n4 and n5 cannot connect", s.machines...)
		mend()
		s.wait(time.Second)
		s.says("", s.machines...)
	})
}

func TestANodeThatHasLostOnlyItsOwnLinksToALogAdvisesNoLoss(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.swapTo("quorum", "n1", "n2", "n3")
		s.cutFrom("n5", "n1", "n2")
		s.wait(3 * time.Second)
		n5 := s.machines[4]
		s.says("takes no appends at n5, which cannot reach its sequencer on n1", n5)
		problems := strings.Join(s.clusterStatus(n5).Problems, "\n")
		s.expect(!strings.Contains(problems, "accept-loss"), "n5 says %s", problems)
	})
}

// An append waits at n5 for as long as the cut lasts, while every other node's are answered at once.
func TestStatusDoesNotBlameALogForOneNodesLinkToIt(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.swapTo("quorum", "n1", "n2", "n3")
		n5 := s.machines[4]
		s.write(n5)
		s.cutFrom("n5", "n1")
		s.send(n5)
		s.trickle(s.n2, 8*time.Second)
		for _, m := range s.machines {
			report := s.clusterStatus(m)
			problems := strings.Join(append(report.Problems, report.Consequences...), "\n")
			s.expect(!strings.Contains(problems, `"log" does not serve`) && !strings.Contains(problems, "cannot keep up"), "%s says %s", m.name, problems)
		}
		s.says(`log "log" takes no appends at n5`, s.n2, s.n3, n5)
		s.expect(!s.clusterStatus(s.n2).Logs["log"].Stopped, "the log counts as stopped")
	})
}

func TestStatusNamesANodeThatCannotReachTheStore(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.drop(messages("", "n3", storeName))
		s.says("node n3 cannot reach the metadata store", s.n1)
	})
}

func TestStatusNamesAnIdleLogWhoseLogletIsGone(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.swapTo(centralName)
		s.wait(time.Second)
		s.drop(across(centralName))
		s.says(`log "log" does not serve`, s.machines...)
		s.expect(s.clusterStatus(s.n2).Logs["log"].Stopped, "the log counts as serving")
	})
}

func TestStatusAdvisesNoSwapWhileTheStoreIsDown(t *testing.T) {
	tell(t, setting{}, func(s *scenario) {
		s.swapTo(centralName)
		s.wait(time.Second)
		s.drop(across(centralName))
		s.drop(across(storeName))
		s.wait(3 * time.Second)
		s.says("no log can be swapped", s.n2)
		advice := map[finding.Code]string{}
		for _, f := range s.clusterStatus(s.n2).Findings {
			advice[f.Code] = f.Action
			s.expect(!strings.Contains(f.Action, "swap"), "status says %v", f)
		}
		s.expect(advice["LOG_STOPPED"] == "first deal with STORE_SILENT", "the advice is %q", advice)
	})
}

func TestStatusNamesALogThatCannotKeepUpButNotABurst(t *testing.T) {
	t.Parallel()
	tell(t, setting{large: true}, func(s *scenario) {
		s.throttle(messages("", "", ""), 2<<20)
		burst := s.inBackground(func(t *loop.Task) error { return (&scenario{client: s.client, task: t}).flooding(s.n2, 1) })
		s.wait(600 * time.Millisecond)
		s.says("", s.n1)
		s.soon(5*time.Second, "the burst is over", func() bool { return !burst.Running() })

		overload := s.inBackground(func(t *loop.Task) error { return (&scenario{client: s.client, task: t}).flooding(s.n2, 10) })
		s.wait(4500 * time.Millisecond)
		s.says(`log "log" cannot keep up`, s.n1, s.n3)
		log := s.clusterStatus(s.n3).Logs["log"]
		s.expect(log.Backlog > 0 && log.Rate > 0 && log.Latency(0.5) > time.Second, "the figures are %+v", log)
		s.soon(time.Minute, "the overload is over", func() bool { return !overload.Running() })
	})
}

func (s *scenario) flooding(m *machine, mebibytes int) error {
	s.flood(m, mebibytes)
	return nil
}

func TestStatusNamesSegmentsThatOneZoneCouldStop(t *testing.T) {
	t.Parallel()
	tell(t, sixInThreeZones, func(s *scenario) {
		for _, m := range s.inZone(s.n3.zone) {
			m.kill()
		}
		s.trickle(s.n1, time.Second)
		s.says("have most of their copies in one zone", s.n1)
		s.heal()
		s.wait(6 * time.Second)
		s.says("", s.machines...)
	})
}

func TestTwoZonesAreAWarningAndNoProblem(t *testing.T) {
	t.Parallel()
	tell(t, setting{zones: 2}, func(s *scenario) {
		s.says("", s.n1)
		s.expect(len(s.clusterStatus(s.n1).Warnings) == 1, "there is no warning")
	})
}

func TestStatusIsNotHealthyUntilARestartedNodeHasJoined(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4}, func(s *scenario) {
		release := s.hold(messages("store.commit", "n4", ""))
		s.hold(messages("store.range", "n4", ""))
		s.n4.kill()
		s.n4.start()
		s.wait(2 * time.Second)
		s.says("node n4 is starting", s.n1)
		release()
	})
}

// The store still answers reads. A roll that took that for enough would end the standby's successor, and could record no other.
func TestARollThatTheStoreCannotRecordLeavesTheLogItsFailover(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4}, func(s *scenario) {
		s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{Layout: chain.Layout{SegmentBytes: 1 << 20}}, forever))
		s.awaitSegment(1)
		s.soon(time.Second, "the standby has recorded its successor", func() bool { return s.chain().Successor != nil })
		s.mending(s.store.fill())
		s.flood(s.n1, 2)
		s.wait(3 * time.Second)
		s.n1.kill()
		s.soon(time.Second, "the append has its answer", s.send(s.n2).answered)
	})
}

// With no successor to replace, a handover makes no test write, and its own write is retried without end.
func TestStatusSaysThatAHandoverWaitsForAStoreThatTakesNoWrites(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		standby := s.standby()
		s.hold(messages("store.commit", standby.name, storeName))
		s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{Layout: chain.Layout{SegmentBytes: 1 << 20}}, forever))
		s.awaitSegment(1)
		s.expect(s.chain().Successor == nil, "the new segment has a successor already")
		s.mending(s.store.fill())
		s.flood(s.n1, 2)
		s.wait(3 * time.Second)
		s.says("the metadata store takes no writes", s.n1)
	})
}

// The log serves, but it has no successor, and so would not survive another failure.
func TestStatusSaysThatAFailoverIsNotRecordedInAStoreThatTakesNoWrites(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.write(s.n2)
		s.soon(time.Second, "the standby has recorded its successor", func() bool { return s.chain().Successor != nil })
		s.mending(s.store.fill())
		resume := s.pause(s.n1)
		s.write(s.n2)
		resume()
		s.wait(3 * time.Second)
		s.says("the metadata store takes no writes", s.n1)
	})
}

func TestStatusDoesNotBlameALogForOneSlowGateway(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true, busy: true}, func(s *scenario) {
		s.perRequest = 1
		s.slowToReceive(messages("", "n5", ""), 1<<20)
		flood := s.inBackground(func(t *loop.Task) error { return (&scenario{client: s.client, task: t}).flooding(s.n5, 8) })
		s.trickle(s.n2, 5*time.Second)
		s.soon(50*time.Millisecond, "an append through another node has its answer", s.start(s.n2).answered)
		report := s.clusterStatus(s.n2)
		problems := strings.Join(append(report.Problems, report.Consequences...), "\n")
		s.expect(!strings.Contains(problems, "cannot keep up"), "the status says %s", problems)
		s.soon(time.Minute, "the flood is over", func() bool { return !flood.Running() })
	})
}
