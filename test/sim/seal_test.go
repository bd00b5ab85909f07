package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// The scenarios in this package's tests are bugs that other logs have shipped, each
// named in its comment, or that this one has had. These are about the seal.

// bookkeeper#2614.
func TestAWriteThatArrivesAfterTheSealIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		arrive := s.hold(messages("quorum.append", "n1", ""))
		late := s.send(s.n1)
		mend := s.depose(s.n1)
		s.awaitSegment(1)

		arrive()
		s.wait(time.Second)
		s.expect(!late.answered(), "the deposed sequencer acknowledged an append")

		other := s.write(s.n2)
		mend()
		s.awaitAnswer(late)
		s.expect(late.position() > other.position(), "the late append kept its place in the old segment")
	})
}

// BookKeeper without its journal.
func TestAReplicaThatRestartsStaysSealed(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		arrive := s.hold(messages("quorum.append", "n1", ""))
		late := s.send(s.n1)
		wake := s.pause(s.n1)
		s.depose(s.n1)
		s.awaitSegment(1)
		s.write(s.n2)

		s.n3.cutPower()
		s.n3.start()
		wake()
		next := s.send(s.n1)
		arrive()
		_, err := s.checkTail(s.task, s.n1, time.Second)
		s.expect(err != nil && !late.answered() && !next.answered(), "n1 and the restarted n3 made a majority")
	})
}

// bookkeeper#1067.
func TestAHungReplicaDoesNotHoldUpAHandover(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, replicas: 5}, func(s *scenario) {
		s.pause(s.n5)
		s.hold(messages("quorum.append", "n1", "n3"))
		s.hold(messages("quorum.append", "n1", "n4"))
		inFlight := s.send(s.n2) // Its repair goes to the hung replica too.
		s.n1.kill()
		s.soon(50*time.Millisecond, "the append has its answer", inFlight.answered)
		s.expect(s.result.Reached[Repaired] > 0, "nothing needed repair")
	})
}

// restate#2094.
func TestAWriteThatSyncsAfterTheSealIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		sync2, sync3 := s.stallDisk(s.n2), s.stallDisk(s.n3)
		a := s.send(s.n1)
		s.hold(messages("quorum.seal", "n2", "n1"))
		end := s.seal(s.n2)
		s.expect(end.Position == 1, "the seal counted a write that was not synced")

		sync2()
		sync3()
		s.wait(100 * time.Millisecond)
		s.expect(!a.answered(), "an append beyond a seal's tail was acknowledged")
		s.awaitAnswer(a)
	})
}

func TestARepairedCopyIsNoAcknowledgement(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		arrive := s.hold(messages("quorum.append", "n1", ""))
		a := s.send(s.n1)
		s.hold(messages("quorum.seal", "n3", "n1"))
		s.hold(messages("quorum.seal", "n2", "n3"))
		lower, higher := s.seal(s.n3), s.seal(s.n2)
		s.expect(lower.Position == 1 && higher.Position == 2, "the sealers found %d and %d", lower.Position, higher.Position)

		arrive() // The replicas have the batch by now, and the lower tail could still win.
		s.wait(100 * time.Millisecond)
		s.expect(!a.answered(), "the repair let the old sequencer commit")
		s.awaitAnswer(a)
	})
}

func TestWhatASealTakesInSurvivesItsOnlyHolder(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.drop(messages("quorum.append", "n1", "n3"))
		s.stallDisk(s.n1)
		a := s.send(s.n3) // It is synced on n2 alone.
		s.n1.cutPower()
		s.awaitAnswer(a)
		s.awaitSegment(1)
		s.expect(s.chain().Segment(0).End.Position == 2, "the seal left the append out")

		s.n2.cutPower()
		s.n1.start()
		follower := s.follow(s.n1)
		s.soon(3*time.Second, "the append can be read", func() bool { return follower.next == 2 })
		follower.task.Cancel()
	})
}

func TestAHalfDoneRepairIsNotTakenForACommit(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, replicas: 5}, func(s *scenario) {
		s.drop(messages("quorum.append", "n1", ""))
		a := s.send(s.n1)
		s.drop(messages("quorum.seal", "n2", "n4"))
		s.drop(messages("quorum.seal", "n2", "n5"))
		s.drop(messages("quorum.repair", "n2", ""))
		s.inBackground(func(t *loop.Task) error { _, err := s.trySeal(t, s.n2); return err })
		s.wait(20 * time.Millisecond) // The batch is on n1 and n2, two of five.

		s.drop(messages("quorum.seal", "n3", "n4"))
		s.drop(messages("quorum.seal", "n3", "n5"))
		end := s.seal(s.n3)
		s.expect(end.Position == 2, "the seal left the batch out")
		s.audit.checkDurable(s.chain().Open(), end.Offset)
		s.heal()
		s.awaitAnswer(a)
	})
}

