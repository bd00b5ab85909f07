package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// throttle gives each node that matches an outgoing link of so many bytes a second for its appends and load tests.
func (s *scenario) throttle(match func(*message) bool, rate int) {
	free := map[string]time.Duration{}
	s.mending(s.net.addRule(func(m *message) bool {
		if m.method != "quorum.append" && m.method != "peers.fill" || !match(m) {
			return false
		}
		free[m.from] = max(free[m.from], s.now) + time.Duration(len(m.frame.Blobs[0]))*time.Second/time.Duration(rate)
		s.net.deliverAfter(free[m.from]-s.now, m)
		return true
	}))
}

// flood has a new writer send so many MiB at once, and waits for the answers.
func (s *scenario) flood(m *machine, mebibytes int) {
	w := s.newWriter(true)
	for range 4 * mebibytes {
		w.add(checker.Batch{Entries: 1}, 256<<10)
	}
	for !w.flush(s.task, m, forever) {
	}
}

// trickle appends a little for a while.
func (s *scenario) trickle(m *machine, d time.Duration) {
	for began := s.now; s.now-began < d; s.wait(100 * time.Millisecond) {
		s.write(m)
	}
}

func (s *scenario) handovers(kind chain.Kind) (n int) {
	for number := range s.chain().Open().Number + 1 {
		if s.chain().Segment(number).Origin.Kind == kind {
			n++
		}
	}
	return n
}

func TestALogLeavesASequencerWhoseLinkIsSlow(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true}, func(s *scenario) {
		s.throttle(messages("", "n1", ""), 4<<20)
		s.flood(s.n2, 16)
		open := s.chain().Open()
		s.expect(s.handovers(chain.ForSlow) == 1 && !slices.Contains(open.Nodes(), "n1"), "the log is on %q", open.Nodes())
	})
}

// slowToReceive gives each node that matches an incoming link of so many bytes a second for its large frames.
func (s *scenario) slowToReceive(match func(*message) bool, rate int) {
	free := map[string]time.Duration{}
	s.mending(s.net.addRule(func(m *message) bool {
		if m.frame.Size() < 16<<10 || m.from == m.to || !match(m) {
			return false
		}
		free[m.to] = max(free[m.to], s.now) + time.Duration(m.frame.Size())*time.Second/time.Duration(rate)
		s.net.deliverAfter(free[m.to]-s.now, m)
		return true
	}))
}

// Its own batches never queue, and its heartbeats are on time.
func TestALogLeavesASequencerThatIsSlowToReceive(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{256 << 10, 2 << 20} {
		tell(t, setting{nodes: 5, large: true}, func(s *scenario) {
			s.perRequest = 1
			s.slowToReceive(messages("", "", "n1"), rate)
			began := s.now
			s.flood(s.n2, 24)
			s.expect(s.handovers(chain.ForSlow) == 1 && s.now-began < 20*time.Second, "the log is on %s after %v", s.chain().Open().Sequencer, s.now-began)
		})
	}
}

func TestALogStaysIfEveryNodeIsSlowToReceiveOrOnlyAGatewayToSend(t *testing.T) {
	t.Parallel()
	for _, slow := range []func(*message) bool{messages("", "", ""), messages("", "n4", "")} {
		tell(t, setting{nodes: 5, large: true}, func(s *scenario) {
			s.perRequest = 1
			s.slowToReceive(slow, 2<<20)
			s.floodFor(s.n4, 15*time.Second)
		})
	}
}

func TestABriefBacklogMovesNothing(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true}, func(s *scenario) {
		s.throttle(messages("", "n1", ""), 16<<20)
		for range 2 {
			s.flood(s.n2, 12)
			s.wait(2 * time.Second)
		}
		s.expect(s.chain().Open().Number == 0, "the log was handed over because %s", s.chain().Open().Origin.Reason)
	})
}

