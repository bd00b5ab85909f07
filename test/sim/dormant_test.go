package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// awaitDormancy waits until the log's sequencer and standby have both spilled their tables.
func (s *scenario) awaitDormancy() {
	for _, m := range s.machines {
		if m.node != nil {
			m.node.engine.Sequencers.InlineBytes = 0
		}
	}
	s.soon(30*time.Second, "the log is dormant", func() bool {
		e := s.sequencer().node.engine
		return e.Sequencers.Sequencer(e.Logs.Get(s.name)).Dormant() && len(s.sequencer().node.spills.files) == 1 && len(s.standby().node.spills.files) == 1
	})
	s.wait(50 * time.Millisecond)
}

func TestDormantLogsSendNoMessagesOfTheirOwn(t *testing.T) {
	t.Parallel()
	tell(t, setting{large: true, timed: true}, func(s *scenario) {
		clients := s.crowd(40, 0)
		var followers []*follower
		for _, c := range clients {
			followers = append(followers, c.follow(s.n3))
			defer followers[len(followers)-1].task.Cancel()
		}
		s.awaitRest()
		s.wait(time.Second)
		count, _ := s.traffic(30*time.Second, func(m *message) bool { return m.to == "n1" && strings.HasPrefix(m.method, "sequencer.") })
		s.expect(count <= 2*4, "two nodes sent the sequencers' node %d requests in three long polls", count)
		s.soon(time.Second, "every log has served", s.appendToEach(clients, s.n2))
		s.soon(100*time.Millisecond, "every follower has its entry", func() bool {
			return !slices.ContainsFunc(followers, func(f *follower) bool { return f.next == 0 })
		})
	})
}

func TestADormantLogWakesAgainAndAgainWithoutTheStoreOrANewSegment(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		f, open, last := s.follow(s.n5), s.chain().Open().ID, s.write(s.n2)
		defer f.task.Cancel()
		s.wait(2 * time.Second)
		s.drop(messages("", "", storeName))
		for range 3 {
			s.awaitDormancy()
			first := *last.answer
			s.expect(s.retry(last, s.n3) == first, "a retry got another answer than %v", first)
			s.awaitDormancy()
			last = s.write(s.n2)
			s.soon(20*time.Millisecond, "the follower has the entry", func() bool { return f.next == s.tail })
		}
		s.expect(s.n1.node.engine.Logs.Get(s.name).Chain.Open().ID == open, "waking has added a segment")
		s.soon(time.Second, "the spills are gone", func() bool { return len(s.n1.node.spills.files)+len(s.standby().node.spills.files) == 0 })
	})
}

func TestADormantLogFailsOverWithoutTheStoreAndWithItsTokens(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		last := s.write(s.n2)
		first, f := *last.answer, s.follow(s.n3)
		defer f.task.Cancel()
		s.awaitDormancy()
		s.drop(messages("", "", storeName))
		s.drop(messages("sequencer.announce", "", "n3")) // The follower's node has to find out for itself.
		s.n1.kill()
		s.expect(s.retry(last, s.n2) == first, "a retry got another answer than %v", first)
		s.write(s.n2)
		s.soon(2*time.Second, "the follower has the entry", func() bool { return f.next == s.tail })
	})
}

func TestALogWhoseSpillsAreAllLostKeepsItsTokens(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.awaitDormancy()
		last := s.write(s.n2)
		first := *last.answer
		s.awaitDormancy()
		for _, m := range []*machine{s.sequencer(), s.standby()} {
			for number := range m.node.spills.files {
				m.node.spills.files[number] = m.node.spills.removed // That of the first sleep lacks the last append.
			}
		}
		s.expect(s.retry(last, s.n3) == first, "a retry got another answer than %v", first)
	})
}

func TestAFollowerOfADormantLogOutlivesALostNotice(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		bystander := s.runningBystander()
		f := s.follow(bystander)
		defer f.task.Cancel()
		s.awaitDormancy()
		mend := s.drop(messages("", "n1", bystander.name))
		s.write(s.n2)
		mend()
		s.net.reset("n1", bystander.name)
		s.soon(time.Second, "the follower has the entry", func() bool { return f.next == s.tail })
	})
}

func TestRetentionRollsAndTrimsADormantLogOnTime(t *testing.T) {
	t.Parallel()
	tell(t, setting{large: true}, func(s *scenario) {
		s.succeed(s.setCursorAt(s.n2, 1))
		s.write(s.n2)
		s.readAll(s.n2)
		s.operate(func(t *loop.Task, e *engine.Engine) error {
			return e.SetPolicy(t, engine.Ref{Name: s.name}, chain.Policy{Retain: chain.Limit{Age: 50 * time.Second}})
		})
		s.awaitDormancy()
		s.soon(27*time.Second-s.now, "the log rolls at half the age", func() bool { return s.chain().Segments.Len() == 2 })
		rolled := s.now
		s.awaitDormancy()
		s.soon(rolled+54*time.Second-s.now, "the log is trimmed up to the cursor", func() bool { return s.chain().Trim == 1 })
		s.awaitDormancy()
		s.wait(5 * time.Second)
		s.succeed(s.setCursorAt(s.n2, 2))
		s.soon(3*time.Second, "the trim follows the cursor", func() bool { return s.chain().Trim == 2 })
		s.over = true
	})
}

func TestStatusPassesOverDormantLogsUntilTheyHaveAFault(t *testing.T) {
	t.Parallel()
	tell(t, setting{large: true, timed: true}, func(s *scenario) {
		const logs = 20
		s.crowd(logs-1, 0)
		s.awaitRest()
		s.clusterStatus(s.n1)
		s.operate(func(t *loop.Task, e *engine.Engine) error {
			named := len(e.ClusterStatus(t).Logs)
			s.expect(named <= 2, "the report names %d logs, which have two orders of replicas between them", named)
			return nil
		})
		count := func(match func(*engine.LogStatus) bool) (n int) {
			for _, l := range s.clusterStatus(s.n1).Logs {
				if match(l) {
					n++
				}
			}
			return n
		}
		well := func(l *engine.LogStatus) bool { return !l.Stopped && l.Tail != nil && *l.Copies == 3 }
		s.expect(count(well) == logs, "some logs are not shown to be well")

		s.swapTo("quorum", "n2", "n1", "n3") // That log has stood for others in the check of their storage.
		s.wait(2 * time.Second)
		mend := s.drop(messages("quorum.check", "n1", ""))
		s.expect(count(func(l *engine.LogStatus) bool { return l.Stopped }) == logs-1, "some logs count as serving, though no tail check would end")
		mend()
		s.awaitRest() // Mending resets the connections, so the logs hand over.
		s.expect(count(well) == logs, "some logs are not shown to be well again")

		s.n3.kill()
		s.wait(20 * time.Millisecond)
		s.expect(count(func(l *engine.LogStatus) bool { return *l.Copies == 2 }) == logs, "some logs do not lack a copy")
	})
}
