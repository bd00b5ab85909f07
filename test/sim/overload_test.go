package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/loop"
)

// shareLinks gives each machine one link of so many bytes a second for its large frames. As in the mesh, those for
// a peer are dealt over four connections, which share the link evenly, so a small batch may overtake a large one.
func (s *scenario) shareLinks(rate int) {
	const connections, large, tick = 4, 16 << 10, time.Millisecond
	type connection struct {
		from, to string
		frames   []*message
		// sent is how much of the first frame has left, and backlog how much of them all has not.
		sent, backlog int
	}
	var all []*connection
	for _, from := range s.machines {
		for _, to := range s.machines {
			for range connections {
				all = append(all, &connection{from: from.name, to: to.name})
			}
		}
	}
	s.mending(s.net.addRule(func(m *message) bool {
		first := slices.IndexFunc(all, func(c *connection) bool { return c.from == m.from && c.to == m.to })
		if first < 0 || m.from == m.to || m.frame.Size() < large {
			return false
		}
		c := all[first]
		if m.method == "quorum.append" {
			c = slices.MinFunc(all[first:first+connections], func(a, b *connection) int { return a.backlog - b.backlog })
		}
		c.frames, c.backlog = append(c.frames, m), c.backlog+m.frame.Size()
		return true
	}))
	s.task.Every(tick, func() {
		busy := map[string]int{}
		for _, c := range all {
			busy[c.from] += min(len(c.frames), 1)
		}
		for _, c := range all {
			if len(c.frames) == 0 {
				continue
			}
			share := rate / int(time.Second/tick) / busy[c.from]
			if c.sent += share; c.sent >= c.frames[0].frame.Size() {
				s.net.deliverAfter(0, c.frames[0])
				c.backlog, c.frames, c.sent = c.backlog-c.frames[0].frame.Size(), c.frames[1:], 0
			}
		}
	})
}

// Every link is alike and no node has failed, so no handover can help.
func TestAnOverloadOfSlowLinksCausesNoHandover(t *testing.T) {
	t.Parallel()
	overloadLinks(t, 100_000_000/8, 24, 256<<10)
}

func TestAnOverloadOfVerySlowLinksDrains(t *testing.T) {
	t.Parallel()
	overloadLinks(t, 10_000_000/8, 4, 256<<10)
}

// The copies of two such batches take longer than a stall, and would for every successor.
func TestTheLargestEntriesGetThroughVerySlowLinks(t *testing.T) {
	t.Parallel()
	overloadLinks(t, 20_000_000/8, 5, 1000<<10)
}

// Each such batch takes a second or two, so a window may not admit one more than fits, and a replica is late for longer than usual.
func TestTheLargestEntriesCauseNoHandoverOnTheSlowestLinks(t *testing.T) {
	t.Parallel()
	overloadLinks(t, 10_000_000/8, 4, 1000<<10)
	overloadLinks(t, 10_000_000/8, 8, 1000<<10)
	overloadLinks(t, 8_000_000/8, 6, 500<<10)
}

// overloadLinks has each machine append so many MiB at once, over links of so many bytes a second.
func overloadLinks(t *testing.T, rate, each, entryBytes int) {
	tell(t, setting{nodes: 5, large: true, busy: true}, func(s *scenario) {
		s.shareLinks(rate)
		before, began := s.chain().Open().Number, s.now
		s.soon(2*time.Minute, "the backlog has drained", s.floodFromAll(each, entryBytes))
		var reasons []string
		for number := before + 1; number <= s.chain().Open().Number; number++ {
			reasons = append(reasons, s.chain().Segment(number).Origin.Reason)
		}
		s.expect(len(reasons) == 0, "%d MiB took %v, and the log was handed over because %q", each*len(s.machines), s.now-began, reasons)
	})
}

// floodFromAll has each machine append so many MiB at once.
func (s *scenario) floodFromAll(each, entryBytes int) (drained func() bool) {
	var floods []*loop.Task
	for _, m := range s.machines {
		floods = append(floods, s.inBackground(func(t *loop.Task) error {
			w := s.newWriter(true)
			for range each << 20 / entryBytes {
				w.add(checker.Batch{Entries: 1}, entryBytes)
			}
			for !w.flush(t, m, forever) {
			}
			return nil
		}))
	}
	return func() bool { return !slices.ContainsFunc(floods, (*loop.Task).Running) }
}

// The swaps keep the sequencer on its node, as a roll does. The count begins once the node has had time to find its link full.
func TestAnOverloadedLogSendsLittleTwiceWhenItRolls(t *testing.T) {
	t.Parallel()
	for _, protocol := range []string{"quorum", "striped"} {
		tell(t, setting{nodes: 5, large: true, busy: true}, func(s *scenario) {
			sent := map[string]int{}
			s.mending(s.net.addRule(func(m *message) bool {
				if m.from != m.to && (m.from == "n1" || m.to == "n1") {
					sent[m.method] += m.frame.Size()
				}
				return false
			}))
			const entryBytes = 240 << 10
			s.shareLinks(100_000_000 / 8)
			drained := s.floodFromAll(24, entryBytes)
			s.wait(2 * time.Second)
			clear(sent)
			from := s.tail
			for range 3 {
				s.swapTo(protocol, "n1")
				s.wait(time.Second)
			}
			s.expect(!drained() && s.chain().Open().Sequencer == "n1", "n1 was not overloaded throughout")
			for _, method := range []string{"sequencer.submit", "quorum.append"} {
				times := float64(sent[method]) / float64((s.tail-from)*entryBytes)
				t.Logf("%s, %s: %.2f", protocol, method, times)
				s.expect(times > 0.5 && times < 1.2, "on %s, %s carried each entry over n1's link %.2f times", protocol, method, times)
			}
			s.soon(time.Minute, "the backlog has drained", drained)
		})
	}
}
