package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/loop"
)

func TestAReplicaThatRestartsAsItsSequencerDiesIsVouchedForByAQuorum(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.drop(messages("quorum.append", "n1", "n3"))
		last := s.write(s.n1)
		s.n1.cutPower()
		s.n2.cutPower()
		s.wait(3 * time.Second)
		s.n2.start()
		s.soon(5*time.Second, "the log has been handed over", func() bool { return s.chain().Open().Number > 0 })
		s.expect(s.retry(last, s.n3).Value == 1, "the last entry was lost")
	})
}

// The other three could vouch for any disk of n2's from after the cut, so it must acknowledge nothing.
func TestTwoQuietReplicasThatAreCutOffAcknowledgeNothing(t *testing.T) {
	t.Parallel()
	for phase := range 4 {
		tell(t, setting{nodes: 5}, func(s *scenario) {
			s.wait(time.Duration(phase) * vouch.Tick / 3)
			s.write(s.n1)
			mend := s.drop(across("n1", "n2"))
			earlier := s.n2.backUp()
			a := s.send(s.n1)
			s.wait(time.Second)
			s.expect(!a.answered(), "an append was acknowledged that no witness had heard of")

			s.n1.cutPower()
			s.n2.cutPower()
			s.n2.restore(earlier)
			mend()
			s.n2.start()
			s.soon(5*time.Second, "the log has been handed over", func() bool { return s.chain().Open().Number > 0 })
		})
	}
}

func TestTwoBusyReplicasThatAreCutOffAcknowledgeNothing(t *testing.T) {
	t.Parallel()
	for _, rule := range []string{api.CommitWitnessed, api.CommitFast} {
		tell(t, setting{nodes: 5, commit: rule}, func(s *scenario) {
			for range 30 {
				s.write(s.n1)
			}
			s.drop(messages("vouch.keep", "", ""))
			if rule == api.CommitFast { // Three replicas need no witness, so the two are cut off from the third and from any spare.
				s.drop(func(m *message) bool { return m.method == "quorum.append" && m.to != "n1" && m.to != "n2" })
			}
			a := s.send(s.n1)
			s.wait(time.Second)
			s.expect(!a.answered(), "an append was acknowledged that no witness had heard of")
		})
	}
}

// A segment names n2's new incarnation before that has read the metadata store, and so before it could choose its witnesses.
func TestFourOfFiveServeThoughAReplicaDiesAgainAsItStarts(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.n2.kill()
		mend := s.drop(messages("", storeName, "n2"))
		s.n2.start()
		s.wait(3 * time.Second)
		s.swapTo("quorum", "n1", "n2", "n3")
		last := s.write(s.n1)
		open := s.chain().Open()
		s.expect(open.Placement.On("n2").Members[0].Incarnation == s.n2.node.engine.Incarnation, "the segment does not name n2's new incarnation")
		s.n1.cutPower()
		s.n2.cutPower()
		mend()
		s.n2.start()
		s.soon(5*time.Second, "the log has been handed over", s.hasOpened(open.Number+1))
		s.expect(s.retry(last, s.n3).Value == 1, "the last entry was lost")
	})
}

// n4 is the only other node that hears n2 acknowledge an entry, and then cannot say so.
func TestAnOlderDiskIsNotVouchedForWithoutTwoOfItsWitnesses(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*machine){
		"one is down":           (*machine).cutPower,
		"one has an empty disk": func(m *machine) { m.cutPower(); m.wipe(); m.start() },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{nodes: 5}, func(s *scenario) {
				mend := s.drop(across("n1", "n2", "n4"))
				earlier := s.n2.backUp()
				s.write(s.n1)
				s.n1.cutPower()
				s.n2.cutPower()
				lose(s.n4)
				s.n2.restore(earlier)
				mend()
				s.n2.start()
				s.wait(8 * time.Second)
				s.expect(s.chain().Open().Number == 0, "n2 and n3 decided the tail without n1")
			})
		})
	}
}

func TestANodeWhoseWitnessesWereAllReplacedAcknowledgesAgain(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		mend := s.drop(across("n5"))
		for _, m := range []*machine{s.n4, s.n3, s.n2} {
			m.cutPower()
			m.wipe()
			m.start()
			s.wait(5 * time.Second)
		}
		mend()
		s.wait(8 * time.Second)
		s.swapTo("quorum", "n5", "n4", "n3")
		s.drop(messages("quorum.append", "", "n3"))
		s.expect(s.send(s.n5).answered(), "n5 acknowledges nothing")
	})
}

// This is the remedy that the guarantees give for a cluster with an operator's own etcd.
func TestTwoOfFiveServeOnceTheRestRetireAndTheyRestart(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		gone := []*machine{s.n3, s.n4, s.n5}
		for _, m := range gone {
			m.cutPower()
		}
		s.expect(!s.send(s.n1).answered(), "two nodes acknowledged an append alone")
		for _, m := range gone {
			m.leaving = true
			_, err := ask(s.task, s.n1, forever, func(t *loop.Task, n *node) (any, error) { return nil, n.engine.Repairer.Retire(t, m.name) })
			s.succeed(err)
		}
		for _, m := range []*machine{s.n2, s.n1} {
			s.wait(removedAfter)
			m.kill()
			m.start()
		}
		s.write(s.n2)
	})
}
