package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/headroom"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// A busyLog has an open loop of appends at its sequencer, and followers that read by stripes.
type busyLog struct {
	*scenario
	readers []*follower
	// acknowledged has the time at which each position was, from the first that the load took.
	first        batch.Position
	acknowledged []time.Duration
	bytes        int
	// slowest is the longest that an append has taken since it was last cleared.
	slowest time.Duration
	// unanswered has the time at which each append that is under way began.
	unanswered []time.Duration
	tasks      []*loop.Task
}

const (
	busyGap = 4 * time.Millisecond
	// Beside entries of this size the bytes of all other messages hardly count.
	busyEntry = 16 << 10
	busyRate  = busyEntry * int(time.Second/busyGap)
)

var nineBusyNodes = setting{nodes: 9, busy: true, relaying: true, large: true}

// busy starts the load, with all the readers on the sequencer's node, and gives them a moment to turn to stripes.
func (s *scenario) busy(readers int) *busyLog {
	b := &busyLog{scenario: s, first: s.tail}
	for _, m := range s.machines {
		m.node.engine.Gateway.StripeBytes = 2 * busyEntry
		m.node.engine.Headroom.MinShare, m.node.engine.Headroom.FollowShare = float64(busyRate/5), float64(busyRate/5)
	}
	for range readers {
		b.add(s.followByStripes(s.n1, func(*machine) bool { return true }))
	}
	b.tasks = append(b.tasks, s.task.Go(func(t *loop.Task) {
		for ; ; t.Sleep(busyGap) {
			w := s.newWriter(true)
			w.add(checker.Batch{Entries: 1}, busyEntry)
			t.Go(func(t *loop.Task) {
				began := s.now
				b.unanswered = append(b.unanswered, began)
				for !w.flush(t, s.sequencer(), time.Second) {
				}
				b.unanswered = slices.DeleteFunc(b.unanswered, func(at time.Duration) bool { return at == began })
				b.slowest = max(b.slowest, s.now-began)
				for b.bytes += busyEntry; b.first+batch.Position(len(b.acknowledged)) < s.tail; {
					b.acknowledged = append(b.acknowledged, s.now)
				}
			})
		}
	}))
	s.wait(500 * time.Millisecond)
	return b
}

func (b *busyLog) add(reader *follower) {
	b.readers, b.tasks = append(b.readers, reader), append(b.tasks, reader.task)
}

func (s *scenario) sequencer() *machine { return s.machine(s.chain().Open().Sequencer) }

func (b *busyLog) stop() {
	for _, task := range b.tasks {
		task.Cancel()
	}
	b.wait(100 * time.Millisecond)
}

// slowestAppend counts those that are still unanswered too.
func (b *busyLog) slowestAppend() time.Duration {
	if len(b.unanswered) == 0 {
		return b.slowest
	}
	return max(b.slowest, b.now-b.unanswered[0])
}

// worstLag watches for a while how long an acknowledged entry takes to reach the slowest reader.
// No reader would lag behind a log that stood still, so the appends must go on.
func (b *busyLog) worstLag(d time.Duration) (worst time.Duration) {
	before := len(b.acknowledged)
	for began := b.now; b.now-began < d; b.wait(time.Millisecond) {
		for _, r := range b.readers {
			if i := int(r.next - b.first); i < len(b.acknowledged) {
				worst = max(worst, b.now-b.acknowledged[i])
			}
		}
	}
	landed := len(b.acknowledged) - before
	b.expect(landed >= int(d/busyGap)/2, "only %d appends were acknowledged in %v", landed, d)
	return worst
}

// sent counts for a while how many times each machine sends each appended byte, to nodes and to readers.
func (b *busyLog) sent(d time.Duration) map[string]float64 {
	count := func(sign float64, into map[string]float64) {
		for _, m := range b.machines {
			e := m.node.engine
			into[m.name] += sign * float64(e.Sent+e.Gateway.Traffic().ReadBytes)
		}
	}
	times, before := map[string]float64{}, b.bytes
	count(-1, times)
	b.wait(d)
	count(1, times)
	for name := range times {
		times[name] /= float64(b.bytes - before)
	}
	return times
}

func (b *busyLog) switches() (n int) {
	for _, r := range b.readers {
		n += r.switches
	}
	return n
}

// lastReplica is the one that relays the appends to nobody.
func (b *busyLog) lastReplica() *machine { return b.machine(b.chain().Open().Placement.Nodes()[2]) }