func TestASealerThatWakesAfterItsSegmentIsDeletedDoesNoHarm(t *testing.T) {
	t.Parallel()
	t.Run("it has seen a commit point", func(t *testing.T) { tellOfALateSealer(t, "n4") })
	t.Run("it knows only the trim point", func(t *testing.T) { tellOfALateSealer(t, "n2") })
}

func tellOfALateSealer(t *testing.T, trimmer string) {
	tell(t, setting{nodes: 4}, func(s *scenario) {
		s.succeed(s.trim(s.task, s.machine(trimmer), 1, forever))
		s.soon(time.Second, "n4 has heard of the trim", func() bool { return s.n4.node.engine.Logs.Get(s.name).Chain.Trim == 1 })
		if trimmer != "n4" { // As the standby it follows the sequencer's commit points, which it forgets in a restart.
			s.drop(messages("sequencer.delta", "n4", ""))
			s.n4.kill()
			s.n4.start()
			s.wait(500 * time.Millisecond)
		}
		var wake func()
		s.at(messages("sequencer.close", "n4", "n1"), func() bool {
			wake = s.pause(s.n4) // Its successor is recorded, and it will seal when the sequencer does not answer.
			s.hold(func(m *message) bool {
				return m.to == "n4" && (m.from == storeName || m.method == "metastore.hint" || strings.HasPrefix(m.method, "sequencer."))
			})
			return true
		})
		s.inBackground(func(t *loop.Task) error { return s.swap(t, s.n2, chain.SwapRequest{Nodes: []string{"n4"}}, forever) })
		s.awaitSegment(1)
		s.trimAll(s.n2)
		s.wait(time.Second)
		for _, m := range s.machines[:3] {
			m.kill() // They forget that they deleted it, and will say that it is empty.
			m.start()
		}
		s.wait(time.Second)

		sealed := false
		s.at(messages("quorum.seal.reply", "", "n4"), func() bool { sealed = true; return false })
		wake()
		s.soon(3*time.Second, "n4 has sealed", func() bool { return sealed })
		s.wait(time.Second)
	})
}

// restate#2680.
func TestASegmentThatIsSealedEmptyLosesNoToken(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		first := s.write(s.n3)
		// The begin reaches the disks, where a seal finds it. But n2 never hears so, and closes its segment at offset 0.
		s.drop(func(m *message) bool {
			return messages("quorum.append.reply", "", "n2")(m) && s.chain().Open().Number == 0 ||
				m.to == "n2" && (m.method == "sequencer.progress" || m.method == "sequencer.close") && m.from != "n2"
		})
		s.inBackground(func(t *loop.Task) error { return s.swap(t, s.n2, chain.SwapRequest{Nodes: []string{"n2"}}, forever) })
		s.wait(50 * time.Millisecond)
		mend := s.drop(messages("peers.ping", "n1", "n2"))
		s.awaitSegment(1)
		s.drop(func(m *message) bool { return m.method == "quorum.seal" && s.chain().Open().Number == 1 })
		mend()
		s.succeed(s.trim(s.task, s.n2, s.tail, forever))
		s.awaitSegment(2)
		s.expect(s.result.Reached[EmptySegment] == 1, "no segment was sealed empty")

		s.write(s.n3)
		s.trimAll(s.n2)
		s.expect(s.retry(first, s.n2).Value == 1, "the retry did not get its first position")
	})
}

// restate#2689.
func TestASealRepairsAboveATrimPoint(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.drop(messages("quorum.append", "n1", "n3"))
		s.write(s.n2)
		last := s.write(s.n2)
		s.succeed(s.trim(s.task, s.n2, s.tail, forever))
		s.n1.kill()
		s.awaitSegment(1)
		s.expect(s.result.Reached[Repaired] > 0, "nothing needed repair")
		s.expect(s.retry(last, s.n3).Value == 2, "the retry did not get its first position")
	})
}

func TestASequencerLeavesALogletThatHasDied(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.swapTo(centralName)
		s.write(s.n2)
		s.drop(across(centralName))
		a, closed := s.send(s.n2), s.result.Reached[SelfClosed]
		s.swapTo("quorum")
		s.awaitAnswer(a)
		s.expect(s.result.Reached[SelfClosed] == closed+1, "the segment was not closed by its sequencer")
	})
}