// floodFor keeps the log saturated for a while, in which it must keep its sequencer.
func (s *scenario) floodFor(m *machine, d time.Duration) {
	done := false
	flooding := s.task.Go(func(t *loop.Task) {
		for flooder := (&scenario{client: s.client, task: t}); !done; {
			flooder.flood(m, 16)
		}
	})
	for began, open := s.now, s.chain().Open(); s.now-began < d; s.wait(10 * time.Millisecond) {
		s.expect(s.chain().Open().Sequencer == open.Sequencer, "the log has moved because %s", s.chain().Open().Origin.Reason)
	}
	done = true
	s.heal()
	s.soon(time.Minute, "the flood has ended", func() bool { return !flooding.Running() })
}

func TestALoadThatIsTooMuchForAnyLinkMovesNothing(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true}, func(s *scenario) {
		tests := 0
		s.mending(s.net.addRule(func(m *message) bool {
			if m.method == "peers.test" {
				tests++
			}
			return false
		}))
		s.throttle(messages("", "", ""), 2<<20)
		s.floodFor(s.n5, 56*time.Second)
		s.expect(s.chain().Open().Sequencer == "n1" && s.handovers(chain.ForSlow) == 0, "%d moves", s.handovers(chain.ForSlow))
		s.expect(tests > 0 && tests <= 14, "other nodes were asked for %d load tests", tests)
	})
}

// The sequencer's queue is first come, first served. If it were longer than a gateway waits, a
// gateway would send its appends again, to the back of that queue, and might never get through.
func TestAnOverloadQueuesAtTheBusyGatewaysAndNotAtTheSequencer(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true, busy: true}, func(s *scenario) {
		s.perRequest = 16 // That is 4 MiB, about the most that a node takes. A window cannot split a request.
		var floods []*loop.Task
		busy := []*machine{s.n2, s.n3, s.n4}
		for _, m := range busy {
			s.flood(m, 14) // This opens its window.
		}
		s.throttle(messages("", "", ""), 16<<20)
		for _, m := range busy {
			floods = append(floods, s.task.Go(func(t *loop.Task) { (&scenario{client: s.client, task: t}).flood(m, 48) }))
		}
		s.wait(4500 * time.Millisecond)
		began := s.now
		s.write(s.n5)
		s.expect(s.now-began < timeouts.Resend, "a lone append took %v", s.now-began)
		s.expect(slices.ContainsFunc(floods, (*loop.Task).Running), "the floods ended too soon")
		s.heal()
		s.soon(time.Minute, "the floods have ended", func() bool { return !slices.ContainsFunc(floods, (*loop.Task).Running) })
	})
}

// Its batches queue, but a load test shows that its link has room.
func TestASequencerWhoseReplicasAreBothSlowStays(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true}, func(s *scenario) {
		s.throttle(messages("quorum.append", "n1", ""), 4<<20)
		s.floodFor(s.n2, 8*time.Second)
		s.expect(s.handovers(chain.ForSlow) == 0, "the log has moved")
	})
}

// Its link seems slow only because its process is so often kept from running. That load would follow the log.
func TestASequencerThatIsShortOfProcessorTimeStays(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true}, func(s *scenario) {
		s.throttle(messages("", "n1", ""), 4<<20)
		// The pauses build up. One of 9 ms out of the blue is how a freeze begins, and is taken for one.
		pause := time.Millisecond
		s.mending(s.task.Every(12*time.Millisecond, func() {
			pause = min(pause+100*time.Microsecond, 9*time.Millisecond)
			s.task.After(pause, s.n1.node.paused.close(&s.clock))
		}).Cancel)
		s.floodFor(s.n2, 8*time.Second)
		s.expect(s.handovers(chain.ForSlow) == 0, "the log has moved")
	})
}

// loseFrames has TCP lose a share of the frames to and from a node, each of which holds up its connection for a retransmission timeout.
func (s *scenario) loseFrames(name string, share float64) {
	s.mending(s.net.addRule(func(m *message) bool {
		if last := s.net.links[route{m.from, m.to, m.frame.Lane}]; across(name)(m) && last != nil && *last < s.now+time.Millisecond && s.chance(share) {
			*last = s.now + 200*time.Millisecond
		}
		return false
	}))
}

func TestALossyNetworkMovesNoLogForSlowness(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		for _, m := range s.machines {
			s.loseFrames(m.name, 0.005)
		}
		s.mending(s.task.Every(20*time.Millisecond, func() { s.start(s.n2) }).Cancel)
		s.wait(12 * time.Second)
		s.expect(s.handovers(chain.ForSlow) == 0, "the log has moved")
	})
}