func TestSixServersShareTwelveReadersAndTheReplicasSendTheLogOnce(t *testing.T) {
	t.Parallel()
	tell(t, nineBusyNodes, func(s *scenario) {
		b := s.busy(12)
		defer b.stop()
		for name, times := range b.sent(time.Second) {
			limit := 2.4
			if slices.Contains(s.chain().Open().Nodes(), name) {
				limit = 1.2
			}
			s.expect(times <= limit, "%s sends each byte %.2f times", name, times)
		}
	})
}

func TestThreeNodesFeedReadersWithoutTheSequencer(t *testing.T) {
	t.Parallel()
	tell(t, setting{busy: true, relaying: true, large: true}, func(s *scenario) {
		b := s.busy(12)
		defer b.stop()
		times := b.sent(500 * time.Millisecond)
		s.expect(times["n1"] <= 1.2 && times["n2"] <= 7.5 && times["n3"] <= 6.5, "the nodes send each byte so many times: %v", times)
	})
}

func TestNoReaderStartsAgainBecauseTheLogMoves(t *testing.T) {
	t.Parallel()
	tell(t, nineBusyNodes, func(s *scenario) {
		b := s.busy(12)
		defer b.stop()
		for _, sequencer := range []string{"n1", "n1", "n5", "n9"} {
			s.task.Go(func(t *loop.Task) { (&scenario{client: s.client, task: t}).swapTo("quorum", sequencer) })
			lag := b.worstLag(300 * time.Millisecond)
			s.expect(lag < 15*time.Millisecond, "a reader was %v behind", lag)
		}
		s.expect(b.switches() == 12, "the readers began to read by stripes %d times", b.switches())
		times := b.sent(300 * time.Millisecond)["n9"]
		s.expect(times <= 1.2, "the new sequencer still sends each byte %.2f times", times)
	})
}

func TestALostServerOrReplicaCostsReadersLessThan100ms(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*scenario, *machine){
		"killed":  func(_ *scenario, m *machine) { m.kill() },
		"frozen":  func(s *scenario, m *machine) { s.pause(m) },
		"cut off": func(s *scenario, m *machine) { s.drop(across(m.name)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tell(t, nineBusyNodes, func(s *scenario) {
				b := s.busy(12)
				defer b.stop()
				for _, lost := range []*machine{s.machine("n9"), b.lastReplica()} {
					lose(s, lost)
					lag := b.worstLag(time.Second)
					s.expect(lag < 100*time.Millisecond, "without %s, a reader was %v behind", lost.name, lag)
				}
			})
		})
	}
}

func TestANodeThatComesBackServesStripesOnlyOnceItHasSettled(t *testing.T) {
	t.Parallel()
	tell(t, nineBusyNodes, func(s *scenario) {
		b := s.busy(12)
		defer b.stop()
		resume := s.pause(s.machine("n9"))
		s.wait(5 * time.Second)
		resume()
		s.wait(200 * time.Millisecond)
		times := b.sent(time.Second)["n9"]
		s.expect(times < 0.1, "it sends each byte %.2f times as it comes back", times)
		s.wait(5 * time.Second)
		times = b.sent(time.Second)["n9"]
		s.expect(times > 1.5, "it later sends each byte only %.2f times", times)
	})
}

// Each of the two nodes without a copy is up, and would be the readers' only choice beside the other.
func TestReadersTurnToTheReplicasWhileTheSequencerIsCutFromTheOtherNodes(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, busy: true, relaying: true, large: true}, func(s *scenario) {
		b := s.busy(3)
		defer b.stop()
		open := s.chain().Open()
		s.drop(func(m *message) bool {
			holds := func(node string) bool { return slices.Contains(open.Placement.Nodes(), node) }
			return m.from == open.Sequencer && !holds(m.to) || m.to == open.Sequencer && !holds(m.from)
		})
		s.wait(5 * time.Second)
		lag := b.worstLag(5 * time.Second)
		s.expect(lag < 100*time.Millisecond, "a reader was %v behind", lag)
	})
}

// The other nodes find nothing wrong with such a stripe server, so they go on advising it.
func TestReadersGoAroundAServerThatAnswersButFetchesNothing(t *testing.T) {
	t.Parallel()
	tell(t, nineBusyNodes, func(s *scenario) {
		b := s.busy(12)
		defer b.stop()
		s.hold(func(m *message) bool { return m.to == "n9" && len(m.frame.Blobs) > 0 })
		lag := b.worstLag(300 * time.Millisecond)
		s.expect(lag < 100*time.Millisecond, "a reader was %v behind", lag)
		lag = b.worstLag(time.Second)
		s.expect(lag < 15*time.Millisecond, "a reader that knew the stripe server was %v behind", lag)
	})
}

