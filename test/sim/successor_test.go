package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

func (s *scenario) standby() *machine { return s.machine(s.chain().Open().Standby) }

// readAll requires a node to serve the whole log.
func (s *scenario) readAll(m *machine) {
	var next batch.Position
	s.succeed(s.read(s.task, m, gateway.Range{}, time.Second, &next))
	s.expect(next == s.tail, "%s has %d entries of %d", m.name, next, s.tail)
}

func TestAStandbyTakesOverWhileTheStoreIsDown(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 5} {
		tell(t, setting{nodes: nodes}, func(s *scenario) {
			first := s.write(s.n3)
			mend := s.drop(across(storeName))
			s.drop(messages("sequencer.announce", "", "n3")) // It has to ask.
			s.n1.cutPower()
			s.expect(s.write(s.n2).position() == 2 && s.write(s.n3).position() == 3, "the appends are not at the tail")
			s.expect(s.retry(first, s.n2).Value == 1, "the retry did not get its first position")
			s.readAll(s.n3)
			s.expect(s.chain().Open().Number == 0, "the store was not down")

			mend()
			s.awaitSegment(1)
			s.expect(s.chain().Segment(1).Start == 2, "the chain has another boundary")
		})
	}
}

// The history's check of an open segment rests on this: a chain that was never confirmed would always pass.
func TestAChainIsConfirmedUnlessItsSuccessorIsSilent(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		confirmed := func() bool {
			confirmed, err := ask(s.task, s.n3, forever, func(t *loop.Task, n *node) (bool, error) {
				_, confirmed, err := n.engine.Chain(t, s.name)
				return confirmed, err
			})
			s.succeed(err)
			return confirmed
		}
		s.expect(s.chain().Successor != nil && confirmed(), "a sound log has no successor, or its chain is unconfirmed")
		s.drop(messages("sequencer.progress", "n3", ""))
		s.expect(!confirmed(), "the chain is confirmed, though its successor was not heard")
	})
}

func TestAHandoverThatOnlyItsBeginKnowsOfIsKept(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		successor := s.standby()
		s.drop(func(m *message) bool {
			return m.from == successor.name && (m.to == storeName || m.method == "sequencer.announce")
		})
		// One batch is on n2 alone. The standby's seal misses it, and a later seal would find it.
		s.drop(func(m *message) bool { return messages("quorum.append", "n1", "")(m) && m.to != "n2" })
		s.drop(messages("quorum.seal", successor.name, "n2"))
		s.drop(messages("sequencer.close", "", "n1"))
		s.stallDisk(s.n1)
		ghost := s.send(s.n1)
		ghost.task.Cancel()
		s.drop(func(m *message) bool { return across("n1")(m) && !strings.HasPrefix(m.method, "quorum.") })
		taken := s.write(successor)
		s.expect(taken.position() == 1 && s.chain().Open().Number == 0, "the standby did not take over unrecorded")

		successor.cutPower()
		s.awaitSegment(2)
		s.expect(s.result.Reached[PromotedByOther] == 1 && s.retry(taken, s.n3).Value == 1, "the successor's entry was lost")
	})
}

func TestAStandbyWhoseSuccessorWasReplacedAnswersNothing(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		stale := s.standby()
		// It hears nothing of the chain, of handovers or of the sequencer, and can reach only replicas.
		s.drop(func(m *message) bool { return across(stale.name)(m) && !strings.HasPrefix(m.method, "quorum.") })
		resume := s.pause(stale)
		s.swapTo("quorum", "n1", "n2", "n3")
		s.write(s.n2)
		resume()
		a := s.send(stale)
		s.wait(2 * time.Second)
		s.expect(!a.answered(), "it took over from a segment that the log had left")
		s.heal()
		s.soon(10*time.Second, "the append has its answer", a.answered)
	})
}

func TestAPlannedHandoverDoesNotWaitForTheStore(t *testing.T) {
	t.Parallel()
	for _, to := range []string{"n1", "n3"} {
		tell(t, setting{}, func(s *scenario) {
			s.at(func(m *message) bool {
				return messages("quorum.append", to, "")(m) && len(batch.Batch(m.frame.Blobs[0]).Description()) > 0
			},
				func() bool { s.hold(across(storeName)); return false })
			s.inBackground(func(t *loop.Task) error { return s.swap(t, s.n2, chain.SwapRequest{Nodes: []string{to}}, forever) })
			s.wait(100 * time.Millisecond)
			s.write(s.n2)
			s.readAll(s.n2)
			view := s.n2.node.engine.Logs.Get(s.name).Chain
			s.expect(s.chain().Open().Number == 0 && view.Open().Number == 1 && view.Open().Sequencer == to, "the swap is not ahead of the store")
		})
	}
}