func TestASequencerThatHasClosedItsSegmentNeverResumes(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.drop(messages("quorum.seal", "", ""))
		commit := s.hold(messages("quorum.append.reply", "", "n1"))
		confirm := s.hold(messages("quorum.check.reply", "", "n1"))
		a := s.send(s.n1)
		s.at(messages("sequencer.close.reply", "n1", "n2"), func() bool {
			s.depose(s.n1)
			return false
		})
		s.succeed(s.swap(s.task, s.n2, chain.SwapRequest{Nodes: []string{"n2", "n3"}}, forever))
		s.write(s.n2)

		commit() // n1 and n3 are still unsealed.
		confirm()
		_, err := s.checkTail(s.task, s.n1, time.Second)
		s.expect(err != nil && !a.answered(), "n1 went on after it had closed the segment")
		s.heal()
		s.awaitAnswer(a)
	})
}

// restate#5033.
func TestASwapWhoseDriverDiesIsFinishedAsRequested(t *testing.T) {
	t.Parallel()
	recorded := func(s *scenario) bool { return s.chain().Successor != nil && s.chain().Successor.Sequencer == "n1" }
	for step, last := range map[string]func(*scenario, *message) bool{
		"before it records its successor": func(_ *scenario, m *message) bool { return m.method == "store.commit" },
		"before its begin":                func(s *scenario, m *message) bool { return m.method == "central.append" && recorded(s) },
		"before it records the handover":  func(s *scenario, m *message) bool { return m.method == "store.commit" && recorded(s) },
	} {
		t.Run(step, func(t *testing.T) {
			tell(t, setting{}, func(s *scenario) {
				s.at(func(m *message) bool { return m.from == "n1" && last(s, m) }, func() bool {
					s.n1.kill()
					return true
				})
				s.succeed(s.swap(s.task, s.n3, chain.SwapRequest{Layout: chain.Layout{Protocol: centralName}}, 3*time.Second))
				s.expect(s.n1.node == nil && s.chain().Open().Placement.Protocol == centralName && s.chain().Swap == nil, "the swap was not finished as requested")
			})
		})
	}
}

// restate#5033.
func TestASealThatNobodyFollowsUpIsFinished(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.seal(s.n3)
		_, err := s.checkTail(s.task, s.n2, time.Second)
		s.succeed(err)
	})
}

// restate#5033.
func TestALogWithOnlyReadersIsHandedOver(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		follower := s.follow(s.n3)
		s.wait(20 * time.Millisecond)
		s.drop(messages("sequencer.commitpoint.reply", "n1", ""))
		s.write(s.n1)
		s.n1.cutPower()
		s.soon(time.Second, "the follower has the last entry", func() bool { return follower.next == 2 })
		follower.task.Cancel()
	})
}

func TestASwapThatWinsAfterItsTimeoutIsTheOneThatCounts(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		// n2's first seal reaches n3 but not n1, which alone has the last batch.
		s.hold(messages("quorum.append", "n1", ""))
		a := s.send(s.n1)
		s.hold(messages("quorum.seal", "n2", "n1"))
		win := s.hold(messages("store.commit", "n2", storeName))
		s.inBackground(func(t *loop.Task) error { return s.swap(t, s.n3, chain.SwapRequest{Nodes: []string{"n2"}}, forever) })
		s.wait(2 * storeTimeout)
		s.expect(s.seal(s.n3).Position == 2 || s.seal(s.n1).Position == 2, "no later seal finds a higher tail")

		win()
		s.awaitAnswer(a)
		s.awaitSegment(1) // The answer does not wait for the store.
		s.expect(s.result.Reached[SwapWonLate] > 0 && s.chain().Segment(0).End.Position == 1, "the late swap did not decide the tail")
	})
}

// restate#4940.
func TestAPartitionCostsLittleMoreThanItLasts(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		follower := s.follow(s.n3)
		s.wait(20 * time.Millisecond)
		mend := s.drop(messages("", "", ""))
		a, b := s.send(s.n1), s.send(s.n2)
		s.wait(5 * time.Second)
		mend()
		s.soon(time.Second, "appends and reads go on", func() bool { return a.answered() && b.answered() && follower.next == 3 })
		follower.task.Cancel()
	})
}

func TestALogIsNotDeletedWhileItMayStillAcknowledge(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4}, func(s *scenario) {
		s.drop(func(m *message) bool { // It does reach the nodes that record a deletion, or it would fail for want of those.
			return m.from == "n4" && (strings.HasPrefix(m.method, "quorum.") || strings.HasPrefix(m.method, "sequencer."))
		})
		_, err := ask(s.task, s.n4, forever, func(t *loop.Task, n *node) (any, error) { return nil, n.engine.DeleteLog(t, s.name, 1) })
		s.expect(err != nil && s.chain() != nil, "a node that could not seal the log deleted it")
		s.write(s.n2)
	})
}