func TestAQuietLogLeavesASequencerWhoseLinkIsLossy(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.loseFrames("n1", 0.01)
		s.mending(s.task.Every(20*time.Millisecond, func() { s.start(s.n2) }).Cancel)
		s.soon(5*time.Second, "the log has moved", func() bool { return s.chain().Open().Sequencer != "n1" })
	})
}

func TestASequencerThatStarvesOneReplicaAfterAnotherIsBlamedItself(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.drop(func(m *message) bool {
			return messages("quorum.append", "n1", s.chain().Open().Placement.Members[2].Node)(m)
		})
		s.trickle(s.n2, 10*time.Second)
		s.expect(s.handovers(chain.ForSlow) == 1 && s.handovers(chain.ForFailure) == 2,
			"%d moves after %d replicas were replaced", s.handovers(chain.ForSlow), s.handovers(chain.ForFailure))
	})
}

// As above, but no more than two of the dropouts are ever within the 8 s for which one counts.
func TestDropoutsThatAreFarApartAreNotTheSequencersFault(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		dropouts := 0
		s.drop(func(m *message) bool {
			return s.handovers(chain.ForFailure) < dropouts && messages("quorum.append", "n1", s.chain().Open().Placement.Members[2].Node)(m)
		})
		for dropouts = 1; dropouts <= 3; dropouts++ {
			s.trickle(s.n2, 5*time.Second)
		}
		dropouts = 0
		s.expect(s.handovers(chain.ForSlow) == 0 && s.handovers(chain.ForFailure) == 3,
			"%d moves after %d replicas were replaced", s.handovers(chain.ForSlow), s.handovers(chain.ForFailure))
	})
}

func TestASlowReplicaIsTriedEverMoreRarely(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4}, func(s *scenario) {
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
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.drop(messages("quorum.append", "", "n3"))
		s.trickle(s.n2, 15*time.Second)
		s.expect(s.handovers(chain.ForFailure) >= 4, "it was tried again only %d times", s.handovers(chain.ForFailure))
	})
}

// A virtual machine whose processor is taken for a moment misses its pings, and then catches up.
func TestAReplicaThatPausesBrieflyIsKeptAndOneThatStaysSilentIsNot(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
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
	t.Parallel()
	tell(t, setting{large: true}, func(s *scenario) {
		fetched := false
		s.at(messages("sequencer.table.reply", "n1", "n2"), func() bool { fetched = true; return false })
		release := s.hold(messages("sequencer.delta.reply", "n1", "n2"))
		skipped := s.write(s.n1)
		s.trickle(s.n1, 1500*time.Millisecond)
		release()
		s.soon(time.Second, "the standby has fetched the table", func() bool { return fetched })
		first, later := skipped.position(), s.write(s.n1)
		s.n1.kill()
		s.expect(s.retry(skipped, s.n2).Value == uint64(first) && s.write(s.n2).position() == later.position()+1, "a retry landed again")
	})
}

// Loss makes a link carry little, and makes the sequencer's calls to its rivals time out.
func TestALogLeavesABadLinkThatLosesTheFirstComparison(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true, busy: true}, func(s *scenario) {
		s.throttle(messages("", "n1", ""), 2<<20)
		s.task.After(5*time.Second, s.drop(messages("peers.test", "n1", "")))
		began := s.now
		s.flood(s.n2, 32)
		s.expect(s.now-began < 10*time.Second, "appends waited %v, and the log has moved %d times for slowness", s.now-began, s.handovers(chain.ForSlow))
	})
}

// Lost packets hold back each connection by itself, so a load test's many carry far more than a log's few.
func TestALogLeavesALinkThatCarriesMoreFillerThanBatches(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true, busy: true}, func(s *scenario) {
		s.throttle(messages("quorum.append", "n1", ""), 2<<20)
		s.throttle(messages("peers.fill", "n1", ""), 16<<20)
		began := s.now
		s.flood(s.n2, 32)
		s.expect(s.now-began < 10*time.Second, "appends waited %v, and the log has moved %d times for slowness", s.now-began, s.handovers(chain.ForSlow))
	})
}