func TestARollSendsNothingTwice(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		submissions, appends := 0, 0
		s.mending(s.net.addRule(func(m *message) bool {
			if m.method == "sequencer.submit" {
				submissions += len(m.frame.Blobs)
			}
			return false
		}))
		swapping := s.inBackground(func(t *loop.Task) error { return s.swap(t, s.n1, chain.SwapRequest{}, forever) })
		var all []sending
		for ; swapping.Running(); s.wait(200 * time.Microsecond) {
			all, appends = append(all, s.start(s.n2)), appends+1
		}
		for _, a := range all {
			s.awaitAnswer(a)
		}
		s.expect(submissions == appends && s.result.Reached[Ghosts] == 0, "%d appends were submitted %d times", appends, submissions)
	})
}

func TestASequencerLeavesReplicasThatAreAllGone(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.n2.kill()
		s.n3.kill()
		s.write(s.n4)
		s.awaitSegment(1)
		s.expect(!slices.Contains(s.chain().Open().Placement.Nodes(), "n2"), "the log is on %v", s.chain().Open().Placement.Nodes())
	})
}

func TestAnAcceptedLossKeepsNothingThatALostSuccessorMayHaveOverwritten(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 7}, func(s *scenario) {
		successor := s.standby()
		s.write(s.n1)
		s.drop(func(m *message) bool {
			return m.from == successor.name && (m.to == storeName || m.method == "sequencer.announce")
		})
		mend := s.drop(across("n1"))
		s.send(s.n1).task.Cancel() // This batch is on n1 alone.
		s.expect(s.write(successor).position() == 2, "the standby did not take over")
		for _, m := range []*machine{successor, s.n2, s.n3} {
			m.cutPower()
		}
		mend()
		s.wait(3 * time.Second)

		from, err := ask(s.task, s.n1, forever, func(t *loop.Task, n *node) (batch.Position, error) {
			lost, err := n.engine.AcceptLoss(t, engine.Ref{Name: s.name}, 0, nil)
			return lost.From, err
		})
		s.succeed(err)
		s.expect(from == 2, "the loss would begin at position %d", from)
	})
}

func TestASealThatDoesNothingIsReportedAtTheFirstSwap(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.swapTo(centralName)
		s.write(s.n2)
		s.wait(100 * time.Millisecond)
		s.expect(len(s.n1.node.engine.Controller.Problems(s.task)) == 0, "a sound seal was reported")
		s.world.central.ignoresSeals = true
		s.swapTo("quorum")
		s.soon(time.Second, "the seal is reported", func() bool { return len(s.n1.node.engine.Controller.Problems(s.task)) == 1 })
		s.n1.kill()
	})
}

func TestANodeThatClearsItsDataDirKeepsASuccessorsCopy(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		// It has had a new identity, and the store has not heard that it cleared its directory then.
		_, err := ask(s.task, s.n3, forever, func(t *loop.Task, n *node) (any, error) {
			return nil, n.engine.Store.UpdateNode(t, "n3", func(n *metastore.Node) error { n.Swept = 1; return nil })
		})
		s.succeed(err)
		members := s.chain().Successor.Placement.Members
		own := members[slices.IndexFunc(members, func(m loglet.Member) bool { return m.Node == "n3" })]
		s.drop(func(m *message) bool {
			return m.from == "n2" && (m.to == storeName || m.method == "sequencer.announce")
		})
		s.drop(messages("sequencer.progress", "", "n2"))
		s.n1.cutPower()
		s.write(s.n2)

		s.n3.kill()
		s.n3.start()
		s.soon(10*time.Second, "n3 has cleared its directory", func() bool {
			n, _ := s.audit.truth.Node("n3")
			return n.Swept == n.Disk
		})
		s.expect(len(s.n3.durable(own.Copy)) > 0, "n3 has deleted its copy of an acknowledged entry")
	})
}

func TestAStandbyTakesOverLongAfterItsSuccessorWasPrepared(t *testing.T) {
	t.Parallel()
	tell(t, setting{large: true}, func(s *scenario) {
		s.wait(70 * time.Second) // The replicas have removed its empty files by now.
		s.drop(across(storeName))
		s.n1.cutPower()
		s.expect(s.write(s.n2).position() == 1, "the append is not at the tail")
	})
}

// onlyHandsOver keeps all nodes but one from writing to the store, and from hearing how far that one has got.
func (s *scenario) onlyHandsOver(successor *machine) (release func()) {
	s.drop(func(m *message) bool { return m.method == "sequencer.progress" || m.method == "sequencer.announce" })
	return s.hold(func(m *message) bool { return m.to == storeName && m.from != successor.name })
}