func TestAWeakMachineGetsLessToSend(t *testing.T) {
	t.Parallel()
	for name, choose := range map[string]func(*busyLog) *machine{
		"a stripe server":  func(b *busyLog) *machine { return b.machine("n9") },
		"the last replica": (*busyLog).lastReplica,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tell(t, nineBusyNodes, func(s *scenario) {
				b := s.busy(12)
				defer b.stop()
				choose(b).link = &link{rate: busyRate / 2}
				lag := b.worstLag(2 * time.Second)
				s.expect(lag < 100*time.Millisecond, "a reader was %v behind", lag)
			})
		})
	}
}

func TestASlowReaderSlowsNoOther(t *testing.T) {
	t.Parallel()
	tell(t, nineBusyNodes, func(s *scenario) {
		b := s.busy(12)
		defer b.stop()
		slow := b.readers[0]
		slow.pause, b.readers = 10*busyGap, b.readers[1:]
		from := slow.next
		lag := b.worstLag(2 * time.Second)
		s.expect(lag < 15*time.Millisecond, "a reader was %v behind", lag)
		s.expect(slow.next > from+40 && slow.switches == 1, "the slow reader got %d entries, and began %d times", slow.next-from, slow.switches)
	})
}

func TestReadersAskForNoMoreWhenEveryServerIsSlow(t *testing.T) {
	t.Parallel()
	tell(t, nineBusyNodes, func(s *scenario) {
		b := s.busy(12)
		defer b.stop()
		for _, m := range s.machines[3:] {
			m.link = &link{rate: busyRate}
		}
		s.wait(500 * time.Millisecond)
		var sent, taken float64
		for _, r := range b.readers {
			taken -= float64(r.next)
		}
		before := b.bytes
		for name, times := range b.sent(2 * time.Second) {
			if s.machine(name).link != nil {
				sent += times * float64(b.bytes-before) / busyEntry
			}
		}
		for _, r := range b.readers {
			taken += float64(r.next)
		}
		s.expect(b.worstLag(time.Millisecond) > 500*time.Millisecond, "the readers keep up")
		s.expect(sent < 1.15*taken, "the stripe servers sent %.0f entries, and the readers took %.0f", sent, taken)
	})
}

func TestAQuietLogIsReadByOneStreamAgain(t *testing.T) {
	t.Parallel()
	tell(t, nineBusyNodes, func(s *scenario) {
		b := s.busy(1)
		defer b.stop()
		b.tasks[1].Cancel()
		s.wait(time.Second)
		reader := b.readers[0]
		requests := reader.requests
		for range 20 {
			s.write(s.n1)
			s.soon(10*time.Millisecond, "the reader has the entry", func() bool { return reader.next == s.tail })
		}
		s.expect(requests > 0 && reader.requests == requests, "the reader of a quiet log asked for %d stripes", reader.requests-requests)
	})
}

// Every link carries the log three times, and twelve readers at different places want all that they can get.
func TestReadersThatAreBehindTakeOnlyWhatTheAppendsLeave(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*scenario, *machine) *follower{
		"by stripes":    followByAnyStripes,
		"by one stream": (*scenario).follow,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			readersBehindOnFullLinks(t, 0, 2*time.Second, start)
		})
	}
}

func TestReadersThatAreBehindTakeOnlyWhatTheAppendsLeaveWithOtherSeeds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(7) {
		t.Run(fmt.Sprint(1+seed), func(t *testing.T) {
			t.Parallel()
			readersBehindOnFullLinks(t, 1+seed, 2*time.Second, (*scenario).follow)
		})
	}
}

func TestReadersThatAreBehindTakeOnlyWhatTheAppendsLeaveFromTheirStart(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			readersBehindOnFullLinks(t, seed, 0, (*scenario).follow)
			readersBehindOnFullLinks(t, seed, 0, followByAnyStripes)
		})
	}
}

func followByAnyStripes(s *scenario, m *machine) *follower {
	return s.followByStripes(m, func(*machine) bool { return true })
}

