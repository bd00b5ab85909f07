package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// A busyLog has an open loop of appends at its sequencer, and followers that go where they are advised to.
type busyLog struct {
	*story
	readers []*follower
	// acknowledged has the time at which each position was, from the first that the load took.
	first        batch.Position
	acknowledged []time.Duration
	bytes        int
	tasks        []*loop.Task
}

const (
	busyGap = 8 * time.Millisecond
	// Beside large entries the bytes of all other messages hardly count. Small ones are quicker to simulate.
	smallEntries, largeEntries = 256, 32 << 10
)

// busy starts the load, with all the readers on the sequencer's node, and gives them a moment to spread.
func (s *story) busy(readers, entryBytes int) *busyLog {
	b := &busyLog{story: s, first: s.tail}
	for range readers {
		b.readers = append(b.readers, s.roam(s.n1, func(*machine) bool { return true }))
		b.tasks = append(b.tasks, b.readers[len(b.readers)-1].task)
	}
	b.tasks = append(b.tasks, s.task.Go(func(t *loop.Task) {
		for ; ; t.Sleep(busyGap) {
			w := s.newWriter(true)
			w.add(checker.Batch{Entries: 1}, entryBytes)
			t.Go(func(t *loop.Task) {
				for !w.flush(t, s.sequencer(), time.Second) {
				}
				for b.bytes += entryBytes; b.first+batch.Position(len(b.acknowledged)) < s.tail; {
					b.acknowledged = append(b.acknowledged, s.now)
				}
			})
		}
	}))
	s.wait(time.Second)
	return b
}

func (s *story) sequencer() *machine { return s.machine(s.chain().Open().Sequencer) }

func (b *busyLog) stop() {
	for _, task := range b.tasks {
		task.Cancel()
	}
	b.wait(100 * time.Millisecond)
}

// worstLag watches for a while how long an acknowledged entry takes to reach the slowest reader that is not on a node.
func (b *busyLog) worstLag(d time.Duration, except *machine) (worst time.Duration) {
	for began := b.now; b.now-began < d; b.wait(time.Millisecond) {
		for _, r := range b.readers {
			if i := int(r.next - b.first); r.machine != except && i < len(b.acknowledged) {
				worst = max(worst, b.now-b.acknowledged[i])
			}
		}
	}
	return worst
}

// crossings counts for a while how many times each appended byte crosses each machine's link, clients' traffic included.
func (b *busyLog) crossings(d time.Duration) map[string]float64 {
	count := func(sign float64, into map[string]float64) {
		for _, m := range b.machines {
			e := m.node.engine
			into[m.name] += sign * float64(e.Sent+e.Received+e.Gateway.Traffic().Bytes+e.Gateway.Traffic().ReadBytes)
		}
	}
	crossings, before := map[string]float64{}, b.bytes
	count(-1, crossings)
	b.wait(d)
	count(1, crossings)
	for name := range crossings {
		crossings[name] /= float64(b.bytes - before)
	}
	return crossings
}

func (b *busyLog) readersOn(m *machine) (n int) {
	for _, r := range b.readers {
		if r.machine == m {
			n++
		}
	}
	return n
}

func (b *busyLog) moves() (n int) {
	for _, r := range b.readers {
		n += r.moves
	}
	return n
}

// parents returns the nodes that pass batches on to others, those that hold no copy last.
func (b *busyLog) parents() (parents []*machine) {
	remove := b.net.addRule(func(m *message) bool {
		if from := b.machine(m.from); m.method == "feed.push" && len(m.frame.Blobs) > 0 && !slices.Contains(parents, from) {
			parents = append(parents, from)
		}
		return false
	})
	b.wait(10 * busyGap)
	remove()
	holds := func(m *machine) bool { return slices.Contains(b.chain().Open().Nodes(), m.name) }
	slices.SortFunc(parents, func(x, y *machine) int {
		if holds(x) == holds(y) {
			return strings.Compare(x.name, y.name)
		} else if holds(x) {
			return -1
		}
		return 1
	})
	return parents
}

func TestTwelveNodesFeedTwelveReadersWithThreeCrossings(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 12, trees: true, relaying: true, large: true}, func(s *story) {
		b := s.busy(12, largeEntries)
		defer b.stop()
		for name, crossings := range b.crossings(time.Second) {
			limit := 3.2
			if name == "n1" {
				limit = 2.2
			}
			s.expect(crossings <= limit, "each byte crosses the link of %s %.2f times", name, crossings)
		}
		s.expect(b.moves() == 12, "the readers took %d moves to find their places", b.moves())
	})
}

func TestTooFewNodesShareTheReadersEvenly(t *testing.T) {
	t.Parallel()
	// Every reader and every node that holds no copy adds one crossing to a node's two.
	for nodes, limit := range map[int]float64{3: 8, 5: 5, 8: 4} {
		tell(t, setting{nodes: nodes, trees: true, relaying: true, large: true}, func(s *story) {
			b := s.busy(12, largeEntries)
			defer b.stop()
			s.expect(b.readersOn(s.n1) == 0, "of %d nodes, the sequencer's has readers", nodes)
			for name, crossings := range b.crossings(500 * time.Millisecond) {
				s.expect(crossings <= 1.07*limit, "of %d nodes, %s has %.2f crossings", nodes, name, crossings)
			}
		})
	}
}