func TestABeginThatIsFoundAfterItsSuccessorWasReplacedIsNotRecorded(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		successor, first := s.standby(), s.chain().Successor
		release := s.onlyHandsOver(successor)
		s.drop(func(m *message) bool { return m.method == "sequencer.close" && m.from != successor.name })
		s.drop(messages("quorum.seal", successor.name, "n1"))
		commit := s.hold(messages("quorum.append.reply", "", successor.name))
		s.n1.cutPower()
		a := s.send(successor)
		s.soon(time.Second, "the begin is out", func() bool { return len(s.audit.dossiers[first.Placement.ID].batches) > 0 })
		s.wait(20 * time.Millisecond)

		// n2's seal finds the begin. The successor, for which it never committed, closes that successor as empty and records another.
		sealer := s.inBackground(func(t *loop.Task) error {
			_, err := askLog(t, s.client, s.n2, forever, func(t *loop.Task, n *node, log *virtuallog.Log) (bool, error) {
				return n.engine.Repairer.EndSuccessor(t, log)
			})
			return err
		})
		s.drop(func(m *message) bool { return m.method == "metastore.hint" })
		s.soon(10*time.Second, "the successor is replaced", func() bool { return s.chain().SuccessorID() != first.ID })
		s.soon(time.Second, "the successor has heard", func() bool { return successor.node.engine.Store.Chain(s.name).SuccessorID() != first.ID })
		s.drop(messages("", successor.name, storeName))
		commit()
		s.awaitAnswer(a)
		s.expect(sealer.Running(), "n2 is not waiting to record what it found")

		release()
		s.awaitSegment(1)
		s.expect(s.chain().Segment(1).ID != first.ID, "the chain has the successor that was replaced")
	})
}

func TestAFailedTakeoverForgetsTheBatchesThatOnlyItsSealFound(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		successor, first := s.standby(), s.chain().Successor
		s.onlyHandsOver(successor)
		s.drop(messages("quorum.append.reply", "", "n1"))
		ghost := s.send(s.n1) // It is on every replica, and n1 never hears so.
		ghost.task.Cancel()
		closes := func(m *message) bool { return strings.HasPrefix(m.method, "sequencer.close") }
		s.drop(func(m *message) bool { return across("n1")(m) && !closes(m) })
		allowClose, allowAppends := s.drop(func(m *message) bool { return across("n1")(m) && closes(m) }), s.drop(messages("quorum.append", successor.name, ""))
		a := s.send(successor)
		s.soon(time.Second, "the begin is out", func() bool { return len(s.audit.dossiers[first.Placement.ID].batches) > 0 })

		// The second attempt has n1's word in place of a seal, and that leaves the batch out.
		s.drop(messages("quorum.seal", successor.name, ""))
		allowClose()
		s.soon(10*time.Second, "the successor is replaced", func() bool { return s.chain().SuccessorID() != first.ID })
		allowAppends()
		s.soon(10*time.Second, "the append has its answer", a.answered)
		s.expect(a.position() == 1, "the append is at position %d", a.position())
	})
}

func TestAStandbyLetsAPlannedHandoverReplaceItsSuccessor(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.wait(2 * time.Second)
		standby, attempts := s.standby(), s.chain().Attempts
		// The standby's successor is closed, and the planned one takes a while to be recorded.
		var release func()
		s.at(messages("sequencer.close", "n1", standby.name), func() bool {
			release = s.hold(func(m *message) bool { return m.from == "n1" && m.to == storeName })
			return false
		})
		s.inBackground(func(t *loop.Task) error { return s.swap(t, s.n1, chain.SwapRequest{Nodes: []string{"n1"}}, forever) })
		s.soon(time.Second, "the standby's successor is closed", func() bool { return release != nil })
		s.wait(200 * time.Millisecond)
		s.expect(s.chain().Attempts == attempts, "the standby recorded a successor in the middle of the handover")
		release()
		s.awaitSegment(1)
	})
}

// The standby records a successor in which n3 can take no appends, though it does in the open segment. That one could not take over from n1.
func TestAStandbyReplacesASuccessorThatLeavesOutAReplica(t *testing.T) {
	t.Parallel()
	for name, down := range map[string]bool{"it took the replica for down": true, "it had not heard of its restart": false} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{}, func(s *scenario) {
				incarnation := func(p loglet.Placement) uint64 { return p.On("n3").Members[0].Incarnation }
				s.wait(2 * time.Second) // No heartbeats are due any more.
				mend := s.drop(messages("peers.ping", "n2", "n3"))
				s.n3.cutPower()
				s.n3.start()
				if s.net.reset("n3", "n1"); down {
					s.net.reset("n3", "n2")
				}
				s.soon(time.Second, "n1 has heard of the restart", func() bool {
					return s.n1.node.engine.Peers.Get("n3").Incarnation == s.n3.node.engine.Incarnation
				})
				s.swapTo("quorum", "n1", "n2", "n3")
				s.soon(time.Second, "n3 is in the open segment again", func() bool {
					return incarnation(s.chain().Open().Placement) == s.n3.node.engine.Incarnation && s.chain().Successor != nil
				})
				named := incarnation(s.chain().Successor.Placement)
				s.expect(s.standby() == s.n2 && named != s.n3.node.engine.Incarnation && (named == 0) == down, "the successor names incarnation %d", named)
				mend()
				s.wait(2 * time.Second)
				s.drop(across(storeName))
				s.n1.cutPower()
				s.write(s.n2)
			})
		})
	}
}
