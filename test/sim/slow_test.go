package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// throttle gives each node that matches an outgoing link of so many bytes a second for its appends.
func (s *story) throttle(match func(*message) bool, rate int) {
	free := map[string]time.Duration{}
	s.mending(s.net.addRule(func(m *message) bool {
		if m.method != "quorum.append" || !match(m) {
			return false
		}
		free[m.from] = max(free[m.from], s.now) + time.Duration(len(m.frame.Blobs[0]))*time.Second/time.Duration(rate)
		s.net.deliverAfter(free[m.from]-s.now, m)
		return true
	}))
}

// flood has a new writer send so many MiB at once, and waits for the answers.
func (s *story) flood(m *machine, mebibytes int) {
	w := s.newWriter(true)
	for range 4 * mebibytes {
		w.add(checker.Batch{Entries: 1}, 256<<10)
	}
	for !w.flush(s.task, m, forever) {
	}
}

// trickle appends a little for a while.
func (s *story) trickle(m *machine, d time.Duration) {
	for began := s.now; s.now-began < d; s.wait(100 * time.Millisecond) {
		s.write(m)
	}
}

func (s *story) handovers(kind chain.Kind) (n int) {
	for number := range s.chain().Open().Number + 1 {
		if s.chain().Segment(number).Origin.Kind == kind {
			n++
		}
	}
	return n
}

func TestALogLeavesASequencerWhoseLinkIsSlow(t *testing.T) {
	tell(t, setting{nodes: 5, large: true}, func(s *story) {
		s.throttle(messages("", "n1", ""), 4<<20)
		s.flood(s.n2, 16)
		open := s.chain().Open()
		s.expect(s.handovers(chain.ForSlow) == 1 && !slices.Contains(open.Nodes(), "n1"), "the log is on %q", open.Nodes())
	})
}

func TestABriefBacklogMovesNothing(t *testing.T) {
	tell(t, setting{nodes: 5, large: true}, func(s *story) {
		s.throttle(messages("", "n1", ""), 16<<20)
		for range 2 {
			s.flood(s.n2, 12)
			s.wait(2 * time.Second)
		}
		s.expect(s.chain().Open().Number == 0, "the log was handed over because %s", s.chain().Open().Origin.Reason)
	})
}

func TestALoadThatIsTooMuchForAnyLinkMovesEverMoreRarely(t *testing.T) {
	tell(t, setting{nodes: 5, large: true}, func(s *story) {
		s.throttle(messages("", "", ""), 2<<20)
		done := false
		flooding := s.task.Go(func(t *loop.Task) {
			for flooder := (&story{client: s.client, task: t}); !done; {
				flooder.flood(s.n5, 16)
			}
		})
		// The second move may follow the first after 8 s, and the third only 32 s after that.
		s.soon(25*time.Second, "the log has moved twice", func() bool { return s.handovers(chain.ForSlow) == 2 })
		s.wait(31 * time.Second)
		s.expect(s.handovers(chain.ForSlow) == 2, "%d moves", s.handovers(chain.ForSlow))
		done = true
		s.heal()
		s.soon(time.Minute, "the flood has ended", func() bool { return !flooding.Running() })
	})
}

func TestASequencerThatStarvesOneReplicaAfterAnotherIsBlamedItself(t *testing.T) {
	tell(t, setting{nodes: 5}, func(s *story) {
		s.drop(func(m *message) bool {
			return messages("quorum.append", "n1", s.chain().Open().Placement.Members[2].Node)(m)
		})
		s.trickle(s.n2, 10*time.Second)
		s.expect(s.handovers(chain.ForSlow) == 1 && s.handovers(chain.ForFailure) == 2,
			"%d moves after %d replicas were replaced", s.handovers(chain.ForSlow), s.handovers(chain.ForFailure))
	})
}

func TestASlowReplicaIsTriedEverMoreRarely(t *testing.T) {
	tell(t, setting{nodes: 4}, func(s *story) {
		s.drop(messages("quorum.append", "", "n3"))
		for began := s.now; s.now-began < time.Minute; {
			s.trickle(s.n2, 1500*time.Millisecond)
			s.swapTo("quorum")
		}
		s.expect(s.handovers(chain.ForFailure) <= 3 && s.handovers(chain.ForSlow) == 0,
			"it was replaced %d times, and the sequencer %d", s.handovers(chain.ForFailure), s.handovers(chain.ForSlow))
	})
}

func TestASlowReplicaIsStillBetterThanNone(t *testing.T) {
	tell(t, setting{}, func(s *story) {
		s.drop(messages("quorum.append", "", "n3"))
		s.trickle(s.n2, 15*time.Second)
		s.expect(s.handovers(chain.ForFailure) >= 4, "it was tried again only %d times", s.handovers(chain.ForFailure))
	})
}

// A virtual machine whose processor is taken for a moment misses its pings, and then catches up.
func TestAReplicaThatPausesBrieflyIsKeptAndOneThatStaysSilentIsNot(t *testing.T) {
	tell(t, setting{nodes: 5}, func(s *story) {
		s.trickle(s.n1, time.Second)
		resume := s.pause(s.n3)
		s.trickle(s.n1, 300*time.Millisecond)
		s.expect(s.n1.node.engine.Peers.Get("n3").Down, "the pause went unnoticed")
		resume()
		s.trickle(s.n1, 2*time.Second)
		s.expect(s.chain().Open().Number == 0, "the log was handed over because %s", s.chain().Open().Origin.Reason)

		s.pause(s.n3)
		s.trickle(s.n1, 1200*time.Millisecond)
		s.expect(!slices.Contains(s.chain().Open().Nodes(), "n3"), "the silent replica was kept")
	})
}

func TestAStandbyThatFallsFarBehindFetchesTheTable(t *testing.T) {
	tell(t, setting{large: true}, func(s *story) {
		fetched := false
		s.at(messages("sequencer.table.reply", "n1", "n2"), func() bool { fetched = true; return false })
		release := s.hold(messages("sequencer.feed.reply", "n1", "n2"))
		skipped := s.write(s.n1)
		s.trickle(s.n1, 1500*time.Millisecond)
		release()
		s.soon(time.Second, "the standby has fetched the table", func() bool { return fetched })
		first, later := skipped.position(), s.write(s.n1)
		s.n1.kill()
		s.expect(s.retry(skipped, s.n2).Value == uint64(first) && s.write(s.n2).position() == later.position()+1, "a retry landed again")
	})
}