// readersBehindOnFullLinks bounds the appends that come once the readers have had some time to settle.
func readersBehindOnFullLinks(t *testing.T, seed uint64, settle time.Duration, start func(*scenario, *machine) *follower) {
	tell(t, setting{nodes: 5, busy: true, relaying: true, large: true, firstSeed: seed}, func(s *scenario) {
		b := s.busy(0)
		defer b.stop()
		s.wait(6 * time.Second)
		for i := range 12 {
			m := s.machines[i%len(s.machines)]
			m.link = &link{rate: 3 * busyRate}
			m.node.engine.Logs.LimitCache(4 * busyEntry)
			b.add(start(s, m))
			b.readers[i].next = batch.Position(100 * i)
		}
		segment := s.chain().Open().Number
		s.wait(settle)
		var places []batch.Position
		for _, r := range b.readers {
			places = append(places, r.next)
		}
		b.slowest = 0
		s.wait(3 * time.Second)
		t.Logf("seed %d: the slowest append took %v", seed, b.slowestAppend())
		s.expect(b.slowestAppend() < 200*time.Millisecond, "an append took %v", b.slowestAppend())
		s.expect(s.chain().Open().Number == segment, "the log was handed over")
		for i, r := range b.readers {
			s.expect(r.next > places[i], "reader %d has got nothing", i)
		}
	})
}

func TestReadersThatLagShareOneFetch(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4, busy: true, relaying: true, large: true}, func(s *scenario) {
		const mebibytes = 8
		for range 32 * mebibytes {
			w := s.newWriter(true)
			w.add(checker.Batch{Entries: 1}, 32<<10)
			w.flush(s.task, s.n1, forever)
		}
		s.swapTo("quorum", "n1", "n2", "n3")
		before := s.n4.node.engine.Received
		var readers []*follower
		for i := range batch.Position(6) {
			readers = append(readers, s.follow(s.n4))
			readers[i].next = 7 * i
		}
		for _, r := range readers {
			s.soon(time.Second, "the reader has caught up", func() bool { return r.next == s.tail })
			r.task.Cancel()
		}
		fetched := float64(s.n4.node.engine.Received-before) / (mebibytes << 20)
		s.expect(fetched < 1.1, "the node fetched the log %.2f times", fetched)
	})
}

// The links carry the log only three times, far less than a share that would suit a fast one. Each swap makes replicas of nodes that were serving history.
func TestTheLogMovesOntoSlowLinksThatReadersOfHistoryWouldFill(t *testing.T) {
	t.Parallel()
	for seed := range *slowLinkSeedsFlag {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			movesOntoSlowLinks(t, seed)
		})
	}
}

var slowLinkSeedsFlag = flag.Uint64("slow-link-seeds", 3, "with how many seeds to move a log onto slow links")

func movesOntoSlowLinks(t *testing.T, seed uint64) {
	tell(t, setting{nodes: 7, busy: true, relaying: true, large: true, firstSeed: seed}, func(s *scenario) {
		b := s.busy(0)
		defer b.stop()
		s.wait(10 * time.Second)
		for _, m := range s.machines {
			m.link = &link{rate: 3 * busyRate, oneQueue: true}
			m.node.engine.Headroom.MinShare, m.node.engine.Headroom.FollowShare = headroom.DefaultMinShare, headroom.DefaultFollowShare
			m.node.engine.Logs.LimitCache(4 * busyEntry)
		}
		for i := range 12 {
			r := &follower{machine: s.machines[i%len(s.machines)], next: batch.Position(100 * i)}
			r.task = s.task.Go(func(t *loop.Task) {
				for ; ; t.Sleep(10 * time.Millisecond) {
					_ = s.read(t, r.machine, gateway.Range{From: new(r.next)}, forever, &r.next)
				}
			})
			b.add(r)
		}
		s.wait(2 * time.Second)
		var places []batch.Position
		for _, r := range b.readers {
			places = append(places, r.next)
		}
		b.slowest = 0
		for _, nodes := range [][]string{{"n1", "n4", "n5"}, {"n1", "n6", "n7"}, {"n1", "n2", "n3"}} {
			s.swapTo("quorum", nodes...)
			s.wait(time.Second)
		}
		s.expect(b.slowestAppend() < 100*time.Millisecond, "an append took %v", b.slowestAppend())
		s.expect(s.chain().Open().Number == 3, "the log was handed over needlessly")
		for i, r := range b.readers {
			s.expect(r.next > places[i], "reader %d has got nothing", i)
		}
	})
}
