package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// traffic watches the messages that match for a while, and returns how many there were and how many bytes their payloads had.
func (s *scenario) traffic(d time.Duration, match func(*message) bool) (count, bytes int) {
	defer s.net.addRule(func(m *message) bool {
		if match(m) {
			count++
			for _, blob := range m.frame.Blobs {
				bytes += len(blob)
			}
		}
		return false
	})()
	s.wait(d)
	return count, bytes
}

func TestFollowersOfABusyLogCostNoRequestForEachBatch(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*scenario, *machine) *follower{"by stripes": followByAnyStripes, "by one stream": (*scenario).follow} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tell(t, nineBusyNodes, func(s *scenario) {
				b := s.busy(0)
				defer b.stop()
				for _, m := range s.machines[3:] {
					r := start(s, m)
					r.next = s.tail
					b.add(r)
				}
				s.wait(time.Second)
				requests := b.readers[0].requests
				reads, _ := s.traffic(time.Second, func(m *message) bool {
					return slices.Contains([]string{"quorum.read", "quorum.bulkread", "quorum.find"}, m.method)
				})
				s.expect(reads == 0 && b.readers[0].requests == requests, "the nodes made %d reads, and a reader %d", reads, b.readers[0].requests-requests)
				// Each of the six nodes renews each of its two subscriptions about four times a second, while 250 batches commit.
				renewals, _ := s.traffic(time.Second, func(m *message) bool { return m.method == "sequencer.commitpoint" || m.method == "quorum.subscribe" })
				s.expect(renewals <= 6*2*5, "the nodes made %d requests", renewals)
				lag := b.worstLag(time.Second)
				s.expect(lag < 3*time.Millisecond, "a reader was %v behind", lag)
			})
		})
	}
}

func TestTheLogCrossesIntoEachZoneOnce(t *testing.T) {
	t.Parallel()
	zoned := nineBusyNodes
	zoned.zones = 3
	tell(t, zoned, func(s *scenario) {
		b := s.busy(0)
		defer b.stop()
		for i := range 12 {
			b.add(followByAnyStripes(s, s.machines[i%3]))
			b.readers[i].zone = s.machines[i%3].zone
		}
		s.wait(2 * time.Second)
		before := b.bytes
		for _, r := range b.readers {
			r.foreignBytes = 0
		}
		_, crossed := s.traffic(time.Second, func(m *message) bool {
			from, to := s.machine(m.from), s.machine(m.to)
			return from != nil && to != nil && from.zone != to.zone
		})
		for _, r := range b.readers {
			crossed += r.foreignBytes
		}
		times := float64(crossed) / float64(b.bytes-before)
		s.expect(times < 2.1, "each byte crossed between zones %.2f times", times)

		for _, m := range s.inZone(b.lastReplica().zone) {
			m.kill()
		}
		lag := b.worstLag(time.Second)
		s.expect(lag < 100*time.Millisecond, "without its zone's nodes, a reader was %v behind", lag)
	})
}

// The batch has reached the follower's node, but the sequencer does not hear that it is synced.
func TestABatchThatWasPushedIsNotShownBeforeItCommits(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4}, func(s *scenario) {
		follower := s.follow(s.n4)
		defer follower.task.Cancel()
		large := func() *writer {
			w := s.newWriter(true)
			w.add(checker.Batch{Entries: 1}, busyEntry)
			return w
		}
		for range 3 {
			large().flush(s.task, s.n1, forever)
			s.wait(10 * time.Millisecond)
		}
		s.soon(time.Second, "the follower is at the tail", func() bool { return follower.next == s.tail })

		before := follower.next
		mend := s.drop(func(m *message) bool { return m.to == "n1" && m.method == "quorum.append.reply" })
		s.task.Go(func(t *loop.Task) { large().flush(t, s.n1, forever) })
		_, pushed := s.traffic(5*time.Millisecond, messages("quorum.feed", "", "n4"))
		s.expect(pushed > busyEntry && follower.next == before, "%d bytes were pushed, and the follower went from %d to %d", pushed, before, follower.next)
		mend()
		s.write(s.n2)
		s.soon(time.Second, "the follower is at the tail", func() bool { return follower.next == s.tail })
	})
}

func TestPushesStopWhenTheReadersLeaveOrTheirNodeFreezes(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*scenario, *follower){
		"the reader leaves": func(_ *scenario, f *follower) { f.task.Cancel() },
		"its node freezes":  func(s *scenario, f *follower) { s.task.After(2*loglet.FeedLease, s.pause(f.machine)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tell(t, nineBusyNodes, func(s *scenario) {
				b := s.busy(0)
				defer b.stop()
				b.add(s.follow(s.machine("n9")))
				s.wait(time.Second)
				pushes := func(m *message) bool {
					return m.to == "n9" && (m.method == "quorum.feed" || m.method == "sequencer.committed")
				}
				count, _ := s.traffic(100*time.Millisecond, pushes)
				s.expect(count > 40, "only %d messages were pushed", count)
				stop(s, b.readers[0])
				_, bytes := s.traffic(loglet.FeedLease+100*time.Millisecond, pushes)
				count, _ = s.traffic(time.Second, pushes)
				s.expect(bytes < loglet.FeedCredit+1<<20 && count == 0, "%d bytes were pushed in vain, and then %d more messages", bytes, count)
			})
		})
	}
}