func TestReadersHardlyFeelRollsAndSwaps(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 13, trees: true, relaying: true, large: true}, func(s *story) {
		b := s.busy(12, smallEntries)
		defer b.stop()
		swap := func(nodes ...string) {
			s.task.Go(func(t *loop.Task) { (&story{client: s.client, task: t}).swapTo("quorum", nodes...) })
			lag := b.worstLag(400*time.Millisecond, nil)
			s.expect(lag < 15*time.Millisecond, "a reader was %v behind", lag)
		}
		moves := b.moves()
		for range 5 {
			swap("n1")
		}
		s.expect(b.moves()-moves <= 6, "five rolls moved readers %d times", b.moves()-moves)
		leaf := b.readers[0].machine
		swap(leaf.name)
		s.expect(s.sequencer() == leaf && b.readersOn(leaf) == 0, "the new sequencer's node still has readers")
	})
}

func TestALostParentCostsItsReadersLessThan100ms(t *testing.T) {
	for name, lose := range map[string]func(*story, *machine){
		"killed":  func(_ *story, m *machine) { m.kill() },
		"frozen":  func(s *story, m *machine) { s.pause(m) },
		"cut off": func(s *story, m *machine) { s.drop(across(m.name)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tell(t, setting{nodes: 13, trees: true, relaying: true, large: true}, func(s *story) {
				b := s.busy(12, smallEntries)
				defer b.stop()
				for _, replica := range []bool{false, true} {
					parents := b.parents()
					parent := parents[len(parents)-1]
					if replica {
						parent = parents[0]
					}
					lose(s, parent)
					lag := b.worstLag(time.Second, parent)
					s.expect(lag < 100*time.Millisecond, "without %s, a reader was %v behind", parent.name, lag)
					b.readers = slices.DeleteFunc(b.readers, func(r *follower) bool { return r.machine == parent })
				}
			})
		})
	}
}

func TestAParentThatAnswersButSendsNothingIsLeft(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4, trees: true, relaying: true}, func(s *story) {
		follower := s.follow(s.n4)
		defer follower.task.Cancel()
		s.write(s.n2)
		s.hold(messages("feed.push", "", "n4"))
		s.write(s.n2)
		s.soon(time.Second, "the follower has the entry", func() bool { return follower.next == s.tail })
	})
}

func TestReadersAndReplicasLeaveAWeakMachine(t *testing.T) {
	for name, choose := range map[string]func(*busyLog) *machine{
		"a leaf":   func(b *busyLog) *machine { return b.readers[0].machine },
		"a parent": func(b *busyLog) *machine { parents := b.parents(); return parents[len(parents)-1] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tell(t, setting{nodes: 13, trees: true, relaying: true, large: true}, func(s *story) {
				b := s.busy(12, largeEntries)
				defer b.stop()
				weak := choose(b)
				weak.link = &link{rate: largeEntries * int(time.Second/busyGap)}
				s.wait(3500 * time.Millisecond)
				lag := b.worstLag(500*time.Millisecond, nil)
				s.expect(lag < 15*time.Millisecond, "a reader is still %v behind", lag)
				for _, p := range s.n1.node.engine.Peers.All() {
					s.expect(p.Lagging == (p.Name == weak.name), "%s is weak, and %s says that it lags: %v", weak.name, p.Name, p.Lagging)
				}
				b.stop()
				for range 6 {
					s.swapTo("quorum", "n1")
					s.expect(!slices.Contains(s.chain().Open().Nodes(), weak.name), "%s was given a replica", weak.name)
				}
			})
		})
	}
}

func TestReadersThatLagShareOneFetch(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4, trees: true, relaying: true, large: true}, func(s *story) {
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

// The tree falls some segments behind, and its nodes must not all turn to the replicas.
func TestATreeThatLagsStaysOneStream(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 13, trees: true, relaying: true, large: true}, func(s *story) {
		b := s.busy(12, largeEntries)
		defer b.stop()
		reads := 0
		s.mending(s.net.addRule(func(m *message) bool {
			if strings.HasPrefix(m.method, "quorum.") && strings.HasSuffix(m.method, "read.reply") {
				reads += m.frame.Size()
			}
			return false
		}))
		for _, m := range s.machines[1:] {
			m.node.engine.Logs.LimitCache(1 << 20)
		}
		before, root := b.bytes, b.parents()[0]
		root.link = &link{rate: largeEntries * int(time.Second/busyGap)}
		s.wait(700 * time.Millisecond)
		s.swapTo("quorum", "n1")
		s.swapTo("quorum", "n1")
		s.expect(b.worstLag(10*time.Millisecond, nil) > 300*time.Millisecond, "the tree does not lag")
		root.link = nil
		s.wait(time.Second)
		s.expect(b.worstLag(100*time.Millisecond, nil) < 15*time.Millisecond, "the tree has not caught up")
		s.expect(reads < (b.bytes-before)/2, "of %d bytes, the replicas were asked for %d", b.bytes-before, reads)
	})
}

func TestReadersLeaveANodeBeforeItStops(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 13, trees: true, relaying: true, large: true}, func(s *story) {
		b := s.busy(12, smallEntries)
		defer b.stop()
		leaf := b.readers[0].machine
		_, err := ask(s.task, leaf, forever, func(t *loop.Task, n *node) (any, error) {
			n.engine.Drain(t, 5*time.Second)
			return nil, nil
		})
		s.expect(err == nil && b.readersOn(leaf) == 0, "%s would stop with %d readers: %v", leaf.name, b.readersOn(leaf), err)
	})
}

func TestANodeIsFedOnlyWhileItHasReaders(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 13, trees: true, relaying: true, large: true}, func(s *story) {
		b := s.busy(12, smallEntries)
		defer b.stop()
		for _, r := range b.readers {
			r.task.Cancel()
		}
		s.wait(200 * time.Millisecond)
		s.expect(len(b.parents()) == 0, "nodes still feed each other")
	})
}
