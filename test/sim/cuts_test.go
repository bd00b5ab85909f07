package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// The other four nodes are all in touch, with the store and a majority of the open segment.
// Nobody may defer to the one node that still hears the sequencer.
func TestFourNodesServeWhileTheSequencerKeepsOneLink(t *testing.T) {
	t.Parallel()
	for _, kept := range []string{"the standby", "n2", "n3"} {
		t.Run("to "+kept, func(t *testing.T) {
			tell(t, setting{nodes: 5}, func(s *scenario) {
				s.wait(3 * time.Second)
				for _, m := range s.machines[1:] {
					if m.name != kept && (kept != "the standby" || m != s.standby()) {
						s.cutFrom("n1", m.name)
					}
				}
				s.soon(2*time.Second, "an append through a replica is answered", s.start(s.n2).answered)
			})
		})
	}
}

// The sequencer has begun a handover to itself, which cannot commit, and which it tries again and again.
// The one node that hears it must not wait for that.
func TestFourNodesServeWhileTheSequencerKeepsOneLinkInMidSwap(t *testing.T) {
	t.Parallel()
	for _, protocol := range []string{"quorum", "striped"} {
		for _, kept := range []string{"n2", "n3", "n4", "n5"} {
			for into := time.Duration(0); into < 12*time.Millisecond; into += 2 * time.Millisecond {
				t.Run(fmt.Sprintf("to %s, %v into a swap to %s", kept, into, protocol), func(t *testing.T) {
					tell(t, setting{nodes: 5, large: true}, func(s *scenario) {
						s.task.Go(func(t *loop.Task) {
							_ = s.swap(t, s.n1, chain.SwapRequest{Layout: chain.Layout{Protocol: protocol, Stripes: 2}, Nodes: []string{"n1", "n2", "n3"}}, time.Second)
						})
						s.wait(into)
						for _, m := range s.machines[1:] {
							if m.name != kept {
								s.cutFrom("n1", m.name)
							}
						}
						s.soon(2*time.Second, "an append through a replica is answered", s.start(s.n2).answered)
					})
				})
			}
		}
	}
}

// The sequencer reaches three of five replicas. But one of those reaches nobody else, and so has too few witnesses.
func TestASequencerWhoseMajorityHasNoWitnessesIsReplaced(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, replicas: 5}, func(s *scenario) {
		s.cutFrom("n1", "n3", "n4")
		s.cutFrom("n5", "n2", "n3", "n4")
		s.wait(time.Second)
		s.soon(2*time.Second, "an append through a replica is answered", s.start(s.n2).answered)
	})
}

// Two nodes cannot commit, since each needs two witnesses. If they recorded a successor on themselves, the other three could never end it.
func TestASequencerThatIsCutOffWithItsStandbyLeavesTheLogToTheOthers(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		standby := s.standby().name
		s.drop(func(m *message) bool { return across("n1", standby)(m) && m.from != storeName && m.to != storeName })
		slowOthers := s.hold(func(m *message) bool { return m.to == storeName && m.from != "n1" && m.from != standby })
		s.start(s.n1)
		s.wait(3 * time.Second)
		slowOthers()
		s.soon(5*time.Second, "an append through a replica is answered", s.start(s.n2).answered)
	})
}

// With the store down and the standby gone, no node could take over. The sequencer must then still be there when its links return.
func TestASequencerWithoutItsQuorumClosesNothingBeforeAnotherCanTakeOver(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.standby().kill()
		s.drop(across(storeName))
		mend := s.hold(func(m *message) bool { return across("n1")(m) && (across("n2")(m) || across("n3")(m)) })
		s.wait(3 * time.Second)
		mend()
		s.write(s.n2)
		s.expect(s.chain().Open().Number == 0, "the log was handed over")
	})
}

func TestNothingMovesWhenTheWholeClusterFreezesAndResumesNodeByNode(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.keepBusy(s.n2)
		s.trickle(s.n2, 200*time.Millisecond)
		var resumes []func()
		for _, m := range s.machines {
			resumes = append(resumes, s.pause(m))
		}
		s.wait(3 * time.Second)
		for i := range resumes { // The sequencer has the longest backlog, and is the last to be heard.
			resumes[len(resumes)-1-i]()
			s.wait(150 * time.Millisecond)
		}
		s.trickle(s.n2, 2*time.Second)
		s.expect(s.chain().Open().Number == 0, "the log was handed over because %s", s.chain().Open().Origin.Reason)
	})
}

func TestABatchInFlightOutlastsALongFreezeOfTheWholeCluster(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.write(s.n1)
		release := s.hold(messages("quorum.append.reply", "", "n1"))
		a := s.start(s.n1)
		s.wait(5 * time.Millisecond)
		var resumes []func()
		for _, m := range s.machines {
			resumes = append(resumes, s.pause(m))
		}
		s.wait(10 * time.Second)
		for _, resume := range resumes {
			resume()
		}
		s.wait(300 * time.Millisecond) // Every node has a backlog.
		release()
		s.awaitAnswer(a)
		s.wait(2 * time.Second)
		s.expect(s.chain().Open().Number == 0, "the log was handed over because %s", s.chain().Open().Origin.Reason)
	})
}

// A sweep of seeds reaches the cuts only at the end of some runs. This goes straight to them.
func TestRandomCutsHeldInPlace(t *testing.T) {
	t.Parallel()
	for seed := *firstFlag; seed < *firstFlag+*seedsFlag; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p, random := planOf(seed)
			trace := tracer{io.Discard, Silent}
			if *seedsFlag == 1 {
				trace = tracer{t.Output(), Detail(*detailFlag)}
			}
			for _, v := range p.holdRandomCuts(random, trace).Violations {
				t.Errorf("%s\nreplay it with: -run TestRandomCuts -first-seed %d -seeds 1", v, seed)
			}
		})
	}
}

func (p plan) holdRandomCuts(random *rand.Rand, trace tracer) Result {
	p.Nodes, p.Logs, p.Vouching = max(p.Nodes, 3+random.IntN(5)), 1, true
	w := newWorld(p, random, trace)
	return w.play(func() {
		w.await(w.outside.loop.Go(func(t *loop.Task) {
			l, request := &workload{client: w.newClient("log")}, w.drawSwapRequest()
			for request.ID = t.NewID(); l.create(t, pick(w.dice, w.machines...), request) != nil; {
				t.Sleep(5 * time.Millisecond)
			}
			o := &ordeal{world: w, loads: []*workload{l}}
			o.awaitWhole(t)
			o.holdCuts(t)
			o.finish(t)
		}))
	})
}
